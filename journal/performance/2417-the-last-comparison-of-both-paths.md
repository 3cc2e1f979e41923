# The last comparison of both request paths

## Question

The path with streams was to be deleted only after independent requests had beaten it on one commit, also in an overload. [2996](2996-both-paths-again.md) had not shown that.

## Method

Both builds are of 7d21a495. They ran alternately three times on an idle virtual machine with 32 cores, streams first, with the commands of 2996. Every run is listed. The first round lost 1 to 2 cores to steal on average, and 6.6 during `mixed` with streams.

## Result

Rates are in thousand op/s. The surge is three times each build's own saturation, for 30 s. On time means within 100 ms.

| Hosts | Measure | Independent requests | Streams |
|---|---|---|---|
| 1,000 | Saturation, one core per replica | 28.5, 35.2, 39.5 | 17.7, 22.2, 21.9 |
| | Surge: reads within 500 ms | 34.2, 36.7, 32.9 | 8.5, 17.4, 17.6 |
| | Surge: writes within 500 ms | 2.7, 2.8, 2.6 | 1.5, 2.3, 2.4 |
| | Surge: reads on time | 8.8, 10.1, 7.3 | 1.1, 1.8, 2.1 |
| | Surge: writes on time | **0.00, 0.00, 0.00** | 0.22, 0.62, 0.82 |
| | Afterward: reads on time, % | 99.99, 99.99, 99.97 | 98.1, 98.9, 99.0 |
| | Afterward: writes on time, % | 98.8, 100, 99.6 | 99.0, 98.9, 99.3 |
| | View changes | 0, 0, 1 | 0, 0, 0 |
| 16 | Saturation, one core per replica | 52.7, 64.3, 68.5 | 52.6, 75.6, 57.0 |
| | Surge: reads within 500 ms | 50.3, 63.0, 65.4 | 44.5, 61.4, 60.6 |
| | Surge: writes within 500 ms | 6.2, 7.8, 8.1 | 5.1, 6.9, 7.4 |
| | Surge: reads on time | **7.2, 9.9, 11.6** | 17.6, 29.3, 25.4 |
| | Surge: writes on time | **0.05, 0.01, 0.02** | 0.23, 0.70, 1.04 |
| | Afterward: reads on time, % | 99.98, 100, 99.99 | 85.8, 99.9, 99.9 |
| | Afterward: writes on time, % | 96.1, 100, 98.8 | 65.3, 96.0, 94.2 |
| | `mixed`, three cores per replica | 190, 214, 194 | 150, 189, 198 |
| | `writes` | 70.8, 73.4, 71.0 | 68.1, 71.9, 71.0 |

No run had a violation. The new path met all of T12's verdicts in one of its six surges, the second from 16 hosts, and streams in none. Three missed only the writes on time afterward, by up to 2.9 points, and two the writes' share.

## Decision

**Streams are deleted, although they win the bold rows.** The condition is therefore met in the suite's measure, and not in every one.

- The new path serves more reads and more writes within 500 ms in every round, and recovers better. That is what the overload suite judges.
- During a surge it serves them later. A served request has waited its whole allowance at the host and at the gateway, because both refuse the oldest only when its time is over. Serving the newest first should repair that, and was not tried.
- From 16 hosts the two are level otherwise, and one company's answers during the surge were up to 22% fewer than with streams.
- At the size that the product is for, streams had 0.035% on time, against 94% ([2411](2411-faults-at-a-load-that-is-carried.md)).
