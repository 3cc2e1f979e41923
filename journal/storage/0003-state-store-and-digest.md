# 03. The state store and its digest

Pebble has since been replaced: see [70-state-store.md](0070-state-store.md).

## Problem

A replica holds 2M keys of about 650 bytes in 3 GiB of memory, and seven replicas may share one disk of
359 MiB/s. It must answer reads as of any recent sequence number (R5), produce a digest of everything at
a cost that grows with the changes, and serve snapshots whose chunks verify one by one (C2).

## Options

Only the chosen design was built. The figures in the first two tables are estimates, or earlier
measurements of the primitives on this processor.

| State | For | Against |
|---|---|---|
| All in memory | A B-tree read takes 1.3 to 2.8 µs | 1.3 GB of live heap doubles under the collector, one collection takes 2.3 s of CPU, and a durable form is still needed |
| Write through to Pebble, with an undo log for R5 | No overlay | Pebble's write (10 µs) is on the execution path; a busy key is written every time; the undo log needs every old value |
| **Copy-on-write overlay over the last checkpoint** | A version is a pointer; a busy key is written once per checkpoint; the WAL is the only redo log | Reads search up to five trees; a restart replays up to the pending checkpoints |

| Digest | For | Against |
|---|---|---|
| Hash the whole state | Simplest | Reads 1.3 GB per checkpoint |
| Merkle tree over keys | Proofs of single keys | About 21 hashes and stored nodes per scattered write, and quorum reads need no proofs |
| SHA-256 per key range | No lattice hash | Scattered writes touch every range, which is the whole state again |
| One lattice hash | Cost per change only | A snapshot verifies only at its end, so a Byzantine source is not identified |
| **A lattice hash per key range** | Cost per change; chunks verify alone and are reusable | 2 KiB per changed chunk and checkpoint; a split rehashes its chunk; each write needs the old value |

No Go LtHash module resolved, so `lattice.go` implements LtHash16 over BLAKE3's extendable output. A test
compares it with a lane-by-lane form on BLAKE3's ordinary interface. A record is hashed with SHA-256 first,
so that BLAKE3 runs on a single block and computes 16 output blocks per call.

## Measurements

AMD EPYC under KVM, Go 1.26, cgo on, `-cpu 3`. **Other work kept the machine's load average between 25 and 110
on 32 cores**, so times are upper bounds, and most are single runs. Each key is a 650-byte record plus a
60-byte one, in scattered order, and is read before it is written.

| Operation | Time |
|---|---|
| Hash one 690-byte record | 1.5 µs |
| Commit with no write / two writes | 0.38 / 12 µs |
| Open an empty database and checkpoint ten keys | 41 µs |
| WAL append and sync, 1 KiB / 1 MiB | 0.33 / 1.5 ms |

At 2M keys with a checkpoint every 20,000 keys, both versions running at the same time:

| Phase | First version | With split budget, sorted old values and overlay filter |
|---|---|---|
| Load | 21,900 keys/s, 2,950 disk bytes per key | 30,200 keys/s, 2,750 |
| Longest checkpoint while loading | 11.4 s | 1.1 s |
| 300,000 Zipf writes right after the load | 32,400 keys/s, 1,730 disk bytes per key | 21,900 keys/s, 4,070 |
| Uniform / Zipf read, from a cold read cache | 33 / 8.6 µs | 29 / 8.7 µs |
| Read all chunks | 6.3 s (1,904 chunks) | 8.4 s (1,403 chunks) |
| Restore, without the network; of which the final ingestion | 5.6 s; 0.18 s | 5.9 s; 0.17 s |

The Zipf writes became slower, and the cause is not established. Splits that the load deferred fall into
that phase, and its disk bytes suggest a compaction or blob rewrite. Disk bytes exclude the WAL and are
almost four times the data while loading, so seven replicas on one disk would be limited by it.

At 400,000 keys, with each variant run at the same time as the chosen settings:

| Variant | Load, keys/s | Disk bytes per key, load / Zipf writes | Uniform read | Zipf read |
|---|---|---|---|---|
| Chosen (three runs) | 36,500 to 45,100 | 1,830 to 1,870 / 1,470 to 1,560 | 16.0 to 17.4 µs | 4.7 to 5.5 µs |
| No value separation | 40,000 | 3,320 / 2,880 | 15.1 µs | 4.3 µs |
| `Get` through an iterator with last-level Bloom filters (two runs) | 36,000 to 42,700 | unchanged | 16.7 to 18.0 µs | 5.4 to 6.0 µs |

Value separation saves 45% of the disk writes for reads that are about 10% slower, and the shared disk is
the scarcer resource. The iterator gained nothing. Compression is off because values are ciphertext; that,
the read cache, the overlay filter and the WAL's preallocation were not measured in isolation.

## Failures and wrong guesses

- **Splitting at a fixed size.** Scattered keys fill all chunks at the same rate, so they split together and one
  checkpoint took over 11 s. Splits now have a budget in proportion to the checkpoint's writes.
- **Hashing was expected to dominate.** In the first profile, of 220 s of CPU, lattice hashing took 17 s,
  Pebble's point reads 56 s and the overlay's B-trees 34 s. Hence one sorted pass for a checkpoint's old
  values, and a Bloom filter per overlay.
- **Pebble v2.1.7's `Get` returns an empty value and no error** when it cannot read a separated value; only
  closing the result reports it. A replica would have answered from a damaged block.
- **Pebble panics on a missing blob file.** Reads recover that panic as corruption; a compaction cannot.
- **Pebble ends the process when a manifest write fails**, so a full disk cannot be reported to it.
  `guarded_fs.go` makes such writes wait, and stops all writes after a failed sync.
- **A checksum per frame cannot tell a torn write from damage to the last synced frame.** The unsynced sync
  marker can, for one more write to the page cache and no second sync.

## Not done

Staged chunks are discarded when the process restarts. Chunks are verified on one goroutine. Nothing was
measured at 20M keys, or over runs long enough to show blob file rewriting in a steady state.
