# 74. The cost of evaluating a read

## Problem

At 300,000 op/s each replica evaluates about 200,000 reads a second. A get took 13.6 µs and 13 allocations, of which 7.8 µs were outside the store,
and 18.2 µs once the reader's company had revoked anybody. Four of the five replicas that answer send only a digest.

## Each change by itself

The benchmark and its noise are as in [73](0073-overlay-and-checkpoints.md). Times include the result's digest.

| Commit | Get, µs: all / outside the store | After a revocation | Data key status | Allocations per get |
|---|---|---|---|---|
| Start, on Pebble | 13.6 / 7.8 | 18.2 | 1.7 | 13 |
| Keep uncheckpointed writes in an arena with a hash index | 12.7 / 7.0 | 17.3 | 2.0 | 13 |
| (The store of [70](0070-state-store.md)) | 8.2 / 6.5 | 12.2 | 1.9 | 12 |
| Pace checkpoints... (removes the read cache) | 8.1 / 5.5 | 11.7 | 1.7 | 13 |
| Answer a get without allocating | 5.0 / 2.9 | 5.5 | 0.9 | 0 |
| Before and after "Cache the result digests of gets", run at the same time | 5.0 / 2.7, then 3.9 / 2.5 | 6.0, then 4.5 | 0.6 | 0 |

The benchmark has no writes between its reads, so the digest cache was also measured in a cluster: 80,000 op/s at 10:1, Zipf 0.99 over 200,000 keys of 512 bytes,
one run each.

| | Evaluation, of a replica's CPU | Per read | Replica CPU per operation | Read p50 / p99 |
|---|---|---|---|---|
| Without | 15.9% | 6.8 µs | 29.8 µs | 2.6 / 22 ms |
| With | 8.8% | 3.5 µs | 28.7 µs | 2.0 / 14 ms |

## Sparing the digest-only replicas the value

| Option | Saves | Costs |
|---|---|---|
| A digest of the value in the key's record (not built) | The hash, 0.8 µs | Another definition of the result digest, and a hash per put |
| The same with the key's record in the store's index (not built) | Also the `pread` | A second record per key, and about 400 MB at 2M keys |
| A cache of values in the store ("Cache values by their reference", since removed) | The `pread` | It lost on uniform keys |
| **A cache of result digests** | The lookup, the `pread`, decoding, encoding and the hash | 24 MiB; a cache miss per put, and per get that it does not hold |

**Safety.** A hit returns the digest and last change that evaluation would:

1. The result of a successful get of the current version depends only on the key's record and blob, unless the version has an expiry time. Those are not cached.
2. Revocation and grants are checked for each read, in the state that is read. Any verdict but OK takes the ordinary path.
3. Every change of the record or blob goes through `saveKey`, which clears the key's slot and stores the block's sequence number in it, before the block is
   published. A slot refuses an entry from a state below that number, and a new cache refuses states from before its creation.
4. So an entry holds from the key's last change through the latest state, and a read of an earlier state (R5) misses. A restore starts a new cache.

Every read in the package's tests, the model test included, compares the digest-only answer with the full one, twice. Removing the expiry condition, the
invalidation, or either comparison of sequence numbers in a slot each made a test fail.

## Not done

The aim of 1 µs beside the store lookup is met only by the data key status. What remains of a get is cache misses on the reader's identity and the
namespace (about 1 µs in a replica), and for a replica that sends the value, the hash. Uniform reads of 2M keys, where the cache can only cost, were not measured.
