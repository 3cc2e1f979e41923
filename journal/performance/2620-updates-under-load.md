# A loaded local cluster took itself for a wide-area one

## Problem

From 16 hosts, independent requests saturated at 150,000 to 166,000 op/s, and the streams that they replace at 185,000 to 192,000 ([2403](2403-independent-requests-at-full-size.md)).

## Cause

The replicas were the limit. Each used 2.5 to 2.8 of its 3 cores, and the generator 3.8 of its 11. A replica's loops took a third of its time, and its embedded gateway 7 to 11%.
Between a quarter and a half of the loops' time went to repeated answers, and in a profile on a busy machine nearly all of those were updates (R5). A gateway accepted updates if its quorum's *average latency* exceeded 10 ms, and at saturation queueing alone does that.
With Zipf 0.99 and 14,000 writes a second, nearly every prepared block writes the busiest keys. So all seven members answered those reads again after each block, which lengthened the queues that had enabled it.

## Change

A gateway now compares the quorum's *shortest* recent latency. That grows by 1 ms per second without a lower sample, so it follows a longer route within 10 s. A lifetime minimum would not ([2408](../consensus/2408-a-slow-primary-caused-its-own-excuse.md)).

The case `mixed` of the saturation suite ran alternately at 9189f673 and 47afbb69 with `-tags exchange`, on an otherwise idle machine, after one discarded round. The second commit also has the changes of [2621](2621-a-row-at-full-size.md).
I have no clean figure for either part alone. In single profiles, the work after first answers fell from 8 and 14% of two replicas' time to 4%.

| | Before | After |
|---|---|---|
| 16 hosts, thousand op/s | 144, 160, 154 | 178, 173, 193 |
| Each replica, µs per operation | 18.3, 16.6, 17.5 | 15.0, 15.5, 14.2 |
| 2,000 hosts, thousand op/s | 65, 68, 76 | 84, 86, 90 |
| Each replica, µs per operation | 39.0, 37.9, 36.5 | 31.7, 31.3, 30.7 |

**That is about level with the streams, and misses T4 by far:** it needs 330,000 and 120,000. The streams were not in this comparison. In two single runs on other machines of the same kind, they had 174,000 and 198,000.

## What stands in the way

From 16 hosts, 330,000 op/s leave a replica 8.5 µs per operation. Checkpoints, execution, admission and consensus alone take about 30% of today's 15 µs, and the audit encoder 6%. The rest of the profile is flat.
From 2,000 hosts, the embedded gateway takes 19% of a replica and signatures 12%. The generator is nearly full too, with 9 of 11 cores, of which 22% verify receipts: a host with one write shares no signature with another.

## What failed

| Attempt | Result |
|---|---|
| A later round omits the reads on which the member already agrees with the floor's member | Later rounds are 3.6% of a replica, so it could gain 1 or 2%. With it, 5% of the puts after a gateway's kill were late in the simulated fleet. I did not find out whether that was its effect or another schedule's, and removed it |
| Ticks of 1 ms in all loops, whatever the traffic | 186,000 op/s in one run, which is within the range above |
| One loop instead of two | 158,000 in one run |
| The first run on a new virtual machine as a baseline | It was about a fifth slower. In the profiled first runs, a tenth of a replica's time went to the first faults of its heap's pages. Discard it |
