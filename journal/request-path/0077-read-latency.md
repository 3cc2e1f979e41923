# Read latency and read capacity

## Problem

After [76](0076-cheaper-relayed-reads.md), a read at 33,000 op/s took 0.4 ms at p10, but 8 to 9 ms at p99. The target is twice the transport floor,
or 1.4 ms on the machine where the targets were set.

## Method

The shared machine's speed changed from second to second by more than most effects, and two-second intervals showed only noise. So a
temporary build switched between the variants every 400 ms within one run, and recorded the time inside `Session.Read` for each: about 80,000
reads per variant, from 1,000 hosts, with 100,000 keys and 3 cores per replica. This excludes the generator's own lag.

## Attempts

Each row differs from the first row of its run in one respect, and the last three of run B from the row with three more processors.

| Run | Variant | p50 / p90 / p99, ms | p99 in the relay | Replica cores | Commit |
|---|---|---|---|---|---|
| A | A late member is replaced after two average rounds | 1.13 / 2.74 / 7.9 | 4.1 | 2.17 | "Replace a late member of a relayed read after two average rounds" |
| A | Without that | 1.20 / 3.04 / 7.9 | 5.7 | 2.18 | |
| A | Batches never wait | 1.11 / 3.22 / 9.2 | 6.4 | 2.21 | |
| A | Batches 300 µs apart | 1.30 / 3.11 / 8.4 | 4.4 | 2.14 | |
| A | **Three more processors** | 0.86 / 1.86 / 4.0 | 3.1 | 2.42 | "Give a replica three more processors than cores" |
| B | As in the first row | 0.80 / 2.20 / 9.1 | 4.8 | 2.08 | |
| B | One more processor | 0.70 / 1.68 / 7.6 | 16.9 | 2.25 | |
| B | Six more | 0.76 / 1.65 / 3.9 | 3.1 | 2.45 | |
| B | **Three more** | 0.67 / 1.36 / 3.4 | 2.2 | 2.31 | |
| B | Batches 1 ms apart | 1.34 / 2.07 / 4.0 | 3.1 | 2.04 | "Space relay batches by a millisecond", reverted by "Send a relay batch as soon as the previous one is answered" |
| B | All hosts use the same two relays for 20 ms | 0.91 / 1.92 / 4.8 | 2.9 | 2.01 | "Concentrate the reads of all hosts on two relays at a time", reverted by "Spread reads over all relays again" |
| B | One spare member in every read | 0.58 / 1.11 / 3.7 | 5.0 | 2.46 | "Ask one spare member in every relayed read", reverted by "Ask a spare member only when another is late" |

The largest effect was not in the read path. The Go runtime polls the network only on a processor that has nothing to run. With three
processors, the node loop, signature checks and execution often occupy all, and a read waits for one of them on each of its three visits to a
replica. With more processors than cores, the kernel preempts those threads instead. At 70,000 op/s from 16 hosts the same change took read
p99 from 31 to 23 ms and write p99 from 73 to 54 ms. It costs a quarter of a core.

The two reverted ways to enlarge batches each save 0.3 cores per replica. They would lower a replica's cost, at the price of latency.

## What limits the latency

The target of twice the floor is not met: p99 is 3.4 to 4.0 ms inside the client. A relayed read has four network hops where the floor has two, and
waits for four members. Each hop is a wake-up on a replica that is 75% busy. Direct reads have two hops, but saturate the generator.

| Share of a replica's 2.0 cores, run A | |
|---|---|
| Answering other relays | 21%: half evaluation, half socket calls |
| Receiving their answers and replying to clients | 9% |
| Client connections, writes included | 11% |
| MACs, within the above | 1.3% |
| The write path, consensus and the scheduler | The rest |

## What limits the capacity

The target of 300,000 op/s is not met. With 16 hosts and 9 cores, the generator saturates near 100,000 op/s, at 86 µs per operation. Its profile is
flat: gets 35%, writes 22% (over 200 µs each), receiving 20%. Across those, system calls take 15%, allocation 11%, signatures 6% and MACs 5%.
Read p99 passes 10 ms earlier, at about 70,000 op/s.

The replicas' CPU use says little about their capacity, because batches grow with the load. With **one** core each they served 60,000 op/s
with a read p99 of 62 ms, at 16 µs per operation.

Attempts at the generator's cost, besides those of [76](0076-cheaper-relayed-reads.md): "Decode and answer a read in reused messages", "Spare a
read its context's channel and three allocations" and "Decrypt a value in place". Batches at least 500 µs apart changed nothing at 70,000 op/s
(read p99 21 against 23 ms).
