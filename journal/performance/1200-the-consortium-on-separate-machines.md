# The whole consortium on separate machines

## Question

One machine is full at a twentieth of `consortium`, so nothing of its size has ever run: not the set-up with 200,000 logins and 1,000,000 watches, and not 73,000 op/s.
Which process is the first limit, and what share is on time through the faults? The smallest cluster that can answer has a machine for each replica, each of the
largest company's gateways (1120: their tunnels fill first), each other company's gateways in each site, and generators for 143,000 op/s.
Runs without a site loss need no standby generators, and runs that look for the limit use a tenth of the keys, which shortens the set-up.

## Set-up

Replicas had 8 cores each, the largest company's gateways 4 each, and about 20 machines ran generators: up to 51 machines and 312 cores. The measured round trips were those of the
workload within 1 ms, and 2 to 3 ms inside a site. The companies' links of 1 Gbit/s were not applied, and egress was not measured. The network is a tunnel that took about 0.8 cores of each
replica's machine at 18,000 op/s. Steal was 0 to 55% per machine, and differed more between machines than between builds. Every row below is one run, so none is a controlled comparison.

## Runs that looked for the limit

All have 10,000 hosts, a rate that rises to 73,000 op/s, and no fault but a workload's revocations. Their histories were not checked.

| Run | Result | What it showed |
|---|---|---|
| 1 | Collapse from the first second, at 15,000 op/s | My mistake: a tenth of the keys gave each key ten times the watchers |
| 2 | Collapse at 23,000 | One member lost 55% of its cores to steal. Every host dialed further gateways to repair that one channel; its embedded gateway had 5,816 connections |
| 3 | On time to 25,000; collapse at 43,000, at a revocation | The new data keys of a revoked workload's namespaces are fetched by every host at once. Avoiding a slow member for 5 s, and spacing frames, made it worse |
| 4 | No result | The set-up failed on an issuer's metrics address |
| 5, 6 | Late from 33,000; collapse at 55,000 and 45,000; much steal | The largest company ran out of its share of a replica's workers, and goroutines waited 10 s in 5 s for the scheduler's mutex (1220) |
| 7, with every key, workload and watch, at 3224c76e with two blocks per round trip | All on time to 28,000; worst share 99.57% up to 43,000; collapse at 57,000, at a revocation; nothing on time at 73,000, nor in the next 60 s at 13,000 | A check of watches that reached no quorum made the host read all its watches, which adds load in an overload. I did not prove that this kept the collapse going |

The pattern is the same each time. Each host's reaction is right for a fault of its own gateway, and all hosts react at once to a fault that they share.

## Changes

| Change | Evidence | Cost |
|---|---|---|
| From 512 hosts, dials and handshakes are delayed at random, and a channel that no request needs is not repaired | Run 2's collapse did not recur | A host whose gateways are all Byzantine needs up to 10 s instead of 2 s in the simulator |
| A distant host keeps asking a quorum, and avoids a slow member for 0.5 s | Run 3 | |
| No echo of its own for a small write; statuses and hints wait for the next packet | On one machine, 4.2 packets per frame at the gateway became 2.2 | Up to 50 ms for a hint |
| Nine watchers in ten use `WatchSecret` in the harness | With the row above, 39 packets per operation became 31 | This lightens the workload: `Watch` and `Get` need a further read |
| A busy gateway delays short packets by 15 ms | No gain shown, so I raised its threshold from 64 to 256 waiting hosts | |
| Two blocks per round trip instead of four | Each block costs a read of a changing key one update | By calculation, 5 ms per write |
| Hints for a widely watched key are spread over 0.5 s; a failed check reads one watch; a read of a changing key is repeated if a near member is late; moved hosts share the near members | Traces of late requests; none was measured alone | T18's 250 ms is out of reach |

## Probes sustain an overload

A model tester then found a collapse that needs no cluster: 560 nearly idle hosts, seven replicas and eight gateways on four cores, and three replicas paused for 10 s. A host whose channels are slow probes each of
them through each gateway every 2 s, and every failover starts that backoff again. I ran the variants at the same time on separate cores of a busy machine, and sampled for 40 s after the pause.

| Variant | TCP segments a second at the end; 15,000 before | Back to that order after |
|---|---|---|
| e923a973 | 99,500 and 90,500, as in the tester's two runs | Never |
| Probes double up to 32 s | 28,600 and 91,100 | 30 s, and never |
| The same, with every large fleet paced like 10,000 hosts | 21,700 | 35 s |
| Probes at 0.25, 2, 16 and 32 s, and a failover keeps the backoff | 22,700 | 20 s |
| The same, and the backoff ends only after 8 quiet seconds | 25,200 | 15 s |

I had blamed the dials, but slower dials gained nothing. I took the fourth row with a limit of 16 s. The fifth differs by one sample, and would delay more real failovers.
In the simulator, a host sends 84 probes instead of 406 in 15 s of an overload, and the longest bypass of Byzantine gateways stays at 10.4 s. Twenty seconds is still slow, so the known issue stays.

## Runs with faults

| Run | Result |
|---|---|
| A quarter of `consortium` in 460 s, before most changes; one generator machine had 40 to 50% steal | Worst share 89.6%; no violation in 8.46 million operations. The stalled hosts' writes reached the members seconds apart, and V5 replaced ten correct primaries (1212) |
| `consortium-local`, whole, with 8 gateways, a traced build shortly before 4dd9f73e | The performance page has it. Neither the primary with a slow disk nor the slow Byzantine one was replaced: only two members suspected the first. The simulator repeats that with saturated backups. The largest company's moved hosts all took their results from one member, which 4dd9f73e changes |
| A quarter of `consortium` at 4dd9f73e, stopped after 100 s | One generator machine lost 3.6 of its 8 cores, so 12% of the largest company's requests were sent late. Every other company had at least 99.83%. I moved those generators and started again |
| The same, for 30 minutes | The performance page has it. Worst shares by phase: steady 99.95, read burst 100.00, login burst 98.98, site loss 99.87, gray failures 99.66, Byzantine 99.70, mass rotation 71.56%. Two machines were lost, so I merged the rest with the check for missing processes turned off. Its 14 violations are 13 timeouts waiting for org7's replica, and the missing record of that replica's planned kill. The slow disk made requests late for 11 s |

## The last run, and what is left

The whole fleet ran again at 43a263c7; the performance page has the table. It now recovers within 10 s when the load drops, where run 7 had not after 60 s. Several changes lie between the two.
Its capacity is no higher, and a revocation hurt at 36,500 op/s, so run 7's ramp had made me too hopeful. At 73,000, the three replicas that I looked at used 5 of their 8 cores and 8 GB,
and one of them sent 690 Mbit/s. One generator machine lost 1.4 cores to steal, and sent requests up to 47 s late.

I would next spread a revocation's new data keys over time, and then reduce the cost of a read: at 10,000 hosts nearly every read is a frame of its own.
