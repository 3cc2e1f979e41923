# The simulator's scripts on independent requests

## Problem

Most scripts and all regression seeds used streams, which are to be deleted ([2600](2600-the-change-of-the-default.md)). Half had never run on the other path, and none could compile without the packages of streams.

## Design

`DefaultOptions` follows the build tag. Every file that only streams need has the constraint `!exchange`, in the product too, and a `streams_off.go` in five packages lets the unreachable branches compile.
So the tagged build is the tree that remains. Shared scripts reach a path through helpers that `streams_helpers_test.go` and `exchange_helpers_test.go` both define.

Running every script on both paths in one build was rejected: it doubles 25 CPU minutes, and shows nothing about imports. Without the tag, 14 seeds had the same trace hashes before and after the split.

## Bugs

All 425 tests ran once with the tag, each in a process of its own. Three of them reached a limit of 150 s on the loaded machine.

| Symptom | Cause | Outcome |
|---|---|---|
| A new host's first get took 520 ms beside a silent member, and its first put 738 ms | The request names the first q channels, and its timeout has 400 ms for proofs | It is sent again without that allowance, once a further member has accepted a proof |
| A result of 200 KB never crossed a host's link of 32 KiB/s, and took 10 copies at 64 KiB/s. The guide promises 8 KiB/s | Arriving bytes extended a batch only at 128 KiB/s, and its repetition discarded the answer | A batch stays open at 4 KiB/s. At 8 KiB/s the get takes 51 s and two copies |
| A put of 100 KB missed a limit of 15 s at 8 KiB/s through a host's only gateway | The same, for an upload | The batch stays open while the connection's queue changes |
| Seed 10,000,001,379, after those fixes had changed its schedule: no receipt in 28 s | Beside a gateway that ends every request, periodic probes were always the newest batch, and took the budget. Each expired before its copy had failed, so a silent standby stayed | A probe awaits its race, and is repeated only for free. The script takes 1.4 s instead of 5.3 s |
| Three of seven replicas with a damaged checkpoint halted the cluster. **Streams have this bug too** | They first asked each other for it. Suspended execution counts as disk latency, which raised a part's timeout to 80 s, and so that of the transfer to 320 s. On streams the transfer had stalled just before that | Such a transfer has the timeout of a repair, until one has stalled |
| A changing key is unreadable beside a needed member whose answers take 2.2 s | Nothing renews the floors, as [1724](1724-renewed-floors.md) does | Known issue 165. The gateway does not know the others' current block |
| 19 of 20 hosts dial if all gateways are late for a second | Every copy fails at the same time | A fixed 550 ms for the first copy covers only the tested delay ([2821](2821-standbys-and-slow-links.md)). Known issue 172 |
| A host needs 2.04 s to pass its silent company, and a new one 2.4 s. Streams need under 2 s, and a new host's call under 1 s | It tries one standby per second | Known issue 167 |

The first model of a host's link moved a connection's upload to the back whenever it sent a probe. That made puts at 8 and 16 KiB/s fail with a standby too, which was the model's fault.

## Tests that had passed by their schedule

| Test | Why it failed with the tag | Change |
|---|---|---|
| `TestPairThatPrecedesRevocationOfInterimKeysIsNotInstalled` | The replica's earlier command was still in its queue, and overtook the new one. That also happens on streams, in 3 of 6 other seeds. The protocol allows it, and then replaces the pair at once | The earlier command stayed lost. [2990](../testing/2990-assertions-that-had-been-loosened.md) restores the case |
| `TestLostAndOldDisksRecoverBySnapshot` | It counted the notices one sync before the last | It waits for 20 ms |
| `TestV1SkippedViewsDoNotIncreaseTimeout` | The paused members had been silent for 102 ms of a timeout of 100 ms, so some replicas entered their view | They pause 20 ms earlier |
| `TestO10MissingBodiesStopNoDeadline` | A new host's first write reaches only q members, so the primary sent the others every body | The host reads first |
| `TestLoneSuspicionChangesNoViewAndStopsNoVote` | The random workload wrote nothing in time | It starts a put |
| `TestViewChangeFetchesFullWindowOnSlowNetwork` | The writes of its 70 new hosts made too few blocks in one view | With the tag, they connect first, and write 12 ms apart |
| `TestPausesOfHostAndReplicasCauseFewFailovers` | Its limit of dials counted f+1 embedded gateways, and this host rotates through all. It made 6 or 7 dials, and on streams 6 in 2 of 4 other seeds | With the tag, the limit became 9 instead of 5. It is now 5 again, as known issue 172 |
| `TestThreeMembersDownAndBack` | Its assertion of no moves was skipped with the tag, although it holds | Restored |
| `TestHostWithoutSeparateGatewaysSurvivesItsReplica` | The host also dials a standby | It requires exactly two dials with the tag |
| `TestO9LateResponseEndsFurtherFetches` | One latency of 117 ms let a third request precede the first byte. A shorter delay of the requests was a wrong guess | The successor forbids any request once bytes have arrived |
| `TestO9LateResponseAtMinimumRateReplacesNoPrimary` | With a third copy on the link, the put did not end in 2 minutes | Known issue 74 says so |
| `TestR7HostThatReachesOnlyFaultCountMembersKeepsItsList` | The simulator let a blocked member's own notices pass | It drops them |

`TestRebuildingReplicaOfRestoredClusterAcceptsCorrectPeers` no longer failed.

Two tests fail with the tag since later changes of the schedule, and are unchanged:

- `TestC8DelayedStatusesDoNotStallCatchUpOverLargeBlocks` takes 10.3 s against a limit of 9 s. Of six other seeds, two exceed it with the tag, and three on streams.
- `TestO9FetchOnSharedLinkReplacesNoPrimary` meets known issue 74. A second request precedes the first byte, and two copies outlast the allowance of 10 s. The backup then asks every member in turn, and the put does not end in 2 minutes. Six other seeds pass on both paths.

## Mutants

The 81 guards and all mutations that a script detects ran with the tag, in the short form. Fifteen mutations concern only streams, and are in `streams_mutations_test.go`. Two others survived:

- `o7_same_source_in_each_view`: the replica asked later, so the script pushed an empty block beyond the locked tip.
- `epoch_of_earlier_member_list`: **no host had ever accepted a simulated liar's false binding.** Its version, 60,000, looked like a replay modulo 2^16. The random seeds had the same gap.

The regression seeds have no mutants. A seed has another schedule on another path, so with the tag they are only further random runs.
