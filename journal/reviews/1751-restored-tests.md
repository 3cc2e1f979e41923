# Tests that had been loosened or deleted

A model reviewer listed the tests whose conditions were weakened up to v0.4.0. Each earlier condition was run again. Simulator figures are for seed 0 unless stated.

## Restored, and passing

| Test | Earlier condition | Result |
|---|---|---|
| `TestSurgeOfManyHostsKeepsGoodput` | 90% of saturation; 99% on time afterwards | 1,339 to 1,583 reads against 1,309, and at least 798 of 800, in 7 seeds |
| `TestPausesOfHostAndReplicasCauseFewFailovers` | 5 dials | 5 in each of 8 seeds |
| `TestHostAddsLittleToAnOverloadOfAllGateways` | Deleted | Back unchanged: 238 probes against 500 |
| `TestV5RecentWritesDoNotHideAnIgnoredRequest` | Deleted | Back unchanged |
| Case "forged snapshot" | Liars 0 and 1 | Back as a second case, since the primary is asked last |
| `TestL2LoopIsNotRefusedBesideFloodThatFillsFrames` | A quarter of 2 s of flood is refused | The same, in a flood that lasts 2 s longer, because a refusal takes that long |
| `TestL2LoopIsNotRefusedBesideSessionThatIs` | Deleted | Back, with a flood that exceeds the capacity |

## Failing: now known issues

All three are limits of speed, and were not tuned. The loosened tests stay as bounds.

| Strict test | Earlier condition | Result |
|---|---|---|
| `TestEquallySlowGatewaysMoveEachChannelAtMostTwice` | 14 attachments | 12, 8, 12, 15, 4, 19, 15 and 2 in seeds 0 to 7. Restoring the limit for seed 0 would have passed by chance |
| `TestRareChangeIsHintedToAllHostsInOneRound` | One round, after a set-up of 1 s | 400 of 10,000 hosts. After that set-up, the stated hint interval is also 150 ms instead of 40 |
| `TestFullThroughputIsKeptAtFourTimesTheCapacity` | Full capacity | Between seven eighths and that. The oldest waiter's turn goes to a caller that is about to time out |

## Replaced

| Test | Why the earlier condition is wrong | Now |
|---|---|---|
| `TestKeysThatAreNeverSubmittedDoNotPileUp` | It sampled one instant. A retry holds 6 keys for 1 to 3 ms every 2 s, and the sample fell there | At every event: at most 6, and over 4 for under 20 ms |
| `TestO10GatewayThatWithholdsBodiesDelaysFewWrites` | At a write per 1 ms, a proposal has 1,525 bytes against 1,500, because there are fewer blocks. The size stood for the absence of bodies | Both rates, and no body in a block of several requests. The size limit at 1 ms is 3,000, which is weaker |
| `TestKeysRotateUnderLoadWithoutErrorOrReconnect` | A starved machine causes a dial without any rotation | Unchanged. `TestRotationsUnderLoadCauseNoDialOrHandshake` allows none, in the simulator |
| The simulator's check of distrusted keys | Any retired key on the disk excused it, and later any retired interim key too | The distrusted key itself must be retired, which is stricter than both |
| `TestL2LastingFloodKeepsBoundedBacklog` | Its 4,096 reads were the limit of a deleted rule | Exact again, at 12,288 |
| `TestL2OnlySevereShortageOfCPUCausesRefusals`, `TestSlowFramesThatAreNotFullLimitAdmissionToOneInterval`, `TestSlowNetworkIsNoOverloadUnlessMostFramesAreBusy` | They required the refusal of requests that succeed within their deadlines, by a guess about the CPU that no longer exists. That half is not restored | `TestL2SlowFramesThatAreNotFullCauseNoRefusal`, at the same delays |
| `TestL2SteadyLoadIsAdmittedAgainAfterShortage`, `TestL2RefusalsEndWithSlowFramesDuringShortage` | They allowed 31 s and 2 s of further refusals | `TestL2SteadyLoadIsAdmittedRightAfterOverload` allows none |

## Unchanged

| Test | Why |
|---|---|
| `TestRestoreKeepsRevocationThatNoApproverKnows` | The earlier version was an expected failure in which no file had the revocation, so no fix is possible. `TestJournalThatMissedRevocationIsNotComplete` shows the rest |
| `TestDistantPeerSendsOverStripes` | It repeats only after a measured stall of its own process, which also stops the replica. Its assertions are the same |
| `TestOneIdentityCannotEraseRecordsOfOthers` | The order of the records is not promised |
| `TestWritesBeyondCapacityAreRefusedWithoutEffect` | As in v0.3.0 |
| `TestOverloadIsRefusedEvenIfEveryFrameExpires` | `TestHopelessBacklogIsRefusedWhileEveryFrameExpires` shows that bug |
