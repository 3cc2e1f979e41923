# Paced checkpoints limited a voter's write rate

## Problem

At 10,000 writes a second in [2411](../performance/2411-faults-at-a-load-that-is-carried.md), one replica executed 40 to 100 blocks behind its commits for the whole phase, and its writes took 2 to 3 s. A second one did so at times.
With one member down or slow, such a replica is needed for every quorum.

Its counters show the cause. Its last durable checkpoint stayed 285 to 350 blocks behind its execution, and an interval had about 150. So three were unfinished, and execution waited. It completed 10 in 40 s, and the others 12 to 15.
That is the 4 s per checkpoint of 27,000 writes that [2880](../recovery/2880-a-replay-waited-for-its-checkpoints.md) found in a replay: a paced checkpoint waits for the disk after every 128 KiB, and uses one core. That entry removed the pace only for a replica that is too far behind to vote.

## Change

A checkpoint that is frozen while its predecessor is not durable has no pauses, writes in steps of 2 MiB, and hashes on a second core. Unlike one of a replay, it defers no relocation, because a lasting load would then stop erasure.
A replica that keeps up is unaffected. One that does not alternates between both kinds, or uses only the fast one. Its WAL's syncs may then wait behind larger writes, which I did not measure.

The first idea was to decide at the checkpoint's start, by whether a further one is pending. With 4 s for an interval of 2.7, that holds only once execution is already waiting.

## Result

A throwaway benchmark overwrote 400,000 values of 1,200 bytes on the real store, with a checkpoint per 27,000 writes, the replica's pauses and the limit of three. It ran alternately on eight cores of a machine with a load average near 100.

| Offered | Before | After |
|---|---|---|
| Without a limit, writes per second | 37,600, 62,200, 48,000 | 66,200, 77,300, 69,200 |
| 40,000 a second: execution's wait in 12 s, ms | 2, 302, 3,768 | 3, 2, 2 |

This machine's disk and the small state make a checkpoint about eight times as fast as in that run, so only the ratio of 1.2 to 1.8 carries over.
