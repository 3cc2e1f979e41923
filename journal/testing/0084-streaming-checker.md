# 84: The streaming checker

## Problem

A soak of 90 minutes at 33,000 op/s has 180 million operations. Their records take 14 GB, and [the checker](0006-history-checker.md)
allocates about 400 bytes for each.

## Options

| Option | Verdict |
|---|---|
| Write the history to disk and check it afterwards | Needs an external sort, shares the disk under test, and reports a violation only at the end. Not built |
| Check each segment alone | Misses a stale read of a value that an earlier segment overwrote. Not built |
| Pause the load between segments | The pauses would hide queues that grow. Not built |
| Cut the history by position, and carry one state per key | Chosen |

## Method

When every request that was intended before some time has ended, no later operation was invoked before that time. Call the floor at that time
the *cut*. A later write must be above the cut, or it violates real-time order; a later read must reflect every write up to it. So the operations
up to the cut are replayed with the ordinary checker's code, and each key keeps only its state, its last put and the block of its last
change. Porcupine starts from the same state.

A write with an unknown outcome has no position until a read reveals one, which may be an hour later and below the cut. Carrying the set of possible
states would lose the order between that write and the discarded operations. So such a key is not compacted. Its reads with equal answers are
merged into the one with the highest floor, which keeps a hot key small.

## Evidence

`TestStreamVerdictsMatchCheck` splits random histories into parts of one to six operations, with unknown outcomes, two machines and a clock
error. It corrupts one operation and requires the ordinary checker's verdict. It runs 4,000 histories; a run with 10,000 had no
disagreement either. Each directed violation of the ordinary checker is also found in parts of one operation. Two are then reported as
`phantom_value`, because the write is already discarded or not yet known.

A trial of 36 s at 20,000 op/s on 100,000 keys with 13 random faults checked 719,762 operations and 65,985 receipts, and found no violation.
The generator's live heap was about 70 to 90 MiB. Its verdict was "not flat", correctly: the logs and caches were still filling.

## Limits

- A position that a read reveals for an unknown write is not compared with the discarded positions of other keys.
- Two receipts of one block are compared only if one audit has both.
- Lists and watchers are not supported. Neither are separate machines: the checker handles several clocks, but the generators do not
  exchange segments.
- The check and the audit run on the generator's cores during the measurement.
