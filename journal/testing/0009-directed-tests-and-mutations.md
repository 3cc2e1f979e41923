# Directed tests, mutations and a review of the core

## Problem

Random seeds found stalls, but they needed over a hundred seeds for some deliberate defects and never found one of them (R4). The
faults that other BFT systems have shipped mostly need one exact schedule. And the consensus core had no test of its own, nor a
reader other than its author. [docs/internals/verification.md](../../docs/internals/verification.md) lists the resulting tests.

## Choices

| Question | Chosen | Rejected, by argument |
|---|---|---|
| Where a scenario runs | On one `consensus.Core` with scripted peers if it is about one replica's rule, in the simulator if it needs a cluster | All in the simulator: 120 orders of five events cannot be forced there. The whole core suite takes about 0.5 s |
| How a mutant is built | `go test -overlay`, passed in `GOFLAGS` so that binaries built by a test get it too | A copy of the tree: loses the build cache. Switches in the product: check-weakening code must not be linked |
| How a mutation is stored | A text that must occur exactly once, and its replacement | Patch files, which break on any change nearby |
| What kills a mutant | A named test that passes without it, and fails with a stated rule | Any failure: a timeout or a compile error would count |

## Mutations

All eleven were killed, in 167 s at a load average near 90. Every detector is a directed test, so no result depends on a seed
range. With the K6 mutation the eclipsed replica executes the forged block, both in the simulator and on real processes.

The first test for the wiped replica did not show the violation. With recovery removed, the peers showed the replica one of its
forgotten votes, and it distrusted its key (C3): the second defence hid the loss of the first. The script now restarts the peers.

## Flaws found

The review found no safety flaw. Rows 1 to 5, 8 and 9 come from reading, and their tests were written after the fixes.

| # | Flaw | Outcome |
|---|---|---|
| 1 | Blocks alias their frame, but budgets count the block. A primary that pads each proposal to 3 MiB makes the committed log hold 3 MiB per entry that it counts as 1 KiB. Likewise for forwards and log responses | Padding is refused; a log response must start at the requested block |
| 2 | Full blocks and command blocks skipped V5's timers. One 200-byte command block every 190 ms could censor for 148 blocks, or 28 s, at n = 7 | The primary's idle time counts whatever the block holds |
| 3 | Forwarded commands had no rate limit, so one backup could drain the pipeline at every second block | Command blocks are 20 ms apart while writes wait |
| 4 | One small request yielded up to 512 responses, under a limit that counted only bytes | Each response costs at least 16 KiB |
| 5 | An equivocation proof under a retired key made a lagging replica suspect a correct primary for the whole view | The proof's effect ends with its epoch |
| 6 | Found by the overload script: a backup judged a block by when it prepared it, 290 ms after it had arrived, and suspected a correct primary | It uses the time of arrival |
| 7 | Found by the same script on seeds 1 to 24: 11 had a V4 suspicion. The primary proposed nothing while its backlog was full, which lasted until its window was empty, so proposals came in bursts a timeout apart | Without that condition, 1 of 24 |
| 8 | A small request keeps the frame of a forward whose large requests were dropped | Requests are copied |
| 9 | A peer shows a restarted replica its highest vote only once it has seen the replica's new status, so C3's second check can miss | Open; listed in the threat model |

## Tests that were wrong

The scripts were also run on 24 other seeds. Three assumed that a replica outside the quorum had already voted or sent a status, and
the bound on the size of a view change forgot that member index 0 is not encoded (5 bytes became 9; a digest takes 32). After those
corrections, all scripts but the overload and the two-hour outage were run on 60 seeds, and passed.

The lone-suspicion script first let its replica catch up by snapshot. Such a replica has no commit certificate, so it votes only
from the next commit on; if it is needed for that commit, one view change follows. That is O2 as designed, and the script now keeps
the log. The censorship script asserts rule V5 but no longer which of its two timers fires first.

## Fuzzing

Each of 38 targets ran for 3 to 10 s on two or three cores, and none failed. That shows that the targets work, and little more:
`FuzzRunningCluster` manages about 12 inputs a second. No long campaign has been run.
