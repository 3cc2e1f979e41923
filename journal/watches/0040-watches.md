# Watches

## Problem

40,000 watchers on 1,000 hosts must fit beside the normal load, with delivery p99 of at most 1 s, and a watcher may believe only
a verified read (R6). Watchers and writes rank keys alike, so every host watches the hottest keys, which change in most blocks.

## Options

Only the chosen design was built. The others were rejected by estimate.

| Question | Option | Verdict |
|---|---|---|
| What is read | One read per watcher and change | By estimate 800,000 reads a second at the full rate |
| | One paced read per watcher | About 30,000 reads a second, as many as the normal load |
| | One paced read per host and key, under any one session | A session would be served on another's access |
| | One paced read per host, with an entry and an authorization per session | **Chosen**: about 2,400 reads a second |
| At which block | The latest, with R5 on a mismatch | A hot key almost always mismatches, and the client does not learn how far the page reaches |
| | The state as of the hinted block | Replicas keep 2 s of history, and access would be checked in the past |
| | The latest state, with changes through the hinted block | **Chosen**: one round, and the cursor is known |
| Where a watch starts | The (f+1)-th highest executed sequence number of any read | It can precede a saved write, or follow what a later read returns, which is a gap |
| | A read whose result is the sequence number | **Chosen**: R3 and R5 make it linearizable |

An idle watcher would scan every change of its namespace. So a key's record names its last two changes: no change costs one
lookup, one change costs two, and only a key that changed twice is scanned.

## Measurements

`workloads/watchers.json` at `--rate-scale 0.2`, cut to 200,000 keys, 15 s and no fault: 40,000 watchers, 6,600 requests a second and
3.15 million deliveries. Seven replicas and the generator shared a 32-core AMD EPYC with other work, at a load average of 22 to 108.
Delivery counts from the sending of the write. No run had a violation or an error. The full rate was not run.

| Version | Delivery p50 / p99 (ms) | Read p99 (ms) | Write p99 (ms) | Cores of the busiest replica |
|---|---|---|---|---|
| No watchers | | 6 | 28 | 1.82 |
| First | 478 / 1,038 | 308 | 465 | 2.89 |
| Decode only the change records that contain the name | 432 / 894 | 177 | 305 | 2.64 |
| Random time of the first periodic read (two runs) | 460 / 899, 440 / 861 | 190, 154 | 296, 271 | 2.86, 2.71 |
| Random intervals per host and connection (two runs) | 336 / 613, 341 / 625 | 62, 108 | 177, 183 | 2.81, 2.86 |

The last four runs alternated. The machine's load varied too much to credit the second row to its change, although a profile
shows watch reads falling from 0.90 to 0.78 cores.

The wrong guess was that the periodic read caused the latency of other requests. The cause was the pacing: a hot key starts every
host's interval at the same instant, so 1,000 hosts read together every 400 ms. Intervals drawn from 360 to 480 ms, and from 210
to 280 ms for hints, drift apart within a few rounds, at the same CPU cost.

Watchers still cost a replica about one core, and raise the read p99 on this saturated machine tenfold or more. In the first
version's profile, half a core went to scanning the change log, of which a third was opening iterators on the store for blocks that
are still in memory, and 0.2 cores went to hints.

## Checking them

The watchers of hot keys receive too many changes to record. The history holds each change once per key, and a count and a digest
per delivery. The checker matches the changes with the writes, and each watcher's digests with consecutive changes.
