# A failed read of a watch is not multiplied

## Problem

In [2406](../performance/2406-faults-at-full-size.md), watches returned 38.7 million timeouts, against 9.8 million of gets. I took that for 38.7 million reads. It is a count of the errors that `Next` returned, and the code has two sources of those.
The run's report cannot tell them apart.

1. **Repeated reads.** A value whose read has timed out stays due, and its owner waits again. The read is then a first copy, which no budget (F2) limits. So in an overload each watch that has changed once is read every 5 s.
   That tends to 200,000 reads a second, where successes cost 25,000. A failed first read, which was bulk work, came back in the class of gets.
2. **Reports.** One failed read of changes, or of the latest block after a check, gave an error to all hundred watches of its host. Each error costs a goroutine, a message, and in the generator a regular expression on several hundred bytes.
   The read after a check is bulk work, so it starves in an overload in which gets are answered.

## Decision

Rule H4 of [request-path.md](../../docs/internals/request-path.md).

| Option | Verdict |
|---|---|
| A growing delay per watch | It divides the reads by a constant, and delays the recovery by as much |
| One delay per host | The same, and all watches still return in one burst |
| **One open request of failed watches, which grows only with successes** | Built. The open read is the probe, so the recovery starts with the first answer |
| New changes wait in that queue too | They cost what a success costs, and one value that keeps failing would delay every change |

## Work per host with W watches, of which F have failed, per 5 s

| | Least | Before, by the code | After, counted in the tests |
|---|---|---|---|
| Reads of failed values | 1 | F | 1 |
| Requests for the recovery | 1 | 1 | 5 for F = 100; log4(F) up to a full request |
| Errors after a failed read of changes | Its watches | W, and W more for the read after the next check | Its watches, and those that wait behind it |
| Reads after a check without a quorum, while other reads are answered | 0 | 1 | 0 |

A fleet of 10,000 hosts thus repeats at most 2,000 reads of values a second while they fail. The price is four more round trips in the recovery, and 5 s for the others whenever a repetition fails. I have not measured a fleet in an overload.

## What failed

- The first version gave the failure to all that wait, and then chose the next read. An owner that has an error is not waiting, so the queue emptied, and the same watch could be first again each time. The next read now starts before the others get their error.
- I first narrowed only the report of the read of changes. The test still counted 100 errors: the next check objects to the unread change, and its read fails too.
