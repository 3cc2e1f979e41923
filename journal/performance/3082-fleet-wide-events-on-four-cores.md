# Fleet-wide events on four cores

## Question

T17, T18, T19 and the churn of workloads had not run with independent requests. What do they cost, and which targets can a small machine confirm?

Seven replicas, their gateways, the issuers and all hosts shared three or four cores of a busy machine, on loopback. Each figure is one run unless it has a range.
Memory and counts are usable. CPU times include many wake-ups that a loaded server shares, and latencies only show where those cores were full.

## Hosts (T17)

| `BenchmarkLoginBurst` with 5,000 hosts on three cores | Paced | At once |
|---|---|---|
| Hosts per second; failures | 82; 0 | 60; 0 |
| Live heap per host at a replica, bytes; the limit is 4,096 | 2,986 | 3,085 |
| At the first gateway; the limit is 10,240 | 13,110 | 10,806 |
| Descriptors per host at a replica; handshakes | 0; 1.00 | 0; 1.00 |
| CPU time per host, ms: itself / a replica / gateway / issuer | 16.0 / 1.9 / 2.3 / 2.5 | 18.1 / 2.7 / 4.6 / 3.3 |

**A replica's memory is within the limit, and a gateway's is not.** They were 5.4 and 19 kB. With 2,000 hosts, whose share of the fixed memory is larger, a replica had 3.6 to 4.2 kB.
**40,000 hosts did not run.** At these costs they would take 1,400 to 1,800 CPU seconds, or 43 to 57 s of 32 cores without any loss. Over half of a host's own time is its TLS handshakes, with their chains.

In `BenchmarkDataKeyBurst`, 2,000 hosts that fetch a key at once had 97% of the paced rate, against 19% with streams and 10,000 hosts.

## Logins (T19)

With 200 hosts, 500 op/s and a third of the logins on new clients, every first secret of 100 logins a second took under 1 s, and 99.4% of the reads were on time. At 200 the cores were full, and 41% of the first secrets were late.
Running workloads were then late too, and had not recovered 10 s after a rate of 600. That was before [3081](../identity/3081-logins-were-admitted-at-their-deadline.md).
**4,000 a second did not run.** By the costs in 3081, they would take 2 cores of each replica. With emulated sites, 700 op/s alone filled the four cores.

## Watches (T18)

| | Measured | Target |
|---|---|---|
| One change with its value, to 2,500 hosts with `WatchSecret`: the last host, in seven changes | 0.66 to 2.0 s | 250 ms for 10,000 |
| Its CPU time per host, µs: itself / a replica / gateway | 677 / 121 / 223 | |
| The same with `Watch` and `Get` | 2.8 to 5.0 s; 2,330 / 364 / 625 | |
| 100,000 watches of 1,000 hosts start beside 500 op/s | In about 15 s, at 19 µs each for a replica. 15% of the reads of those 25 s were late | 1,000,000 in 20 s, and none late |
| A replica's cores for 250,000 idle watches of 2,500 hosts | 0.10, against 0.06 without them | 0.05 for 1,000,000 |

The first two rows and the last are `BenchmarkFleetWatches`. The cores were full during each change and during the start. **None of the three targets is shown,** and in proportion the idle watches of 10,000 hosts would take three times their limit.
[2641](../watches/2641-what-a-watch-costs.md) has a watch's memory, and the times of `sync`, `exec`, the agent's events and the CSI provider with 1 and 10,000 keys on this path. I did not repeat those.

## An hour of churn

`BenchmarkHourOfChurn` runs one member's responder on a simulated clock, with the largest company's 120 logins a second. No workload closes its session, and a third are on hosts that vanish.

| Minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| Sessions | 72,002 | 72,302 | 72,180 | 72,315 | 72,179 | 72,308 |
| Channels | 24,002 | 24,054 | 24,060 | 24,067 | 24,059 | 24,060 |
| Live heap, MiB | 111 | 159 | 201 | 239 | 239 | 239 |

**None of the 432,000 logins was refused, and the sessions stay at a seventh of the company's limit.** Memory is flat from minute 40. Until then the cache of verified chains fills, which a heap profile at a tenth of the rate confirmed.
The hour had no subscriptions, gateway or issuer. `TestF4VanishedWorkloadsDoNotAccumulate` is the same hour with 540 logins.
