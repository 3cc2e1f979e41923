# One read per change, and polls for delayed hints

## The value

**Problem.** A watcher read the changes and then the key: two round trips, of which the first is a bulk job.

| Option | Outcome |
|---|---|
| The read of changes returns values | Not built. It needs its own audit records, and bulk reads get no updates (960), so a busy key would need a second round |
| Both reads at once | Not built. It saves no work |
| Only a get, as of the hinted block | Chosen, as `WatchSecret`. A get states the key's last change, so it needs no change of the protocol. It can skip a value |

`BenchmarkFleetWatches` with 1,000 hosts and all servers on 6 shared cores, three runs of successive builds. CPU time is in µs per host and change.

| | `Watch`, then `Get` | `WatchSecret` |
|---|---|---|
| The last host has the value, median of 7 changes, ms | 595, 766, 739 | 467, 373, 408 |
| The worst change, ms | 7,641, 4,945, 4,667 | 963, 473, 554 |
| A replica | 1,021, 764, 610 | 249, 210, 193 |
| The gateways | 1,049, 924, 684 | 363, 276, 243 |
| The host | 3,694, 3,079, 2,494 | 931, 639, 620 |

The left column includes the probes and dials of hosts whose reads were late. T18 is missed: at these costs, 10,000 hosts in 250 ms need about 8 cores per replica.
Equal queries are not merged. The digest of a get is already cached per state, and an evaluation takes 2 to 4 µs (932) of these 200.

## Delayed hints

An idle host noticed a gateway that delays only hints at its next check, after up to 5 s. It now asks for an echo after a second of silence. In the simulator, with both gateways and two replicas Byzantine,
the hints then took 0.6 to 1.4 s. A host that sends a request each second pays nothing. Cores for 1,000 idle hosts, one run each:

| | Gateways | Hosts | A replica, with its idle cost |
|---|---|---|---|
| Each poll and echo sent at once | 0.23 | 0.28 | 0.12 |
| Both wait for the gateway's tick | 0.12 | 0.15 | 0.11 |

A check now also travels in one packet instead of seven; that was not measured by itself.

## A collapse that the benchmark found

With 2,500 hosts on those cores, one change made 1,482 hosts fail for 2 minutes. Late echoes made each host dial and probe nine gateways, the ping timeout then closed its channels, and
each handshake was hedged through all nine. A replica counted 33,656 failed handshakes.

**Tried, and removed again.** While more than f channels failed, a host kept them, and its intervals grew by up to 8 s. In the simulator, 36 s of delays of 6 s then cost a host 329 probes and no handshake, against 1,011 and 6.
But 10,000 simultaneous data key fetches still collapsed (3,415 failed), and three fixed seeds missed their time for recovery. The collapse is a known issue.
The runs of this entry, and the bursts in `docs/performance.md` except the two second runs, had that backoff. 10,000 watching hosts did not finish their setup on 6 cores in 5 minutes; by the table, their polls alone need 3 cores.
