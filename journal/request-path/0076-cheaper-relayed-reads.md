# Cheaper relayed reads, and the second round

## Problem

At 33,000 op/s a get cost the generator about 95 µs in `Session.Get` and 60 µs in the receiver, and up to 30% of reads needed a second
round that was sent directly ([23](0023-relayed-reads.md)). The profile of commit 21ebd8d showed four causes on the read path:

- A relayed read was pending on five links. It took five mutexes and ten map operations on cold memory, twice: 12% of the generator.
- Each of its 16 MACs built an HMAC object: 5% of the generator, with their allocation.
- Relay messages shared the connections of the consensus protocol, passed through a worker goroutine, and waited on Go timers.
- The client chose the members. Each of 1,000 hosts had to discover a bad member by its own timeouts, and a member that ignored only
  relayed reads was never blamed.

All figures are from one 32-core virtual machine on which other work ran, with 100,000 keys and 3 cores per replica. Other changes landed
between runs, so a before-and-after pair shows the direction and not the exact gain.

## The design

| Change | Effect by itself |
|---|---|
| HMAC-SHA-256 on the stack | 1,182 ns and 7 allocations, to 363 ns and none (`BenchmarkRelayMAC`, busy machine) |
| One immutable array of keys and bindings per host, one ticket number per read, one reply frame | A read touches one link. Tickets and their answers take 2.9 + 3.9 of the generator's 115 CPU seconds, 6% where they took 12% of a larger total |
| The relay has tickets for all members, and chooses, hedges and blames | See [78](0078-read-faults-and-overload.md) |
| Relay connections of their own, fixed-width frames, no worker, no timer | Not measured alone |
| The relay asks lagging members again | See below |
| Reused messages in the replica; one allocation each for a query, an answer and a result; decryption in place | Not measured alone. These allocations were 4% of a saturated generator |
| A short wait ignores the context's channel | Not measured alone. Locks in `select` were 3.6% of a saturated generator |

The first five are the commit "Let the relay choose, hedge and align the members of a read". Around it, on 1,000 hosts for 8 s:

| | Read p50 / p99 | Generator | Per get in `Session.Get` | Reads that asked more members |
|---|---|---|---|---|
| Before (with the old state store) | 29 / 313 ms | 7.4 cores | 95 µs at full size | Up to 30% |
| After | 1.9 / 40 ms | 6.0 cores | 57 µs, half of it the `write` call | 0.9%, and 0.3% in later runs |

Other MACs were not built. GMAC and Poly1305 are faster when warm, but fail completely if a nonce repeats, and GMAC's 700 bytes of state per
connection would never be in the cache. HMAC needs 32 bytes. One MAC for a batch of a host's reads would save at most the 5% that MACs take
at 16 hosts, and nothing at 1,000.

## The second round

A write that executes between the first and the last answer makes them differ. No rule can avoid the wait for q members to execute it:

| Option | Why not |
|---|---|
| All members answer as of the relay's sequence number | The one correct member that had executed a saved write may be ahead of the relay |
| Accept f+1 matching answers at the highest reported sequence number | A later read could miss a value that only one correct member had executed |
| Wait for the newest proposed write to the key | Reads would stall with the primary |
| The client sends the second round through the relay | It saves no hop |

So the relay asks the lagging members again, as of the newest change. A member must not answer as of a state before the one that it had
when the read arrived. It keeps no record of that: the relay presents the member's own first answer, whose MAC covers the executed sequence
number. The client sees an ordinary answer, so R3 and its code are unchanged.

## Direct against relayed reads

One run for each host count, which switched between the two while the load continued. Keys are Zipf 0.99, and the generator has 9 cores.

| Hosts, offered rate | Design | Read p50 / p99 | Generator | Replica |
|---|---|---|---|---|
| 1,000 at 33,000 op/s | Relayed | 1.0-1.5 / 3.7-6.7 ms | 5.9-6.0 cores | 2.2-2.3 cores |
| | Direct | 60-215 / 115-294 ms, and growing | Saturated | 2.2-2.3 cores |
| 16 at 70,000 op/s | Relayed | Serves 65,000 to 98,000 gets/s, and drains the backlog | 6.9-8.4 cores | 2.5-2.8 cores |
| | Direct | Serves 40,000 gets/s | Saturated | 2.2-2.4 cores |

The guess that direct reads would win with 16 busy hosts was wrong. A host has too few reads in progress to fill five sockets, while a relay
batches the reads of all hosts. So the client relays on every local network. `Options.HasDirectReads` keeps the other design.

Direct reads win on a wide-area network, where the client now asks all members itself ([78](0078-read-faults-and-overload.md)).

## A bug that the race detector found

Held reads copied their request with `CloneVT`, which shares strings. With a reused frame buffer, a held read was evaluated for the key
of a later one. It never reached the main branch, and `TestR8SecondUseOfTicketIsOnlyForLaterSequence` now covers it.
