# One backpressure rule

## Problem

Hosts refused requests at once, after guessing whether a caller was a closed loop. A refused loop retries and then looks like open-loop load, so refusals outlasted their cause. Three known issues came from that.

## Options

| Option | Outcome |
|---|---|
| First in, first out until the deadline | Not built. With timeouts of 10 s, every answer of a surge takes 10 s |
| Newest first | Not built. The oldest callers of a large loop starve |
| A bound that grows with each refusal | Not built. By calculation it must grow 16 times faster for a loop to recover than for a surge to end in 2 s |
| Defer late requests while arrivals exceed completions, and refuse them at a third of their timeout | Chosen. A deferred caller does not retry, so a loop's excess ends by itself |

The rule still compares rates, and a third of the timeout is an estimate of "cannot meet its deadline". A wrong comparison now reorders requests instead of refusing them.
Replies report their wait for a worker, and hosts scale their frames by it, which moves a backlog from the replicas into the hosts.

Delayed reads are charged to a second bucket of 10 s of the request rate. Retrying every refusal until the deadline would have made `ErrRateLimited` slow for callers that do exceed their quota.

## What each change gained

| Change | Before | After |
|---|---|---|
| Use the frame's whole delay during an overload, at most double its length, and keep the overload through a slow frame. Simulator, reads on time per second | 630 to 1,225 | 6,200 to 9,000 in 8 seeds |
| Key checks share the deferrals of gets (with the next row's change). 16 hosts, share of saturation within 500 ms | Reads 0.70, writes 2.07 | 1.11, 1.32 |
| Frames of at least 4. 250 hosts | Reads 0.09 | 0.45, 0.62 |
| Also use the whole delay while requests are deferred (not kept) | | 0.24, with a generator that lagged by 1 s |

The runs with processes had four replicas on one core of a busy machine, one run per figure. The old rule reached 1.00 and 1.42 with 16 hosts, and 1.15 and 1.00 with 250.
So many hosts are served worse than before. In the better run the cluster answered 1.6 times its saturation, but mostly late, and hosts moved 950 channels to other gateways. The cause was not found.

Neither rule had 99% on time 2 s after the surge. Reads and writes with 16 hosts: old 69 and 55%, new 99 and 12%. With 250 hosts: old 89 and 82%, new at best 65 and 1%.
A first set-up that shared 4 cores with the generator starved it, and both rules scored below 0.05.
