# 40,000 watchers beside the full load

## Problem

At 33,000 op/s, 40,000 watchers overloaded the cluster ([16-full-size-runs.md](../performance/0016-full-size-runs.md)). Watchers and writes rank keys
alike, so 3,000 writes a second become 760,000 deliveries with 2,000,000 keys, and 1,200,000 with 100,000 keys.

The first guess was that the messages dominated: a host received 28 hints and exchanged 24 read messages a second. The profile said
otherwise. Of a replica's 2.7 cores, watch reads took 1.37, and 0.74 of that went to scanning and decoding the same change records
for each of 1,000 hosts. Hints took 0.16. Each delivered change cost three allocations on each of five replicas, and three in the client.

## Attempts

One 32-core machine, seven replicas of 3 cores, 100,000 keys, 10,000 sessions on 1,000 hosts, 40,000 watchers, 10 to 15 s, one run each.
Cores are from CPU profiles. The rest of the system became faster between the runs, so only the watch columns belong to these changes.

| Commit | Op/s (writes) | Replica cores: watch reads, hints | Delivery p50 / p99 (ms) |
|---|---|---|---|
| Before | 4,000 (3,000) | 1.37, 0.16 | 935 / 1,816 |
| "Serve watch reads from a cache of decoded changes" | 4,000 (3,000) | 0.45, 0.22 | 397 / 864 |
| "Make a further change free until its hint is sent", "Keep a page of changes as varints" | 33,000 (3,000) | 0.25, 0.14 | 321 / 601 |
| "Spend more of the delivery budget on pacing" | 33,000 (3,000) | 0.28, 0.11 | 412 / 788 |

- **The cache** holds the decoded tail of each watched namespace's change log. Reads fill it, so a cluster without watchers pays
  nothing. Replicas must return the same page whether or not they have it, and a scan may end a page early when its budget is used up.
  So a window is smaller than any range that could use up that budget.
- **Hints** cost one list move per hint that is sent. Before, all 2,500 subscriptions of the hottest key were visited every 20 ms. In the
  generator, handling hints fell from 0.44 to 0.21 cores. The varints were not measured alone: in the second row, growing the pages'
  slices and faulting their memory in was a quarter of a watch read.
- **Longer intervals** send a fifth fewer messages. The gain in watch reads was below the noise, since each then carries more changes.
- **`AppendNext`** removed the last allocation per change in the client, which took 0.6 of the generator's cores in the last row.
- **A smaller burst** ("Halve the burst of hints and watch reads"). When a hot key starts to change, all 1,000 hosts spend their bursts
  together. With a burst of 4, read p99 in the first three seconds was 380, 407 and 188 ms; with 2, it was 106, 106 and 15 ms (one run
  each). Delivery p99 was 773 and 759 ms. A burst of 1 was not tried: a new watch's first hint would use it, and delay the first change.

## Result

At that last commit and 33,000 op/s, 40,000 watchers received 18.2 million changes in 15 s, with p50 403 ms, p99 759 ms and p99.9 837 ms,
no error and no violation. Watches cost a replica about 0.4 of its 2.6 cores, and the generator about 1.4. Other requests had p99 75 ms
(reads) and 93 ms (writes) over the whole run; after the first two seconds, each second's read p99 was 5 to 46 ms. These runs had
100,000 keys, which gives more deliveries than 2,000,000 do, but a smaller state and no key rotation.

## Rejected by estimate

| Option | Why not |
|---|---|
| Replicas push authenticated pages | It replaces R6's read with a new rule, and replicas must agree on where each page ends |
| The client requests hints just before it reads | One interval of 750 ms instead of two, but seven more messages: 32 instead of 42 a second |
| Hints aligned by the clock | The fewest messages, 24 a second, but skewed clocks double the delay |
| Each change links to the key's previous one | One lookup per change: about 0.8 cores |
| Subscribe at 2f+1 members only | 29% of the hints, or 0.03 cores, for a choice of members that must follow the member list |
