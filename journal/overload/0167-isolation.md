# Isolation from a flood

With frames and fair queues ([103](../consensus/0103-scheduling-by-cost.md), [170](../request-path/0170-frames-of-reads-and-writes.md)) a flood caused no errors, but T13 was still missed: beside
transactions the others' put p99 was 294 to 765 ms, and revoking a flooding company took 3.3 s. Traces showed five causes.

| Cause | Change |
|---|---|
| A stolen operator key could put the operators' work bucket in debt, or exhaust their request rate, and so obstruct its own revocation | Each operator key may revoke once per block in debt, and revocations are exempt from the rate |
| A host's window of commands shrank to one under congestion, so 32 revocations went one by one | Eight, which do not shrink |
| Lists held all three workers | One company's bulk reads get half of the workers |
| A small write waited 9 to 11 ms for room in the pipeline, and then behind 2 MiB of blocks | Shares of the pipeline |
| Checkpoints took 1.3 to 2 s, and execution stopped behind them for 320 to 490 ms | The primary throttles bulk requests at two unfinished checkpoints, and execution stops only at three |

## Shares of the pipeline

Get p99, put p99 and the revocation, in ms; seven replicas, single runs on a shared machine.

| Option | Transactions, 128 clients | The same, a company | Verdict |
|---|---|---|---|
| Before | 213, 321, 77 | 78, 533, 3,260 | |
| A pipeline of 700 KiB for all | 11, 50, 19 | | 110,000 writes a second need about 1 MiB in flight |
| A quarter for requests of over 16 KiB per write | 124, 119, 9 | 13, 42, 97 | Frames of small puts escape it: put p50 46 ms, p99 123 and 150 |
| A quarter per company for the requests of identities with over 16 KiB outstanding | | | Chosen. Four replicas beside small puts: put p99 174 before, 43 after |

Light requests have a share of their own, so a flood does not delay its own company either. Requests that the primary only has from backups share one: six
backups' forwards would otherwise add six shares. Without a light request for a second, a bulk load gets the whole pipeline.

## Two cases of suspicion that were still open

[165](../reviews/0165-review-of-costs.md) found that two original reproductions still failed.

- **Liars that state fast disks and never vote** caused 7 view changes a minute, because measured commit latencies expire. Keeping them for 2 s also helped, but would
  keep an outage's timeout. The timeout now also follows the slowest stated disk, as far as the last commit confirms it: no view change. With disks of
  1.5 s the first write still took 34 s and six views: before any commit, a slow correct member and a liar look the same. So after f+1 failed views the
  timeout grows up to sixteenfold instead of fourfold if a stated disk explains them: one view change, and 6 to 13 s. A liar gains that factor only after a correct primary has failed. [192](../reviews/0192-review-of-isolation.md) measures that cost, and requires two commits as confirmation.
- **A bulk load with slow checkpoints** deposed a primary that had fallen 56 blocks behind. The throttle above keeps it from falling behind.

`TestViewChangeFetchesFullWindowOnSlowNetwork` needs 40 uncommitted blocks. Since hosts have windows, its one client produced them only through ten seconds of
retries, and a change of timers left it short. It now uses one client per write; its assertions are the same.

## At full size

`make bench-isolation` on an idle 32-core machine, single runs; the others' get p99 and put p99 in ms. Each finding came from one of these runs.

| Case | Before | Cause and change |
|---|---|---|
| Large puts from 128 clients (four replicas of 2 cores) | 148, 288 | 128 readers each received 1 MiB at once, outside every share. A company's large messages now take turns, and its large writes are bulk jobs: 61, 173 there, with 1.4 cores stolen |
| Transactions from a company | 52, 93; 44, 102 | Each executed block recomputed the cost of 32 blocked transactions under the mutex that every write's admission needs, and the poller waited for it. The cost is now kept |
| Lists in frames not marked as bulk | 90, 100; 42, 111 | Keeping jobs beyond their budget on one worker, and costly queries out of the poller, did not suffice: pacing keeps the flood within its budget, so probably its bursts took all workers. The first costly query now moves its frame to the bulk class |
| Handshakes | | Without the burst of 16 slots, a reconnecting fleet on one core got 0.28 of saturation instead of 0.87. With it the flood is harmless on three cores, so it stays |

[196](../performance/0196-figures-after-the-isolation-work.md) has the results of all cases.
