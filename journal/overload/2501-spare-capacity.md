# Repetitions and bulk requests get only the spare capacity

## Problem

The first simulated fleet with the real host, gateway and member cores collapsed in an overload, although the tests of each core kept 90% of the capacity.
The fleet is that of `TestFleetKeepsItsServiceLevel`: 1,001 hosts, 14 separate gateways, four sites, and three times the capacity for 7 s.

The tests of each core had one gateway and one class. In the fleet, two things took the members' time from the reads that could still be on time:

- **Copies.** A tenth of three times the capacity is 30% of it. The standbys get nothing else, so each window stayed at its demand, and every copy was admitted and late.
- **The backlog.** The budget counts requests, and one repetition holds all of a host's failed reads. The bulk window settles at a delay of 100 ms and that of small reads at 10 ms, so bulk reads won on a shared core.

## Steps

Each row adds to the previous one, and is one run. The first three have a capacity of 2,500 reads a second, the others 3,000. The ranges cover each second from 2 s into the overload, and from 2 s after its end.

| Change | Timely gets, of the capacity | On time afterwards | Hosts that moved in 7 s |
|---|---|---|---|
| None | 28 to 44% | 2 to 73% | 145 |
| A rate for bulk requests and repeated reads, which halves in a saturation and doubles while unused | 70 to 89% | 74 to 100% | 1 |
| It grows by a tenth only; a copy of the backlog is a small read; fewer replacements of the standby | 75 to 91% | 62 to 100% | 1 |
| Saturation means half of the rows waited 4 ms, not all of them 3 ms; a window stays small while requests are refused | 86 to 95% | 97 to 100% | 1 |
| The simulator's cost model (below); no watch check in a repetition | 91 to 93% | 99.9 to 100% | 0 |

Longer runs still moved 1 to 6 hosts, by three causes:

- A gateway refused a repetition for its rate while the members were idle again. A repetition is now excused for 8 s after a refusal, unless first copies are refused too.
- A refusal can take 400 ms, and the host waited 250 ms for it. It now waits 450 ms after a recent refusal, so a failover without an overload is as fast as before.
- At 9 requests a second of which a third pass, some of 1,000 hosts get no decision for 2 s. Delay that members report now excuses a refusing gateway for 8 s.

With all of these, the test has 2,800 timely reads a second (about 2,650 of them gets; the others are key checks, fetches and reads of watches), 1.12 times the normal messages per operation, and no move.

## The end of an outage

After three replicas were paused for 10 s, about 400 hosts moved within 0.5 s, mostly to distant gateways, and the third second had 98.3% on time.
A gateway reports its links only before another item, so a host that heard from its standby first took the current gateway for the one with too few.
The current gateway now gets 1 s more after both have reported too few. In three runs, 150 to 185 changes of gateway remained, the returns included, and 99.9% were on time.

## Rejected

- **A lower target delay for a class of repetitions.** A window admits a whole request, so one backlog per gateway in flight already exceeds this capacity.
- **Priority at the gateway for a host that was refused for long.** Many connections of one account would get it too.
- **Dropping the rate to what was used at the first saturated interval.** One stall would then hold an idle gateway's bulk writes for seconds. The rate falls by at most a factor of 8 per interval.

## A wrong guess

Members starved single companies for up to 490 ms, which looked like windows that oscillate. It was the simulator: it multiplied all of a member's estimated costs by 166 to model a slow core,
and so a key check put its company 60 ms in debt. `responder.Config.ExtraReadCost` now adds the simulated cost of a read instead.

## What remains

- The first 2 s of an overload keep 60% of the capacity on time, with 1.5 messages per operation: windows start at 1,024 rows, and each host has saved 8 repetitions.
- In an outage, a host with one get a second sends 4 messages per operation, and some hosts still move when it ends.
- None of this was measured on real processes.
