# A core for a host's watches

**Problem.** Starting 1,000,000 watches made a fifth of all reads fail for a minute. Reading the code showed four causes on the host.

- Each new watch of a value was read twice. A get names no block that it is as of, and a member's first hint named its latest block, so every watch looked changed.
- A check that q members had answered, even with refusals, made every unconfirmed watch due. One refusal beside two slow members thus read 100 values per host, in the moment of an overload.
- Each value was read by its own caller, with a goroutine and a timer, so one hint for several keys became several requests.
- A check built and scanned a map of all watches, and the logic had a clock and goroutines, so no test could drive it step by step.

**Decision.** `core/watcher` decides everything, and `connpool` gives it one timer and a goroutine per open request.

| Question | Chosen | Rejected |
|---|---|---|
| From which block does a new value watch start? | A recent verified one, which the get names as its minimum and the subscription as its cursor. A host without one reads the head first: one more round trip, once | The get's last change: it is mostly older than the change log, so no member could confirm it. Trusting that a member applies a subscription before the read beside it: a repair or a copy breaks that order. A member's own get of the key: it may load the value from disk |
| Who reads a value? | The core, but only while a caller waits in `Next`, and a wait never gets the result of an earlier read | Reading ahead: it audits reads that nobody made, and `Next` could return a value that is minutes old |
| What does an unconfirmed watch cost? | One repetition of the check. Then one read of the latest block, and one of the changes since the cursors. A value is read only if it is among them | Taking the block from the statuses, which saves a read: two Byzantine members and one that lags could keep it low for good |
| What follows refused or late checks? | One read, and an error after three periods | Reading the changes of all watches: 67,000 evaluations a second at the target, during an overload. Staying silent, as before: a watch could then miss a change without an error |
| How does a check move 100 cursors? | All confirmed watches share one. A read or an objection detaches a watch until the next check | |
| How are values paced? | One that was not read for an interval is read at once; the others share the host's pacer | One pacer for all: a busy key would delay a rare one by up to 640 ms |
| How does a subscription survive shedding? | With independent requests it travels in the bulk request of its first get, and is repeated with it | A request of its own, which nothing waits for: its loss shows only at the next check |

If more than f members lack a host's subscriptions for good, the host still reads the changes of all its watches each period. Nothing cheaper can show that they are unchanged.

**Measured,** three runs each with streams, by `TestH3WatchStartsWithOneReadAndCostsAKibibyte`: 2,000 watches of values, started by 100 callers. The bytes exclude a caller's goroutine.

| | Before | After |
|---|---|---|
| Reads to start | 3,971 to 3,999 | 2,001 |
| Heap per watch | 860 to 1,011 bytes | 776 to 817 bytes |

Requests per event, for a host with 100 watches of values. "After" is asserted by the tests of `core/watcher`; "before" is counted from the code.

| Event | Before | After |
|---|---|---|
| Start | 100 subscriptions and 200 gets | The head, and one request with 100 subscriptions and gets |
| A hint for k keys | k gets, in up to k requests | One request |
| One check that too few members confirm | 1 + 100 reads | One more check |
| The hints of one change are lost | 2 requests | 3 requests: the block, the changes, the value |

`BenchmarkCheck` took 4 µs for 100 idle watches and 6 µs for 10,000, on a busy machine.

**Wrong guess.** The first version of the cost test passed on the old code, with 2,085 reads. It made all watches before it read any, so the first hints had arrived before the first reads.

**A small fleet,** once each: 300 hosts start 30,000 watches beside 20 op/s, with four replicas. All processes shared three cores of an overloaded machine, so only the large differences count.
"After" also has independent requests, whose own gain is not separated. Neither run had a violation.

| | Before, with streams | After |
|---|---|---|
| Start, 12 s: cores of all replicas, and of all hosts | 0.94 and 0.69 | 0.58 and 0.27 |
| The same without watches | 0.41 and 0.17 | 0.39 and 0.13 |
| Start: packets a second | 19,200 | 5,000 |
| Start: late reads, of 203 | 87 | 24 |
| Afterwards: cores of all replicas, and of all hosts | 0.51 and 0.24 | 0.39 and 0.12 |

The targets of 10,000 hosts in 250 ms and of 1,000,000 watches in 20 s were not measured. A start still made other requests late here, on saturated cores.

**A stalled read.** With independent requests, `TestR6RandomFalseHintsDelayNoChangeBeyondBound` exceeded its bound in 6 of 120 runs. I first blamed the repeated check, and removed the repetition after an inconclusive period, which did not help.
A trace showed the cause. Such a host does not see a member drop its channel, so that member's false hint added up with later ones, and a read waited 5 s for a block that did not exist.
The host now abandons that read when a gap's read finds an earlier block to be the latest.
