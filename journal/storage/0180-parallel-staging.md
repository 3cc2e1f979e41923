# 180. The time to restore a wiped replica, second round

## Problem

With 2M keys a wiped replica voted again after 12 to 13 s, and the target is 10. [125](../restore/0125-restore-time.md) guessed that it waited for its sources. They used a tenth of
a core each for it. The receiver spent 3.7 s on verification and 3.6 s on staging, mostly on [page faults](0178-page-faults.md) inside `pwrite`, and the two overlapped
badly: only one chunk could wait, and about every second one caused a write.

## Method

`workloads/recovery.json` reduced to four replicas, 4,000 sessions and 4,000 op/s, with all 2M keys, unpinned on one 8-core virtual machine. The sides of a row alternated.
The host's load varied, so only figures within a row compare. The full load on seven replicas was not run.

## Each change by itself

| Change | Seconds until the replica is healthy: before | After |
|---|---|---|
| The changes of [178](0178-page-faults.md), and SSE2 (since [removed](../reviews/0195-review-of-execution-and-storage.md); all later rows include it) | 13.8, 11.7 | 15.5, 13.9 |
| A queue of 16 verified chunks | 15.5, 13.9 | 11.6, 11.3 |
| Instead, four chunks at a time, each to another file. The kernel serializes the writes to one file, with their page faults | 7.5, 14.5, 10.4 | 6.4, 11.0, 8.4 |
| Join a message's fragments once. Growing it for each had allocated 7.4 GB for a snapshot of 1.5 GB | 8.5, 9.4, 9.2 | 8.0, 8.6, 9.3 |
| **All changes** | 12.2, 11.4, 9.9 | 7.9, 7.2, 5.0 |

The first row is a loss, probably because the smaller heap was collected more often under those allocations.

The run of 11.0 s lost 0.6 cores to its host, so a busy host can still cause a miss.

In the last row's runs, all four replicas were also killed. They were healthy 0.8 to 1.3 s after their start, and requests were on time after 1.1 to 1.8 s; before, these were 0.9 s and 1.3 to 1.5 s.
The largest resident size fell from 1,835 to 1,628 MiB.

Verification still runs on one goroutine, and takes about 3 s. It would bind next.
