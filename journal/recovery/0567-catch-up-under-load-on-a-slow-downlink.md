# A replica on a slow downlink fell behind without end

**Found by** a model tester (`core4-1`). Writes took 13 of a replica's 24 Mbit/s. After an outage of 15 s its lag grew from 900 to 3,900 blocks in two minutes, and when two others then crashed, a put took 61 s.

**Cause.** It received each write up to three times. The primary sent it every proposal, which it discarded as too far ahead. It fetched the same blocks from the log. And after 2 s of lag it also fetched a snapshot, several times larger than the missing log.
The rule of 2 s is meant for a replica whose execution is the limit. The earlier tests of slow links ([550](0550-transfer-that-outlasts-the-log.md)) had writes of under a fifth of the link.

**Fix.** A primary sends no proposal to a member that fetches the log from beyond the 256 blocks that it would hold. After 2 s of lag it still fetches a manifest. But if execution has waited for a log response whose bytes had been arriving for 42 ms plus two round trips, the link is the limit,
and it continues only if the missing chunks are smaller than the log that they would skip. That log is estimated from the latest response. A liar can bias the choice only between two ways that both end.

In the simulator, with writes of 4 Mbit/s and an outage of 15 s, the lag in blocks a minute after the start (900 at first):

| Downlink, Mbit/s | Before | No proposals | And no snapshot |
|---|---|---|---|
| 7 | 711, after 1,799 and two snapshots | 1,871 | 349 |
| 8 | 2,549 | 711 | 311 |
| 10 | 2,549 | 511 | 45 |
| 15 | 335 | 0 after 30 s | 0 after 12 s |
| 30 | 0 after 9 s | 0 after 6 s | 0 after 6 s |

The table is from a first version, which started no snapshot at all while a response took over 250 ms. The same tester then showed the needless snapshot without any load (`core4-2`): beside two stopped members, a put took 50 s where the missed log needed 10.
That version reduced it to 11.3 s at 50 Mbit/s. But at 100 Mbit/s no response takes 250 ms, and the put took 17.7 s where the log needed 6.7. With 42 ms it takes 8.6 s. Each figure is from one run.

**A regression of those versions** (`fixes22-1`, by a second tester). I had accepted as a cost that the log may be larger than the snapshot. With 68 MiB of overwrites and 8 Mbit/s, a put took 74.6 s instead of 11.2. With the comparison it takes 11.0.

**Another** (`fixes22-2`). The wait included the round trip, so a replica 220 ms away took its mostly idle link for the limit. The log moves 2 MiB per two round trips, less than that load, and only snapshots had ever closed its lag.
The threshold now includes the least round trip, and the script passes.

**Open** (`fixes24-2`, by a third tester). After one declined manifest, the comparison keeps that checkpoint for the rest of the lag. After a burst of overwrites at 8 Mbit/s a put waited 81 s, where a later snapshot needs 20; it took 75 s before these changes.
Comparing each later checkpoint passed the new test, but under steady writes at 7 Mbit/s the replica then fetched one small snapshot after another, and lagged by 706 blocks instead of under 500. It was discarded. `TestLaterCheckpointIsComparedWithLogAgain` is expected to fail.

**Open** (`fixes24-1`). With the round trips in the threshold, a link of 100 Mbit/s and 80 ms does not count as the limit, so the needless snapshot remains there: a put takes 23 s instead of 11.
Whether the log reduces the lag would separate that from `fixes22-2`. It was not built, because each of the three earlier versions of this rule had needed a tester to show its gap. `TestDistantReplicaFetchesNoSnapshotBesideSmallerLog` is expected to fail.

**Cost.** Large blocks before many small ones inflate the estimate, so a needless snapshot of up to 96 MiB is still possible.

**Open.** Within 256 blocks the proposals arrive beside the log again, so below twice the writes the lag stays near that bound. The tester's script still shows that: 205 to 304 blocks, and a put of 2.6 s. Omitting them down to a smaller lag would close it, but on a wide-area network a replica that follows the log
is about 100 blocks behind by my estimate, and might never vote again. That was not built. `TestReplicaCatchesUpIfDownlinkIsBelowTwiceTheWrites` is expected to fail, and checks that the lag stays bounded.

**Test.** `TestO9LogIsFetchedWithoutProposalsOrSnapshotOnSlowDownlink` fails without either rule, and `TestC2LimitedLinkFetchesSmallerOfLogAndSnapshot` with 250 ms or without the comparison. `TestC2DistantReplicaFetchesSnapshotThatIsLargerThanLog` fails without the round trips.
