# Single faults on four sites

One run each of the steady phase of `consortium-local`, on six cores of a machine with a load average of 180 to 280 and 1 to 3 stolen cores. All but the last have two reads per write.
None had a violation or an error. They are too short and too noisy to decide a share of 99.9%.

| Fault | Fleet | Result |
|---|---|---|
| The primary's syncs take 100 ms | 200 hosts, 150 writes a second, e5177182 | Replaced after 0.31 s |
| It delays its proposals by 150 ms | The same | After 0.30 s |
| It equivocates | The same | After 0.06 s, with no late write |
| Its key is revoked | The same | Two epochs, a stall of 128 ms and no late write |
| The primary's site is lost for 60 s (T16) | 120 hosts, 90 writes a second | Writes stalled for 378 ms. Its replicas rejoined 2.3 s after their return |
| Site B is lost for 60 s | The same | No view change. The median write took about 280 ms, of the 400 allowed. Rejoined after 2.3 s. Worst share of the 100 s: 97.0% |
| 13 members with four faulty: one down, one with stale reads, an equivocating and then a slow primary (T22) | 60 hosts, 15 writes a second, no separate gateways | Reads 99.0% or more, writes 88.9% or more. Nearly all late writes fell in the 3 s that the replacement of the slow primary took |

- After a site's return, many requests of all companies were late for 2 s. The processes used 5.4 to 5.7 of the 6 cores then, so whether the catch-up itself delays others is open.
- 13 members with 120 hosts and two gateways each overloaded the six cores.
- A slow primary costs one timeout. A shorter one would add to the needless view changes of [1211](1211-forwarding-digests.md), so it stays.

## A slow disk that took 3.2 s

That was seen on separate machines with site D down. The simulator needs 0.24 to 0.30 s, also at the byte rate of 3,000 writes a second, so the queue's cost is not the cause (a wrong guess).
If the backups' CPUs are saturated it needs 1.2 s, or more than 3 s with the primary at site B, because the deadline is then that of a load (V4). That was left as it is.
