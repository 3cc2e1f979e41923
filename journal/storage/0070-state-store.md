# 70. The state store: Pebble against an index in memory

## Problem

Pebble's lookups were 21% of a replica's CPU at 33,000 op/s, and its flushes and compactions were suspected
of the latency tail. A replica must stay within 3 GiB at 2M keys, restart within 10 s, and hold 20M keys.

## Options

Both sides were built behind `layered.Store`. "Compare both state stores at several sizes" is the last commit
with Pebble; there `BenchmarkStore` runs on either. Pebble remains a dependency, for `vfs` and the issuer.

The design of the second side had these choices, of which only the bold ones were built:

| Question | Options |
|---|---|
| Index | `tidwall/btree`, which has pointers for each key; a hash table, which cannot scan; **a B+tree of prefix-compressed byte slices**. No library at hand was ordered, copy-on-write and free of pointers per key |
| Reading a value | `mmap`, whose pages count as resident; **`pread`** |
| Index at start | Scan all values (1.3 GB, or 13 GB with ten versions); write the whole index now and then (a burst of 120 MB per replica); **each commit writes its changes and the next range of the index** |
| Reclaiming values | Store keys beside values and look each one up; **the same sweep moves the values of sparse files**, so value files hold no keys and the copies are in key order |
| Commit | One append and one sync, with a torn tail to tell from damage; **values, then a renamed index file**: three syncs per checkpoint, and any invalid byte is corruption |

## Comparison

`BenchmarkStore`, 2M keys of 32 to 80 bytes, 650-byte records, `-cpu 3`, three alternating runs each, before pacing
and read-ahead. A write replaces a record, stores the old version and keeps ten. **The files were on tmpfs and other work kept
the load average at 30 to 70 on 32 cores**, so wall times scatter and no figure includes a disk. CPU was then computed by a
subtraction that gave nonsense in starved runs; those five of 18 values are left out.

| | Pebble | Index |
|---|---|---|
| Get, uniform, p50 / p99 | 27-31 / 115-1,846 µs | 3.5-3.8 / 6.0-6.5 µs |
| Get, Zipf, p50 / p99 | 11-13 / 61-103 µs | 2.7-3.4 / 5.5-6.9 µs |
| Get of 16 hot keys, p50 | 3.3-5.2 µs | 1.2-1.3 µs |
| Get of an absent key, p50 | 7.3-9.7 µs | 1.2-1.4 µs |
| Scan of 100 records, p50 | 1,044-1,079 µs | 186-248 µs |
| CPU per write: load / Zipf / uniform | 7.8-8.1 / 14-15 / 21-23 µs | 3.8-4.6 / 5.5-6.9 / 10-11 µs |
| Uniform writes per second | 111,000-207,000 | 21,000-121,000 |
| Bytes written per record byte: load / Zipf / uniform | 1.37-1.46 / 1.69-1.76 / 2.06-2.17 | 1.07 / 1.15 / 1.24 |
| Disk after 2M further writes | 4,426-4,946 MiB | 3,471 MiB |
| Go heap, loaded / at the end | 23-24 / 38-40 MiB | 123 / 202 MiB |
| Resident at the end, at `GOGC=100` | 536-618 MiB | 473-479 MiB |
| CPU per garbage collection, at the end | 12-26 ms | 86-94 ms |
| Open, loaded / at the end | 0.02-5.2 / 0.11-2.1 s | 0.55-0.66 / 0.86-1.3 s |

**The index was chosen.** It loses in four respects: it usually opens more slowly, collections cost more, memory grows with
the keys, and a commit uses one core where Pebble uses several. The removal's commit message, "faster in every measured operation",
overstates this. The aim of 1 to 2 µs for a cold get was missed: the index takes 1.5 µs and `pread` 2 µs.

In a replica under `rivenmoor` (one profile, with other changes), gets are 6.2% of the CPU, half of it in the index, and commits 1.9%.

## What each later change gained

| Commit | Result |
|---|---|
| Copy unchanged index entries without decoding them | 3.2-3.7 to 2.7-3.3 µs per change. Touching a leaf's cache lines first: 1.8-1.9 to 1.5-1.7 µs per lookup |
| Pace a checkpoint's writes | Seven replicas, 3,250 uniform writes/s, one run each: write p99 32 to 23 ms, p99.9 102 to 40 ms |
| Cache values by their reference; reverted by "Remove the value cache" | Zipf gets 3.0 to 2.7 µs, uniform gets 3.5 to 4.2 µs. Only a microbenchmark; in a replica `pread` is 3 to 4% of the CPU, which bounds the gain |
| Read the neighboring values of a scan together | One `pread` per record had doubled the time of a list of 1M names. 1,000 scattered records take 1.1 ms, against 1.9 µs each before. A scan that stops after 100 became slower, 0.27-0.30 ms, because it reads ahead |
| Rebuild the index with one merge per range | CPU to open 2M keys 1.5 to 0.8 s, and 3.2 to 1.6 s after 2M further writes |

Before pacing, seven stores committed 21 MB each while seven WALs synced on the same disk, which other work also used. The WAL's p99
was 11-17 ms with no commit, 65-82 ms with one write and one sync per commit, 15-63 ms with steps of 256 KiB, and 11-16 ms with steps of
64 KiB. Small steps are slow on a disk with a long latency, so 128 KiB was chosen. Only pacing kept the median near its idle value.

## Scale

One run each, under the same conditions. The record of a 64-byte secret was taken as 200 bytes.

| Keys, versions | Index | Resident, `GOGC=100` | Collection | Open: wall, CPU | Uniform get, p50 | CPU per uniform write |
|---|---|---|---|---|---|---|
| 2M, 1 | 124 MiB | 280 MiB | 70 ms | 0.3 s, 0.8 s | 3.4 µs | 12 µs |
| 2M, 10 | 568 MiB | 1,270 MiB | 460 ms | 2.5 s, 7.0 s | 3.4 µs | 18 µs |
| 20M, 1 | 1,193 MiB | 2,512 MiB | 834 ms | 3.3 s, 7.3 s | 4.6 µs | 14 µs |

A key costs about 62 bytes and an older version 26. A second open of the 20M keys took 8.2 s for 8.3 s of CPU on a saturated machine.
No whole replica was run with ten versions of 2M keys. Its live heap would be about 1 GiB, plus at most 1.5 GiB of headroom.

With 50,000 keys at ten versions (310 MiB live) and 2M further writes, so that the sweep moves values throughout, the store wrote 1.6 bytes
per record byte and ended at 635 MiB.

## Recovery at 2M keys

Seven replicas of 3 cores on one machine and one disk, 1,000 hosts, one run each.

| | 22,000 op/s, 10,000 sessions, first version of the store | 33,000 op/s, 40,000 sessions |
|---|---|---|
| Wiped replica: snapshot installed / votes again | 12.5 / 17.3 s | 11.7 / 14.5 s |
| Restart of all: replicas listen | About 1 s | 1.6 to 2.0 s |
| Longest write stall, with the time down | 2.6 s (0.5 s down) | 5.2 s (1 s down) |
| Requests on time again, after the restart | About 10 s | 16 s |
| Largest resident size | 2,266 MiB | 2,238 MiB |

The cluster serves within 10 s, but at the full rate it needs 16 s to work off the requests that were due meanwhile. About 3 s pass between
listening and the first answers, while all sessions reconnect.

The wiped replica's transfer lane is busy 78% of the time: 42% of that verifies chunks and 58% stages them, mostly in `pwrite`. The target is met
with half the time to spare, so verification was not made parallel. A state several times larger would miss it.

## Wrong guesses, and what was not done

- **Pebble was not the only cause of the slow load.** Loading 2M keys fell from 60 s to 39-42 s, although the store alone needs 8 to 9 s of CPU.
  Each value is written to the WAL and the store of seven replicas on one disk; whether that binds was not established.
- The WAL still holds its own copy of each value, and the state machine copies a replaced value into its version record.
- The loss of only the newest index file looks like an older checkpoint, which the WAL then has to cover.
- Leaves are protected by their file's checksum and are not validated further.
- Values that are not in the page cache were not measured. Such a get blocks its goroutine for one disk read.
