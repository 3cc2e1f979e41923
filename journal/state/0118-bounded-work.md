# Bounding the work of one request

## Problem

A transaction could use a million units of work, about a second, besides a free share that grew with its size. A recursive purge of 512 keys with 1,000 versions needed more, so it
failed after 1.9 s, during which another company's put waited 1.8 s. `BenchmarkCostliestRequests` then showed more of the kind.

## Results

The longest block or query in ms, on the disk store. The machine had a load average of 45 to 65. "Before" is one run of the same build under the original rules, and "after" three.

| Scenario | Before | After | Change |
|---|---|---|---|
| Purge of 512,000 versions | 552, and fails | 10, 10, 13 | Later blocks remove the versions |
| 512 grants, up to 1,024 | 353 | 4, 4, 6 | Consecutive changes share one copy of the record |
| 512 grants between other operations | 339 | 11, 13, 17 | Stopped by the limit |
| Revocations, each of which empties the cache of a large namespace | 181 | 16, 21, 29 | Decoding counts toward the limit |
| 1,024 puts to keys with 32 KiB of metadata | 66 | 7, 10, 22 | Stopped by the limit |
| 4,096 expiries of such keys | 157 | 5, 7, 10 | Timers count work, not only records |
| A million empty wraps | 117 | 3, 3, 3 | The decoded size is computed first |
| List over 200,000 removed tombstones | 81 | 0.5, 0.9, 1.3 | Their removal brings a checkpoint forward |
| 900 puts of 2 KiB; 4,096 deleted versions | 12; 13 | 10 to 12; 7 to 12 | None. The limit is now 30,000 units in all |
| List of 1,000 child prefixes; changes that nearly match | 9; 18 | 4 to 15; 6 to 11 | Both columns have the new 1 MiB per page, down from 8 |

On seven replicas the purge now returns in 46 ms, and the other company's slowest put during the next 12 s took 64 ms (46 ms before it).

## Decisions

- **Discarded versions stay in place.** A purge or a prune beyond 1,024 versions per transaction writes one record per run of numbers. No read reaches them, and numbers are never
  reused, so no put collides. They count toward the quota until they are gone, which bounds the backlog. Splitting the purge in the CLI would have left the prune, and every other client.
- **Their removal is paced by log time**, at a quarter of it. A fixed amount per block would take 10 ms from each of the blocks that come every 3 ms under load.
- **They have their own table.** As timers they would have delayed the expiries and removals behind them.
- **A cache miss cannot be charged to the rate**, because it differs between replicas, and charging every use would limit a namespace of 1,024 grants to 300 puts a second.
  The first use in a transaction counts toward the transaction's limit alone.

## Wrong guesses

- That 50,000 units would be 20 ms. Grants were undercounted by half, and took 77 to 82 ms.
- That a list's budget bounds its time. The scan passes over deletions in memory without showing them, and a page cannot end by them, because they differ between replicas.
- That the CLI would need to halve a page that exceeds the limit. The costliest page of purges fits.

## What remains

A company's burst is one second of its rate, so its small requests can still fill one block with about 250 ms. The limit is checked between operations, and one that names 4,096 versions
can exceed it by half. The removal of a company, and the first block of the new rules, each scan all namespaces once. The first read of old changes after a restart indexes the change log.
