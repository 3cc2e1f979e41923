# Relayed reads, and holding 33,000 operations a second

## Problem

The first complete system could not hold `workloads/rivenmoor.json` on one 32-core virtual machine. The generator saturated its 11 cores,
and latency then grew to seconds. A third of its CPU went to `write` calls: a read cost five messages on five of 7,000 sockets, none of
which was in a CPU cache.

The machine was also much slower than the one where the targets were set. With all cores busy, one Ed25519 check took 40 to 70 µs instead of 25, and it varied
from minute to minute. The transport floor alone used 6.5 of the generator's 11 cores. Until the last four rows below, other builds and tests
ran beside each run. **Every figure here is a single run, so only large differences mean anything.** A dedicated benchmark machine was no
help: in six runs its CPUs waited 148 to 1,186 s for their host, and both designs collapsed.

## Options

| Design | Messages per read at the client | Cost |
|---|---|---|
| Direct: the client asks q replicas | q | None beyond that |
| Relay that holds the only connection | 1 | Bindings, sessions and epoch records would all have to travel end to end through it |
| **Relay with tickets (R8)** | 1 | A hop. The client keeps its n connections |

With tickets, the relay only carries messages that the client could have sent itself, under MAC keys from the connections that it already
has. So R3, K6 and the acceptance code are unchanged, and every unusual case (a refusal, a wait, a new binding) falls back to the direct path.
It gives up one benefit of relaying: a workload still needs a route to q replicas. Direct reads remain as `client.Options.HasDirectReads`.

## Attempts

The workload is `rivenmoor` with 100,000 keys for 16 s, 3 cores per replica, offered at 33,000 op/s. "Served" is the number of answered
requests divided by 16 s plus the generator's final lag, so it is approximate. The rows are cumulative.

| Change | Reads | Served, op/s | Errors | Note |
|---|---|---|---|---|
| None | Direct | About 32,000 | 0 | Read p50 257 ms. The machine was at its fastest: 40 µs per signature. Never repeated |
| Relay, batches every 400 µs; sessions and writes share a cache of chains | Relayed | 16,000 | 45% | Timeouts sent most reads both ways |
| A budget for hedges; `GOGC` 200 on replicas | Relayed | 11,000 | 57% | Heavy contention; says nothing |
| The generator holds requests back while its scheduler is behind | Relayed | 20,000 | 20% | Replicas dropped 45,000 relay messages |
| Batches wait for the previous answer; huge pages | Relayed | 25,000 | 0.6% | No message dropped. 27% of reads needed a second round |
| Narrow second round | Relayed | 28,500 | 0 | Idle machine |
| The same code | Direct | 22,500 | 11% | Idle machine |
| The relay aligns its own answer; without huge pages | Relayed | 27,200 | 0 | Idle machine |
| The same with huge pages | Relayed | 30,700 | 0 | Idle machine |

Two pairs isolate one change: relaying gained about 27%, and huge pages about 13%. On separate machines, letting batches wait for the
previous answer cut read p99 from 2.3 s to 0.29 s ([16-full-size-runs.md](../performance/0016-full-size-runs.md)). The other changes were not measured alone.
The last one, which spaces blocks by a quarter of the latency, was not measured at all.

With 2,000,000 keys the same machine served about 21,000 op/s, so **one machine does not hold the full workload**. Separate machines do.

## What limits it

- **Generator, 9.6 of 11 cores.** System calls 18%, allocation 13% (its heap reached 7 GB, all of it fresh pages), signatures 7%. The rest
  is flat, and largely cache misses over 1,000 hosts: a function that only follows three pointers took about 3 µs per call.
- **Replica, 2.6 of 3 cores.** With 2,000,000 keys, state reads are 30%, two thirds of that in Pebble. System calls are 15%, admission 9%,
  execution 6% and the consensus loop 5%.
- **Mismatches feed on load.** The hottest key is written about 200 times a second. The further apart five replicas answer, the more reads
  differ and need a second round, which is sent directly and adds load. At saturation that was 30% of reads.

## Wrong guesses

- That relaying would cut the generator's CPU to a third, as it does for the transport floor. Writes still go to every replica and cost five
  signature checks, and a relayed read still touches the state of five links.
- That fixed batch spacing was enough. A saturated replica kept receiving batches of two or three reads.
- That a relay timeout should fall back to direct reads for a while. Under overload every relay times out, and the load multiplies.
- That CPU priority would shield a run from other work, and that unpinned processes would do better. Neither was so.

## Not tried

A pointer-free in-memory index in place of Pebble lookups; relaying the second round and writes; batch signature verification; proposals
by digest; fewer syncs per write; refusing reads early under overload.
