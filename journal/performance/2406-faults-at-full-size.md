# The faults of `consortium` at full size

## Question

The whole run may have 1.8 s of late requests, and it has thirteen faults. None has been applied to the new request path with 10,000 hosts. Which of them lose how much, and in which stage does a write lose its time under load?
The fleet's reaction to a fault grows with the number of hosts, so one machine cannot answer that. The cluster is that of [2403](2403-independent-requests-at-full-size.md), plus machines at site B for the hosts and gateways that replace site A's.

## Run 1: spoiled by two mistakes of mine, and still useful

37 machines with 220 cores, of which the hypervisor withheld 21 on average, and up to 77% of one machine. The build was 7ebb1af9 with `-tags exchange`. The run had every fault in 510 s, at half the load, without the million watches and the workloads' revocations.
The checker found no violation in 14 million operations. The shares say little, because:

- I applied the sites' round trips a few seconds after the servers had started. Every replica kept 2 ms as its shortest round trip. The primary then proposed 250 blocks a second instead of 50, and two primaries were replaced during the set-up.
  Site D's replica fell behind while the keys were loaded, and served only from second 417.
- The primary was therefore at site B, which the harness suspended, while I cut off site A from outside. So four replicas were gone for 90 s, and nothing was answered. 2 s after their return, the hosts that had not moved were served again.
  Site B's hosts never recovered. They had moved to one machine with four cores, which was saturated.

| Fault | Result, for the five companies that had not moved |
|---|---|
| The primary's syncs take 100 ms | Replaced within 0.3 s; 3 to 8% of the writes of those 5 s were late |
| It equivocates | Replaced within 0.6 s; 11 to 24% of the writes of those 5 s were late |
| **It delays its proposals by 150 ms** | **Replaced after 13.5 s, in which 70 to 100% of the writes were late** |
| Its key is revoked, at 10,000 writes a second | Two epochs in 154 ms; 1 to 6% of the writes of those 5 s were late |

Both weaknesses of the product that this showed are fixed in [2408](../consensus/2408-a-slow-primary-caused-its-own-excuse.md).

## Run 2: the full load

The same question at the full load, with the watches and revocations, after the changes to bindings, sources, data keys and the start of watches. `steady` and `read_burst` are whole, and the later phases are shortened to 490 s.
