# The deterministic simulator

## Problem

The protocol had only paper review for liveness, snapshots and clusters above seven. Tests on real processes reach few
interleavings and cannot replay one. [docs/internals/simulator.md](../../docs/internals/simulator.md) describes what was built.

## Design choices

Only the chosen options were built; the others were rejected by argument, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| Linearizability | Take the order of writes from the committed log, and give each read the earliest state that explains it | A search over client histories: slower, and it sees no fork that no client observed |
| Reference results | A second state machine that never crashes, plus a small independent model | Comparing replicas with each other: misses a defect that all share, such as a write applied twice |
| Liars | A correct node whose output is rewritten and signed again | A hand-written Byzantine node: its messages fail the first check |
| Variations | Protobuf reflection over every field | A list of fields, which goes stale |
| Signatures | Real, with one shared cache | Stubs, which would hide key and epoch mix-ups. In a profile of 20 seeds, verification took 18% of the CPU, X.509 11% and signing 8% |
| Clock skew | Slewing, or a forward step | A backward step: a constructed `time.Time` has no monotonic reading, so it would break timers that the real process keeps intact |

A seed took 0.3 s of CPU on average in the first version (100 seeds), and about 0.5 s of one worker's time in the last campaign.

## Can the checks fail?

Sixteen one-line mutations of the product ran on seeds from 1, for 40 s each on one core (about 165 seeds). The first version missed
six. Five of those were then caught within 60 s, after these additions: a direct check of each NEW-VIEW, the check against
committable blocks, loss chosen per view and phase, reads that continue while a write stalls, and well-formed false snapshots.
They were added together, so their separate gains are unknown. Later commits changed what each seed does.

| Mutation | First version | After the additions |
|---|---|---|
| Quorum of q-1 | seed 1 | |
| COMMIT sent before its lock is synced | seed 1 | |
| No replay check | seed 3 | |
| Lock forgotten at restart | seed 3 | |
| Anchor forgotten at restart | seed 21 | |
| An epoch starts without M2 | seed 54 | |
| A gap in the chain (O2) | seed 65 | |
| A relayed vote counts | seed 82 | |
| A rolled-back replica votes | seed 114 | |
| A relayed certificate suffices (K6) | seed 136 | |
| One member counted twice | missed | seed 10 |
| A read accepted on f+1 | missed | seed 13 |
| A NEW-VIEW with any tip | missed | seed 20 |
| A snapshot on one statement | missed | seed 61 |
| Locks compared by sequence number first | missed | seed 109 |
| Replies match without their last change (R4) | missed | **missed** in 194 seeds |

The last one needs a script. A "not found" result holds the key's current version, so "never written" and "deleted" already
differ, and the workload has no purge. `TestR4AbsenceBeforeCreationDoesNotMatchAbsenceAfterDeletion` catches it with a list.

## Failures of the product

All five cost liveness. The first 30-minute campaign, below, also found an unsafe decision.

| Seeds | Cause | Fix |
|---|---|---|
| 339, 664 | A liar forged a vote with the retired key of a replica that lagged one barrier. The replica took its disk for old and entered recovery, which needs the others to order new keys. f such replicas and f silent liars would halt the cluster for good | Distrust that one key, and vote again once another is in force |
| 154, 3306, 10421 | Catch-up fixed its deadline when it sent a request. The latency estimate was inflated at that moment, by a pause or by a liar whose status was the q-th of exactly q. A request to a silent member then stalled a needed replica for 10 to 20 s | Apply the current timeout to the stored send time |
| 1816 | A tip lay 63 blocks above the head. A needed replica fetched one ancestor per round trip (3.5 s), the longest view lasted 3.4 s, and each view discarded the fetched blocks. No write ever completed | Fetch runs of ancestors |
| 3000320 | One replica restarted holding only checkpoint 21 and another held 18. No checkpoint had f+1 statements, so a third, which the quorum needed, never got a snapshot | Keep recent checkpoint digests in the WAL, and state them after their snapshots are released |
| 4000575 | On a saturated cluster, a lagging replica could not execute the log faster than it grew | Also try a snapshot after 2 s of lag |

The first four have scripts in `regression_test.go`. Seed 154 passed the first liveness bound, a constant 20 s, and was noticed only
as the slowest seed of its range. The bound now follows from V4's timeouts.

Seed 25450 also showed six view changes in a row while a committed membership block waited behind an execution backlog. Nothing can
commit then, so the backups suspected correct primaries. No check fails on needless view changes.

## Failures of the simulator

Each of these relaxed a check or the fault mix, so each is argued here.

- **4175.** The checker required all PREPAREs of one replica in a view to lie on one chain. O2 lets a replica that prepared a losing
  branch resume from a block committed in that view. The check now allows exactly that: the later vote must descend from a commit of
  the same view that conflicts with the earlier vote. Two digests for one sequence number still fail.
- **25450.** Checkpoints every 3 blocks at 40 ms each cap execution near 55 blocks per second. A burst left a backlog of 400 blocks,
  which drained steadily for longer than the bound. The bound now adds the checkpoints of the longest backlog at the end of the faults.
- **2002469.** Three of seven members could not vote. A member whose suspension was lifted stopped counting against f when one replica
  committed its new keys, though the others were still in the old epoch. It now counts until that epoch has started.

A second reading of the three changes, independent of their author, accepts them:

- **4175.** `isSupersededByCommit` requires a commit of the same epoch and view that is an ancestor of the later vote and conflicts with
  the earlier one. That is O2's exception and no more. The checks for forks and committable blocks are unchanged.
- **25450.** The added time is computed once from the backlog when the faults end, so a replica that stalls later gains nothing. With
  the backlog now capped at 256 blocks, it is at most 5.1 s. It does loosen the bound on seeds that start with a backlog.
- **2002469.** This narrows the fault mix, not a check. The member could not vote, so f+1 were faulty, and P4 promises no progress
  then. The cost is that no seed adds a fault between that commit and the start of its epoch when f members are already out.

## Campaigns on the development machine

| Commit | Seeds | View changes | Barriers | Snapshots | Recoveries | Failed |
|---|---|---|---|---|---|---|
| dff45cd | 800 | 2,464 | 3,973 | 257 | 258 | 2, forged vote |
| dff45cd | 2,063 | 6,657 | 10,887 | 703 | 711 | 11, forged vote |
| 88b541a | 3,880 | 14,118 | 19,811 | 1,405 | 1,096 | 1816, 3306, 4175 |
| 270e06d | 6,709 | 24,382 | 32,741 | 2,154 | 1,897 | 25450 |

Seed 10421 comes from a campaign at db4e40b that was stopped early. Seeds above 2,000,000 come from longer campaigns on other machines.

## The first 30-minute campaign

Commit b1e3c81 ran 181,943 seeds on four 8-core machines: 686,395 view changes, 922,923 barriers, 59,805 snapshots and 51,780
recoveries. 49 seeds failed, and all are in `regressionSeeds`. The final state of each put it in one of four classes.

| Class | Seeds | Cause | Fix |
|---|---|---|---|
| Fork | 3: 2031830, 3017945, 4023157 | A replica counted its own COMMIT before its lock was synced, appended a decision, and lost both records with the power. A later view committed another block. The decision was never durable, so it was not executed or sent | Count the own COMMIT after the sync. Script: `TestOwnCommitCountsOnlyAfterLockIsSynced` |
| Execution backlog | 23, with 4000575 | Checkpoints every 3 blocks at 40 ms cap execution near 55 blocks per second. The primary put each request of a burst, and each retry, in a block of its own: about 600 blocks, or 11 s of execution | While 32 blocks await execution, space blocks that are not full by 20 ms. Script: `TestPrimaryBatchesRequestsWhileExecutionLags` |
| No common checkpoint | 9, with 3000320 | The two most advanced replicas held different checkpoints, and a third, which the quorum needed, was behind their logs | Already fixed for 3000320: keep stating released checkpoints |
| More than f without a vote | 14, with 2002469 | One member was keyless in the started epoch, and the barrier with its new keys was committed at one replica only. The simulator counted it as correct and took another member's disk | Already fixed in the simulator for 2002469. The fault model now says when a suspension stops counting |

With the three earlier fixes applied to b1e3c81, all 43 newly examined liveness seeds passed. That showed little, because the fixes
change most runs long before the failure. So each class was checked with a change that leaves the run intact until the faults end:

- **Backlog.** With a bound of 20 s, all 22 seeds passed, so nothing was stuck. The cap of 256 blocks and the longer bound had only
  limited the symptom: 1007768 still took 7.2 s to converge with them. The script's 300 writes took 305 blocks before the fix, and
  take fewer than 100 now.
- **No common checkpoint.** All 8 still failed with a bound of 20 s, and passed when replicas stated their earlier checkpoints from the
  end of the faults. Two first seemed to have another cause; the experiment had omitted some digests.
- **More than f.** In all 13, a member had no key in the started epoch and had one in the ledger's last epoch, and with it more than f
  members could not vote.

In each fork's trace, the commit record names the replica's own signature, and the crash loses it before a sync.

After these fixes, 1,416 new seeds from 5,000,000 passed. So did 2,179 seeds from 7,000,000, selected for the options of the backlog
and checkpoint classes. At the campaign's rate of 1 failure in 3,700, the first sample is too small to show an improvement.

## Timeouts under bulk loads

Real runs with full 1 MiB blocks on slower machines changed views with no fault. V4's latency covered round trips, syncs and
execution, but not the transfer and verification of a block. Three changes, each with a bound on what a slow primary gains:

| Change | Bound |
|---|---|
| Verification time counts as disk latency | Only for proposals that the replica prepared, so costly messages that order nothing do not count |
| Preparing a full block restarts the timer | The window holds eight, so in the long run each restart costs the primary a committed full block |
| One more base timeout while a full block of writes is queued | A silent primary is replaced one base timeout later under such a load |

Together, a primary that commits only full blocks can be up to four times slower before V4 suspects it. V5's rules for idle time and
censorship are unchanged. A restart on each PREPARE quorum was rejected: it would add a third timeout per block.

`TestV4AllowsTimeToTransferFullBlocks` limits the primary's connections to 4 MiB/s, and fails without the last two changes. With 30
writes instead of its 10, V5 still deposes that primary for proposing late: a backup cannot tell a slow link from an idle primary. That
is right if only the primary's link is slow, and a needless view change if all are. It remains open. The real bulk load was not repeated
for this entry.

Seed 20 of `TestV5OverloadedPrimaryIsNotSuspected` raised a V4 suspicion. One execution job of the primary took 425 ms against a mean of
60 ms, so its backlog was full and it proposed nothing while the three backups drained theirs. That primary was slower than a quorum,
and the next view committed within 10 ms, so the suspicion was correct.

## The second campaign

The campaign ran at commit dab7503 for 30 minutes on four 8-core machines: 141,785 seeds, 546,232 view changes, 963,256 barriers,
269,875 member list changes, 101,657 snapshots and 44,084 recoveries. 15 seeds failed, none with a fork, a lost write or a wrong answer.
All are in `regressionSeeds`. The table has the first 11. Seeds 11032581, 11033505, 11034110 and 14028678 showed the same symptoms, and
pass at dab7503 with only the three fixes below applied.

| Class | Seeds | Cause | Fix |
|---|---|---|---|
| Second PREPARE | 12000849 | A commit in the current view moved a replica's anchor off a losing branch (O2). It then signed PREPARE at a sequence number that it had prepared on that branch | Product: follow such blocks without voting. Script: `TestO2NoSecondPrepareAfterCommitMovesAnchorOffLosingBranch` |
| Return with an old list | 11015968, 11018408, 11024476, 11024623, 12000137, 12002134, 13006243, 13016166, 14021869 | A removed company was added again while its replica kept running. At most f voters of that replica's list still followed the log, so R7 gave it no later list. The simulator had installed a current trust file but did not restart the replica. The cluster kept serving | Simulator and manual: restart it. Script: `TestReturningReplicaNeedsRestartOnlyIfAtMostFaultCountVotersRemain` |
| Unsynced end of a recovery | 11005532 | A replica finished its recovery, and lost that record in a power loss 11 ms later. The new process needed new keys again (C5). The simulator already counted the member as correct and erased another disk, so two of five voters were recovering and the cluster halted | Simulator and fault model: count the member until that record is synced. Script: `TestMemberIsFaultyUntilEndOfRecoveryIsSynced` |

The last two narrow the fault mix and change no check. Each also showed an error in the documentation.

- **Return.** The manual required a new trust file only if the replica had stopped or lost its disk. It now requires one, and a restart,
  on every return. The simulator restarts only when some list on the way lacks f+1 correct remaining voters, and decides that from the
  lists, not from a timeout. So a replica that R7 should lead to the current list still fails the seed if it stays behind.
- **Recovery.** The fault model ended the fault when the epoch with the new keys started, which this seed had satisfied. Accepting keys
  from the disk after the restart would remove the second recovery, but that disk could be a copy from before those keys voted.
  Deferring the end of the recovery to the sync would not help: a crash at any time after INSTALL-KEYS has the same effect.

All 11 seeds pass at dab7503 with only these three changes, and each script fails without its change. A second reading of the O2 change,
independent of its author, found no other path to a second PREPARE: the highest sequence number is durable and resets only with the
view or epoch, a restart signs no earlier PREPARE again, and a correct primary's anchor never leaves its own chain.

## The third campaign

At 01e65df, with all fixes above, 18 minutes on four 8-core machines ran 76,274 new seeds with no failure: 295,676 view changes, 518,031
barriers, 147,920 member list changes, 55,360 snapshots and 23,792 recoveries.
