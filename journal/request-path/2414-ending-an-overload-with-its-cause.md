# Ending an overload with its cause

## Problem

In [2996](../performance/2996-both-paths-again.md), a surge of three times the saturation left 320,000 to 420,000 requests to time out, and only 38 to 79% of the writes were on time 2 s after it. From 16 hosts, reads had 70 to 76% of their saturation and writes 127 to 152%.

## Causes

1. **Reads that were sent and refused had no end.** The budget repeats a tenth of the batches, so the others waited for their deadline. Those of the last 10 s were sent after the surge, and the key checks among them became puts.
2. **Two windows cannot divide one processor.** Each shrinks by (transit + target) / (transit + delay). A write's transit is ten times a read's, so reads yielded and writes did not.

## Decisions

| Question | Choice | What else was tried or considered |
|---|---|---|
| May a sent read be refused? | Yes, after 500 ms, if the host is refusing unsent operations of the same session | [2820](2820-refusing-the-excess.md) had rejected that, because a gateway could fail a chosen read. The condition on the session removes that choice |
| Who divides the members' time? | The gateway: one key check per eight reads, while it refuses reads | The host knows the offered mix, but one session's flood of reads would then refuse the puts of the others |
| A shorter wait for key checks, 30 instead of 90 ms | No | The gateway's tests lost 13% of the writes' capacity |
| No refusal of a write that follows its key check, or a wait of 1.5 s | No | Key checks pass in bursts, because their writes fill the window only later. Both made the bursts larger, and a slower consensus then kept 53 of 100 puts a second. Reserving room at the key check is the likely repair |

## Result

The first two changes were measured together, at 8067a520 with a surge of 12 s: three alternating runs against the path with streams, on an idle machine with one core per replica. They were not measured apart.

| Hosts | Within 500 ms, thousand op/s, reads / writes | Timeouts, thousands | Writes on time afterward, % |
|---|---|---|---|
| 1,000 | 31 / 2.8; 37 / 3.0; 39 / 3.3 | 1 to 3 | 99.3, 89.0, 100 |
| 1,000, streams | 10 / 1.6; 14 / 2.2; 16 / 2.4 | 1 | 92.0, 99.3, 99.3 |
| 16 | 67 / 7.3; 68 / 7.7; 65 / 8.1 | 3 to 9 | 99.2, 97.4, 99.99 |
| 16, streams | 49 / 6.3; 65 / 7.5; 57 / 5.9 | 0 | 94.5, 97.4, 89.2 |

[2417](../performance/2417-the-last-comparison-of-both-paths.md) has the whole surge.

## A change without a clear gain

A throttled lane waits for half its queueing delay between batches, so what it sends is already 40 to 60 ms old. I limited that wait to 10 ms. Measured by itself, in three alternating runs from 16 hosts, it had 48, 58 and 59 thousand reads a second within 500 ms, against 37, 72 and 68 without it. The first round had much steal, and the saturations, which it cannot affect, differed as much. So it shows no gain in throughput. Without it, the simulated fleet's overload test failed, with 86% of 50 puts on time instead of the required 90. So it stays. That test is near its bound either way.
