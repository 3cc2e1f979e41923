# The primary sent every body

## Problem

At 10,000 writes a second in [2411](../performance/2411-faults-at-a-load-that-is-carried.md), the primary's machine sent 1,016 Mbit/s, which is its tunnel's limit, and a backup's 280 to 440.
Votes took 101 to 130 ms instead of 39. The counters of that run show the same excess at every rate:

| Writes per second | The primary sent, MB/s | A typical backup | The difference per write, kB |
|---|---|---|---|
| 1,500 | 41 | 14 | 18 |
| 3,000 | 79 to 97 | 30 | 16 to 22 |
| 8,000 to 10,600 | 89 to 145 | 35 | The link is full |

Six copies of a request with its parity are about 13 kB. [Compact proposals](0901-compact-proposals.md) need 0.24. So they were in effect switched off.

The cause is the period after a fetch, in which the primary sends a backup all bodies of a gateway company. It doubles up to a minute if the next fetch follows within its own length.
It was made for a gateway that withholds bodies. But a busy backup admits some request 25 ms late every few seconds, and one such request a minute keeps a period going.
Each fetch also returned the whole block, 300 kB at this rate, for a body of 1.5 kB. The simulator's test had no late admission, so it showed 236 bytes per write.

## Options

| Option | Result |
|---|---|
| No periods | A gateway could add a round trip to every block, at any load |
| Start a period only if the body never arrives by itself | A gateway could then do the same by delaying bodies |
| A shorter memory | A backup that is late several times a second still gets everything |
| **A budget of 16 MiB/s for all periods, which all end when it is exceeded** | Chosen. Below about 1,800 writes a second nothing changes. Above, a path that lacks every body starts its period again with the next block, and the others only with their next late one |
| **Answer a fetch with only the missing bodies** | Chosen, because the budget makes fetches frequent. The request has a flag for it, so releases can be mixed |

## Result

`TestO10BusyBackupsCostThePrimaryFewBytes`, over 4 s: four sites, 500 writes of 16 KiB a second, of which each backup admits 1% 200 ms late.

| | The primary's MB/s | Fetches | Median / longest write, ms |
|---|---|---|---|
| Before | 43.1 | 18 | 71 / 85 |
| Only missing bodies | 40.3 | 16 | 71 / 109 |
| Only the budget | 21.6 | 76 | 74 / 120 |
| Both | 18.3 | 80 | 74 / 131 |

The simulated links have no limit, so the table shows the cost and not the gain in latency: a block that a needed backup must fetch takes a round trip longer.
Above the budget, a gateway that withholds bodies from many backups can cause that for a part of the blocks.
