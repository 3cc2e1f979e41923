# An overload that refused nothing and starved the writes

## Problem

At three times the saturation, independent requests ended the excess as timeouts, and writes kept 3 to 75% of their rate ([2409](../performance/2409-both-paths-in-an-overload.md)).
The simulated fleet's overload test had passed, because it raises only the gets.

## Reproduction

The fleet got one put per ten gets, with 98 hosts on four sites. A replica evaluates 3,000 reads a second, and a put with its key check costs five. That gives a nominal saturation of 1,900 gets and 190 puts.
I measured only that 1,600 and 160 are on time. The figures are per second of the surge, from its third on. Before, it lasted 10 s, and afterward 7 s.

| | Before | After |
|---|---|---|
| Gets within 500 ms | 1,600 to 1,830 | 1,480 to 1,610 |
| Puts within 500 ms | 0 to 2 | 180 to 235 |
| Reads and key checks that were refused | 0 | 3,700 to 3,900 |
| Gets on time from 2 s after the surge, at half the saturation | 39 to 79% | 100% |

Gets and puts together have about 90% of the nominal saturation within 500 ms, and 80% within 150 and 300 ms: most puts take longer. The split between them is not controlled. With 35 hosts, gets had 105% and puts 65%.

## Causes

1. **Key checks hid the writes' delay.** They share a window, which shrinks only if *every* row of 100 ms has waited. A loop answers key checks at once, while writes wait for workers and consensus. So it never shrank.
2. **A wait in consensus counted as transit,** for which a window grows.
3. **A refused batch counted as served.** Its lane therefore never looked overloaded, and every excess operation was sent, refused, and left to a budget of one repetition per second.
4. **Fetches of data keys shared the key checks' lane and window.** Once that window worked, a tenth of the gets waited for seconds after the surge, each for a fetch that had been shed.

## Decisions

| Question | Choice | What else was tried or considered |
|---|---|---|
| Where is a put shed? | At its key check, where the error is definite. The write then skips the queue | Strict priority for writes lets one workload starve all key checks. A weighted flow's turn is longer than the whole window |
| What limits a host? | Its last rate of decisions, times 1.125, plus 2 per second | Credit per decision, like TCP's window, gave a lone host 44% of the capacity. That version also had the bug in the next row, so the comparison is not clean |
| Do repetitions use that credit? | No | One refused batch of 256 old reads stopped the lane for half a second |
| When does it apply? | Only to a lane with a persistent excess of arrivals | After any refusal, it would slow bursts and closed loops |
| Are sent reads refused too? | No | It would leave no timeouts, but a gateway's word could then fail a chosen read (F3) |
| When is a write's latency a queue? | Above twice the shortest plus 100 ms | Without the factor, a starved machine refused puts at half its saturation |

Two more rules followed from traces. Throttled hosts exceed the capacity by so little that a gateway's queue is often empty, which restarted its wait of 250 ms. With 35 hosts, keeping the short wait for 1 s after a refusal raised the gets on time from about 700 to 1,200; the minimum window of writes fell from 8 to 4 in the same step.
And deferred reads continued whenever a throttle ended by chance, as one large batch whose decisions hid the excess.

## Real processes

Seven replicas shared three cores, and the generator had three, on a machine with a load of 90 to 290 on 32 virtual cores. A write took 70 to 220 ms before the surge, so these single runs show what is refused, and say nothing about T12. The surge lasted 14 s.

| Hosts, build | Errors in the surge | Definite refusals | Unsent by the generator | Within 500 ms, % of saturation, reads / writes | Reads on time afterward |
|---|---|---|---|---|---|
| 100, before | 134,230 | 0 | 0 | 164 / 24 | 78% |
| 100, after | 25,719 | 21,858 | 0 | 294 / 38 | 99.6% |
| 8, before | 629,857 | 1,008 | 315,255 | 85 / 14 | 61% |
| 8, after | 793,649 | 685,599 | 0 | 82 / 5 | 47% |

From 8 hosts, a second run had 82 / 5 and 86%. It saved about 3,400 writes a second, more than at saturation, but each was in flight for 500 to 800 ms. Key checks still passed at 4,400 to 5,800 a second, so a part of the excess reached the writes.

## What remains

- `TestF2OverloadCausesFewMessagesAndEndsWithItsCause` was loosened for this change: it allowed any number of refusals, and its bound of 41 ms began 1.2 s later. [2990](../testing/2990-assertions-that-had-been-loosened.md) bounds both, and the delay is known issue 171.
- T12 has not been measured on a quiet machine.
- The operations that were sent and refused still end as timeouts: 14 to 15% of the errors above.
- If only consensus is the limit, members report no load, so a copy through an idle standby can win. With narrow links between replicas, earlier versions of this change moved up to two of 98 hosts.
- A host could limit its key checks to its rate of saved writes.
