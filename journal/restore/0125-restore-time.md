# 125. The time to restore a wiped replica

## Problem

A wiped replica with 2M keys voted again after 12 s, and the target is 10. Its transfer lane verified a chunk, then wrote it, and waited for the disk
after each 128 KiB.

## Attempts

The machine's load average was near 50 on 32 cores.

| Variant | Restore of 400,000 records of 650 bytes, ten runs, s | 2M records, s |
|---|---|---|
| Before | 1.6 to 2.2, median 1.9 | 9.2 |
| **Write a chunk while the next is verified, in steps of 2 MiB** | 1.0 to 2.9, median 1.9 | 7.2, 11.7 |
| Also hash a chunk on two cores; not kept | 1.1 to 2.2, median 1.7 | |

**No gain is shown.** The slow runs spend their time in `pwrite`: 6.3 s of CPU for 1.4 GB, which looks like the first touch of page cache in a virtual
machine, since `dd` reached 1.4 GB/s a moment later. The overlap stays because it is ten lines and the best case of each size is its own.

In a cluster of four on 20 busy cores, the replica was healthy after 12.0 s, and after 13.1 s with the parallel hash. It used only 1.2 cores, so it was
waiting for its three sources, with two chunks requested from each. The target is thus not shown to be met. Seven replicas have six sources.
The next steps are more chunks per source, which needs a part timeout that follows the bandwidth, and receiving a chunk without growing its buffer
(a fifth of the receiver's CPU).

After a kill of all four, they were healthy in 0.9 and 1.3 s, and requests were on time again after 2.1 and 2.2 s, at 4,000 op/s.
