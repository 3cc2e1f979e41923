# Scheduling writes by cost

## Problem

Blocks and queues were bounded in bytes. A transaction of 512 small puts is 80 KiB, so the window and the backlog held 16 MiB of them, which is seconds of
execution, and a company's queue was first in, first out. One workload delayed other companies' puts by 4 to 8 s, and its own revocation by 5 to 15 s.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| The unit | Bytes, plus 512 per key or version, 2 KiB per certificate and 64 KiB per block, from the encoding alone | Measured work: backups must check a block before they execute it |
| Where a flood waits | In the queue. The primary keeps 2 MiB unexecuted, and backups prepare at most 8 MiB | In blocks, where nothing overtakes it |
| Deeper pipelines for long links | 64 KiB per millisecond of the *least* round trip | The current round trip, which a flood raises |
| Order | Self-clocked fair queueing by company, then by identity | Start-time fair queueing, built first: 64 identities with one large put each all start at the current virtual time, ahead of a later small write |
| Room in a queue | An identity takes no more than stays free | Evicting the longest flow, which drops requests that other replicas have admitted |
| Revocations | A queue of their own per company, for an operator's write that only withdraws access | Relying on the identity's share: the operator may be importing at the same time |

The cost per block also replaces the rule that spaced blocks by 20 ms while 32 awaited execution: the pipeline fills, and requests collect meanwhile.

## Limits

The cost of a purge assumes the default number of versions; the quota of work limits the rest. A frame is charged to the identity of its first write.

## Results

`workloads/suites/isolation.json` at a tenth of its size and rate, with frames on the request path. One run each, on a machine with a load average of 40 to 45
from other work, so the tails say little. No run had a view change.

| One workload keeps outstanding | Clients | Others' put p50 | p99 | Its revocation |
|---|---|---|---|---|
| Transactions of 512 puts | 1 | 23 ms | 299 ms | 14 ms |
| | 128 | 59 | 202, and one refusal | 85 |
| Puts of 1 MiB | 1 | 17 | 55 | 23 |
| | 128 | 145 | 37 of 803 were refused | 48 |

The target of 100 ms at p99 was met in one of the four. With 128 clients the replicas receive and verify most of the flood only to refuse it, which this queue cannot prevent.
