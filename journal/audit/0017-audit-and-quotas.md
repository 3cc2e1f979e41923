# Audit logs and quotas

## Problem

The log is truncated after about 96 MiB, so a history of changes must live elsewhere. One replica must not forge or hide an entry, an
operator must see only its company's part, and the disk already limits writes.

## Options

Only the last was built; the others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| Keep the blocks | They hold ciphertext, which destroy and purge must remove |
| Entries in the replicated state | Each is rewritten by compactions and copied by snapshots, and the budget becomes a replicated rule |
| One chain for the cluster | Verifying it takes every company's entries |
| A chain per company, only its head in the state | An old export verifies only while all its successors exist |
| The same with an anchor every 16,384 entries | Chosen |

The client verifies backward from an anchor. Forward, nothing is known until the interval ends, and a mismatch does not say which
replica lied. The change log is synced before each checkpoint instead of on a timer: a restart executes the later blocks again.

Reads are copied into one of eight fixed buffers. A background goroutine splits them by company, stores each name as its difference
from the previous one, and compresses with zstd.

Work quotas count only the excess over a request's size, because blocks are already shared by bytes and a flat charge would throttle
bulk loads. Records that the access cache serves are not counted by access, since the cache differs between replicas.

## Measurements

Single runs on 32 cores at a load average of 66 to 89 from other work, so they are upper bounds. The cost per write was not measured.

`BenchmarkRecordRead` (40,000 readers, 2M keys): 242 ns per read for the caller with no allocation, 1,208 ns with the background
encoding, 7.8 bytes on disk.

| Command, from a cold process, 7 replicas | 11 entries | 100,011 entries |
|---|---|---|
| `audit` | 52 ms | 957 ms |
| `audit --last 20` | 53 ms | 55 ms |
| `audit verify` | 61 ms | 1,220 ms |
| `audit reads` | 113 ms (no records) | 546 ms (129,031 records) |
| `quota show` | 49 ms | 38 ms |

## Wrong guesses

- The first version recognized a denied read by its result digest. That cannot see one denied key of a multi-get, so any identity
  could have filled an owner's read log. The answer now carries a bitmap of rejections.
- Closing the segment after every failed write made a failing disk gain an empty file per frame, outside the byte budget. A test that
  paged through the segments never ended.
