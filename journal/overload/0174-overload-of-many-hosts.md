# An overload of many hosts

Seven replicas of one core, on 14 cores of a machine whose other work changed their speed by up to half. Every figure is a single run unless stated. A pair is the reads and
writes answered within 500 ms of the surge, divided by saturation.

## Problem

With 1,000 hosts the plain surge gave 0.82, 0.85 and a view change, and afterwards 95% and 75% were on time. More was answered than at saturation, but too late: one frame
per lane of each host is a queue of 220 ms, and a write passes two such queues. A window cannot be smaller than one frame, so hosts must be silent for a part of the time.

## Changes, in order

Each includes those above it. Surges lasted 8 to 12 s, some with a quarter of the keys.

| Finding | Change | Result |
|---|---|---|
| The queue above | A host admits requests for (75 ms / frame delay)² of each second, in one interval at a phase of its own. This replaces admission for 50 ms after each frame | With the next row: plain 1.17, 1.37, all on time afterwards; half the CPU 0.56, 0.46 |
| At half of saturation, 170 to 200 blocks a second took a third of the core | Blocks are 9 ms apart on one core, and as before on three | |
| Hot key and reconnect deposed the primary, which alone verifies every write | A backup's monitor runs slowly, as for full blocks, while its workers have had no pause for 20 ms | With the next row: hot key 0.74, 0.81, no view change |
| A job was charged for preemptions and polls; by calculation its company then waits up to 750 ms | The thread's CPU clock corrects the charge | |
| Other relays' frames had 41% of the weights, about what they needed. All hosts measured again together, so the load oscillated. The onset replaced 6,000 relays a second | Weight 64; a least interval of 75 ms; no replacement while more than f members are silent | Hot key 1.13, 1.05; 4,200 replacements |
| Hosts with bursts forgot the overload between them: reconnect 0.80, 0.94 and a view change, in 30 s with 2.6 cores stolen | Replies to writes count as evidence, a host keeps its state for 5 s, and a replica's saturation outlasts its cause | Reconnect 2.14, 2.06, but the machine became faster during that run |
| One refusal made later frames count as full, which started refusals at 50 ms | Only after a full frame | Found by a test |
| The worker holds one processor and a sync the other | Three processors on one core; before [173](../request-path/0173-poller-and-relay-batches.md), more were worse | Saturation of four replicas from 15.9, 16.7, 16.2 to 17.4, 17.1, 18.4 thousand op/s |
| Writes waited 240 ms in the primary, and backups forwarded 2,100 a second: plain 1.05, 0.98 | Weights of 40 for writes and 6 for new reads; blocks 15 ms apart on one saturated core | 95 ms and 1,250; plain 1.02, 1.22 |
| Fast frames counted as a slow network and suspended refusals: reconnect 0.94, 1.17 | Only slow frames count; a weight of 8 for new reads | 1.14, 1.24, both in 30 s |
| 2,500 sessions per host took a turn each: reconnect with 16 hosts 0.58, 1.20 | Eight more resumptions per turn | 1.52, 1.96, but in 30 s |
| In the simulator a host alternated between the rules for full and short frames, and its test failed | The interval also applies to the backlog of full frames | 5,179 to 8,453 reads on time |

A flood can make backups count as saturated, and so slow the suspicion of a censoring primary by n+1 times. It could do that before with full blocks.

## Rejected

| Attempt | Result |
|---|---|
| A weight of 64 for writes beside 32 for other relays' frames | Hot key 0.54, 1.07 |
| `is_busy` after 50 ms instead of 5, against refusals on machines with slow disks and idle cores | Plain 0.68, 1.18: fewer than half of the frames counted as busy |
| Direct frames in the class of writes, and no direct retry while members are busy | Reconnect 0.61, 0.68 |
| Relays ask the primary last | Not built: four backups would each serve five relays instead of four |

## The last run of each case

No run covers the whole suite at one commit, and the plain surge with 16 hosts was not run. The last column is reads and writes on time afterwards.

| Case | Hosts | Surge | Pair | Afterwards |
|---|---|---|---|---|
| Plain | 1,000 | 30 s | 1.31, 1.29 | **96.5%, 96.3%**; two earlier runs of 12 s passed |
| Paused primary | 1,000 | 30 s | 1.41, 1.50 | 100% |
| Reconnect | 1,000 | 30 s | 1.14, 1.24 | 99.99%, 100% |
| Hot key | 1,000 | 30 s | 1.27, 0.99 | 99.91%, 99.96% |
| Half the CPU | 1,000 | 30 s | 0.82, 0.68 | 100% |
| Paused primary | 16 | 30 s | 1.24, 1.44 | 100% |
| Reconnect | 16 | 30 s | 1.52, 1.96 | 100% |
| Hot key | 16 | 12 s | 1.33, 1.59 | 100% |
| Half the CPU | 16 | 12 s | 0.99, 1.07 | 99.7%, **98.99%** |

## The changes of 171

None was removed. Four replicas of one core on VMs, a reconnect of 1,000 hosts for 12 s, one or two runs with and without each:

- Without resumptions outside the queue, reads fell from 0.30 and 0.46 to 0.03 and 0.02.
- For the handshake burst, the shortened frame, and expired answers with the refusal of a backlog, runs differed more than variants. **With all changes, reads were between 0.01 and
  0.46 there, and 10% to 99.9% were on time afterwards.** With seven replicas, few reads are on time in the first 6 s of a reconnect, because direct frames expire in the queues.

## A loss that is not explained

**The closed loop's saturation with 1,000 hosts fell.** Four replicas on one VM, alternating: 19.2, 20.5, 20.9 thousand op/s before 173, and 17.4, 17.1, 18.4 with three
processors. Seven replicas: 25 to 39 thousand before, and 18 to 28 after. Without the poller it was the same. The profile shows more time in the node loop and in
context switches. Changes to other packages lie between the two as well. A lower saturation makes the ratios above easier to reach.
