# A slow source, and a gateway's cache misses

## The late seconds of one company

[2411](../performance/2411-faults-at-a-load-that-is-carried.md) guessed that a company loses a second's reads when its gateways' source is briefly slow. **That run's own samples speak against it.** For seconds 95 to 240:

| Company | Reads late | Its gateway's waits for a decision above 128 ms | Steal on the machines of its replica; gateway; hosts, cores |
|---|---|---|---|
| Second | 3.4% | 0.02% | 0.1; 0.1; 3.6 of 8 |
| Fifth | 1.4% | 0.02% | 0.1; 0.1; 3.5 of 8 |

A gateway's wait includes its source, and a read may take 150 ms. So the time was lost elsewhere, most likely on the hosts' machines. The steal there was steady, so it does not correlate with single seconds at the samples' 5 s.

I then paused each replica for 250 ms in the simulator's four sites. No read was late, but one site came close:

| The paused source's site | Slowest read of its company, ms | After the change |
|---|---|---|
| Two replicas | 53 to 66 | The rule does not apply |
| One replica | 145 | 107 |

There the gateway waited 78 ms for a quorum and 10 more for the source, and only then asked a member 43 ms away. It now asks that member as soon as it has answered, if the source is overdue.
Asking before its first answer would gain 8 ms more, but a later round could then overtake a held first one. With a near second member, an early round would gain 13 ms and repeat every result that the source reads from its disk slowly.

## A gateway's cache misses

At full size, the largest company's gateways spent about 84 µs per request. The first accesses to a request, its members and its tally were 13% of that, because an answer comes a round trip after the request was last used.

| Change | Benchmark | Before | After | |
|---|---|---|---|---|
| Prefetch the requests of 32 answers of a message together | `BenchmarkFleetRead`, µs | 14.2, 15.8, 17.0 | 11.3, 10.7, 9.9 | Kept |
| Prefetch the five objects of 16 ready connections together | `BenchmarkFanOut/hosts=1430/double-tick`, gateway µs | 44.8, 42.5, 44.7, 43.7 | 42.4, 42.8, 45.2, 41.4 | Dropped: within the noise |

The runs alternated, on a busy machine. The first benchmark has only the assembler, which is about 45% of a gateway. Its gain at full size is not measured.

## Where a replica's and a host's time goes

Four backups in `steady` at 73,000 op/s took 3.7 cores each, where the target is 1.5:

| Part | % |
|---|---|
| Evaluating rows and building answers, of which 2 are reads of values from the page cache, and 2 digests and tags of statements and requests | 30 |
| Prefetching for them | 9 |
| Links: sending, receiving and the rest of the loops | 17 |
| Workers: writes' signatures, and sessions' proofs | 13 |
| Execution and checkpoints; consensus | 8; 6 |
| Audit log; scheduler; garbage collection | 3; 4; 1 |

Besides system calls, which are 14% in all, no function has more than about 3%. The loops alone take 2.1 cores, or 16 µs per row, and the profile's top entries are first accesses to memory.
I found no change worth more than 2%. A large gain needs fewer rows, or fewer objects per row: a channel, a session, a reader, a scope, its principals and a digest are each a miss.

A generator of a fleet of 280 hosts on four shared cores took 364 µs per operation. Go's scheduler and the kernel's switches were 25% of it, sockets with TLS 16%, receipts' signatures 9%, and a read's tags 2%. Nothing in the client's read path is large by itself.
