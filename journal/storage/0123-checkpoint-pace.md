# 123. The pace of a checkpoint, and the second second

## Problem

Write throughput fell sharply in the second second of a saturated run.

## Cause

The first checkpoint is frozen after about a second, and execution waits if it is not durable when the second is. Three delays added up:

1. It slept between steps until a third of the next interval had passed.
2. It then hashed everything before it wrote anything.
3. The store spread its writes over a quarter of the time since the previous commit. After an idle period that meant 32 MiB/s, whatever the load.

So every replica stopped executing at the same block. Later checkpoints were paced by a shorter time, which hid the cause.

## Change

One rule replaces both: a checkpoint sleeps only while it is ahead of a schedule that ends when half of the next one's changes exist. The store asks the
same question before each of its sleeps. It also receives the writes in batches of 128 KiB while later chunks are hashed, so the disk works during the
hashing. Seven replicas take their checkpoints at the same moment, and so had left their disk idle and then overloaded it together.

A throwaway benchmark offered 50,000 writes of 650 bytes a second to `mvcc` on the real store, after 4 s of idleness, with a checkpoint per 30,000 writes,
the replica's pauses and the node's limit of two unfinished checkpoints. Three cores, three alternating runs:

| | Thousands of writes in seconds 1 to 6 | Longest stall |
|---|---|---|
| Before | 50, 31, 39, 49, 47, 50 | 379 ms |
| | 50, 32, 38, 48, 45, 50 | 363 ms |
| | 50, 31, 41, 50, 44, 50 | 378 ms |
| After, all three | 49.8 to 50 in each | None |

The same stall was not isolated in a cluster: the machine was too busy for one to reach that rate with the earlier code. Loading 2M keys in
`BenchmarkTwoMillionKeys` went from 37,000 to 53,000 and 58,000 keys a second, with the changes of [122](0122-execution-and-checkpoint-cost.md).

## Other waits for the disk

These follow from reading the code and the kernel's behavior, and **none was timed**.

- A read of a value file updated its access time after each append, even under `relatime`, and that update waits for the file system's journal. It is
  the only disk write that was found on the read path. The files are now read with `O_NOATIME`, and a test shows the inode unchanged.
  `TestReadsContinueWhileAllDiskWritesBlock` shows that no read waits for a lock that is held across a write. No run with a disk limited to
  200 operations a second was repeated.
- An audit segment reached the disk as one burst of 2 MiB, and all companies' segments fill together. They are now submitted in steps of 128 KiB.
- Removing a WAL file freed its pages on the goroutine that syncs votes. The last close now happens in the background.
