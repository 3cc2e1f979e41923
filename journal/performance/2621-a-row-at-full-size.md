# A row at the size of a fleet

## Problem

At full size a read cost about 16 µs in a replica's loops, and 4.6 µs in a benchmark with 100,000 keys ([2403](2403-independent-requests-at-full-size.md)). The aim was 5 µs. **A row now takes 9 to 10 µs instead of 13 to 14, which misses that.**

## Method

```sh
go test ./internal/core/responder -run '^$' -bench FleetRow -benchtime 600000x -keys 5000000 -state-directory DIRECTORY
```

It has the keys, namespaces, 10,000 channels and 200,000 sessions of `consortium`, on a disk. A turn has 20 rows of one get, every seventh with its result, and follows the clearing of 1 MiB, which stands for a core's other work.
A block of 20 puts follows every 500 rows. The figure is the loop's CPU time from a row's arrival to the link's message, without sockets or the audit encoder, which took about 1.5 µs more.
It has three prepared blocks and 0.06 updates per row, and a wide-area cluster has more of both. The machine had a load average of 130 to 290 and much steal, so the runs alternate and the noise is about 1 µs.

## Changes

| Build | µs per row |
|---|---|
| Before | 13.9, 13.9, 12.9, 12.9 |
| Channels found without a lock and prefetched in stages; a session found by its number; one filter for all prepared blocks; no audit record for an allowed update; no second view of the state unless something was revoked | 12.2, 10.0 |
| And a prefetch's loads apart from its hashes; one buffer for a loop's results | 10.1, 9.1, 9.4 |
| The same without any prefetch | 11.4, 9.8 |

The changes of one row were not measured apart. By the profiles, the prefetch of channels and sessions fell from 10 to 6% of a row, and then that of the state from 32 to 18%.

**The prefetch as it was probably did not pay, and now pays little.** It is an ordinary load, which stays in the processor's window until its line arrives. Each read hashed its key, namespace and principals between such loads, so the window held the misses of only one or two reads.
A lock between them has the same effect. `cpucache.Queue` collects the addresses of a stage, and loads them in a loop of its own. Both pairs of runs favor the prefetch, by 2.3 and 0.4 µs, so it stays.

What remains of a row: prefetching 25%, the source's record and value 16% (half of it `preadv2`), digest and authorization 15%, the statement 8%, and many parts below 5%.

## Not built

- **A stored digest** existed already, in the index and in a cache. Only the source reads a value, except for recently written keys and blobs.
- **An authorization per session and scope.** [2340](../request-path/2340-a-get-is-a-lookup.md) has the reason: each pair is read once in 100 s.
- **Huge pages** already cover the first 8 GiB of the heap.
- **One allocation for a scope's entry, record and principals** would save three of about fourteen distinct objects per row. Execution shares those, so it is a large change for an estimated 0.7 µs.

## The cost that does not depend on the load

On four emulated sites, with 14 gateways, 20,000 keys and no watches, a replica takes 1.15 cores at only 18,250 op/s. I guessed that the gateways' 500 batches a second cause that. They do not.

| Attempt | Result |
|---|---|
| A gateway sends a partial segment on a long link only every eighth of its round trip, which is every second tick | Three alternating runs of 15 s. Packets per operation fell from 8.4, 8.6, 8.1 to 7.6, 7.6, 7.7. A replica's µs per operation stayed: 64, 63, 61 and 63, 64, 65. The runs without it had 3.6 to 5.0 cores stolen, and the others 0.5 to 1.3. Dropped, since it adds a millisecond to each request |
| A replica's turns are 2 ms apart | In alternating periods of 5 s of one overloaded run at 30% of the fleet, the seven replicas took 9.1, 9.3, 9.5 cores instead of 9.3, 10.7, 9.4. Without the prefetch of that time they took 10.1, 9.7, 9.4. Dropped |

In that last run a replica took 1.3 cores: rows 36%, sending on links 11%, receiving 8%, workers 11%, the node's loop 6%, execution and checkpoints 6%, audit 4%, Go's scheduler 4%, the embedded gateway 3% and the collector 2%.

## Memory

That replica allocated 58 MB a second, so about 190 at full size. The collector's policy ([2342](2342-memory-of-a-large-replica.md)) then raises the headroom to several GiB, which explains 8.8 GiB resident with 2.1 live.
A headroom that meets the target of 4 GiB would cause a collection of about 2 CPU seconds every 10 s, and late requests already coincide with collections. So the policy is unchanged.

| Allocated bytes | Share | Now |
|---|---|---|
| Results of rows | 11% | The loop's buffer |
| Records and results of 6 to 20 KiB | Up to 5% | Scratch memory |
| Proofs of sessions | 13% | Unchanged |
| Execution and checkpoints | 11% | Unchanged |
| Rows above 512 bytes, which are mostly writes | 6% | Unchanged |
| The scrub of the WAL, which reads both copies of each segment every minute | 5% | Unchanged |

I have not repeated that profile, nor measured the resident size since. The cost of a write is unchanged: three quarters of its admission are signatures.
