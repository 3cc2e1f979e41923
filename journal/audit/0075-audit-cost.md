# 75. The cost of the audit logs

## Problem

Once a get no longer allocated, recording it was a third of a read's cost. In a replica at 91,000 op/s, encoding took 1.9 µs per read, three quarters of it in zstd, and
the caller's copy 0.5 µs. Most reads are recorded twice, for the reader's company and for the owner. The benchmark of [17](0017-audit-and-quotas.md) had hidden this
with one company and key names that compress well.

## Options

`go test ./internal/auditlog -run '^$' -bench RecordRead -benchtime 10x -cpu 3`: seven companies, 40,000 readers, Zipf over 2M mostly random names of 32 to 80 bytes.
Three alternating runs each.

| Variant | µs per read, caller and background | Bytes per stored record |
|---|---|---|
| Start: zstd at its fastest level | 1.85, 2.06, 1.93 | 31 |
| Copy a reader's ID into the read audit's buffer | 1.63, 1.76, 1.76 | 31 |
| With S2 instead of zstd (not committed) | 0.89, 0.77, 0.92 | 46 |
| **Compress audit frames with S2 and Huffman coding** | 1.08, 1.14, 1.10 | 35 |

S2 alone is cheapest, but at 200,000 reads a second its 11 more bytes would add about 30 MB/s to a disk that seven replicas share, and shorten the history that the
budget holds. zstd without entropy coding stored 43 bytes, and on a busy machine its best run took 2.0 µs against 2.7 with it.

## Audit by itself

From the profiles of a replica, one run each.

| | On the request's path | In the background |
|---|---|---|
| Per recorded read, at 80,000 op/s | 0.35 µs | 0.8 µs |
| Per put, at 25,000 writes/s | 1.8 µs: the entry, and a hash for each of two chains | 1.0 µs |

That is 2.6% of the replica's CPU in the first run and 2.7% in the second, without the writes to the files. The encoder of reads yields every 256 records; it used to hold a core
for each quarter second's worth.
