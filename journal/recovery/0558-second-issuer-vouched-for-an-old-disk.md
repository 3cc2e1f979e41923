# A second issuer that had been cut off vouched for an old disk

**Found by** a model tester (`core3-1`). At three companies the second issuer was cut off, the first then died, and the replica's disk was rolled back. All three voted under their old keys, and a get returned an overwritten value.

**Cause.** One answer sufficed from an issuer that had run since a report ([141](../identity/0141-several-issuers.md)). But a running issuer misses reports too, and cannot tell a cut from the replica's loss of power.

| Option | Verdict |
|---|---|
| Wait for all issuers | Sound, but a dead issuer keeps its replica from restarting |
| Recover unless all answer | Rejected in 141: more than f recoveries need a restore |
| Compare when the late issuer returns | The replica has voted by then |
| **Recover unless all answer, and let the late answers end that recovery** | Kept |

**Fix.** That recovery records the index at which it began. Otherwise the records that it appends would carry an old disk past the issuer's position, and the next start would accept it.
The issuer's flag `is_current` is gone. Data that was moved aside for read errors is not put back in such a recovery, since the current disk may be newer.

It also narrows [390](../identity/0390-start-with-an-issuer-down.md): up to f replicas now start after a restart of all their processes while an issuer stays down.

**Cost.** One field in the WAL's `ReplicaState`. A start with a dead issuer costs a key rotation, and needs q other members; before, it needed none if the second issuer had kept running.

The tester's script pays that cost in its set-up, which restarts three replicas behind the cut beside two stopped ones, and so no longer gets that far. A copy that pauses them instead shows the bug before the fix, and passes after it.

**Tests.** `TestC3ReplicaWithSilentIssuerServesUnderNewKeys`, `TestC3LateIssuersConfirmIntactDisks`, `TestC3LateIssuerDetectsOldDisk`, `TestSilentIssuerPutsNoOutdatedDiskBack`, and the simulator's random fault `silent_issuer`.
`TestPositionIsNeverTakenFromAnIssuerThatWasDownAlone` now also refuses a running issuer's lone answer. `TestEitherIssuerServesCommandsAndDetectsRollback` pauses the peers before the start, and waits for the log of the comparison.

**A regression of the first version** (a model tester, `fixes14-1`). Every recovery ignored the forgotten votes that peers show, which was safe while each ended with new keys. If the issuers had been rolled back too, their late
answer let the replica vote under its old keys, and a get was stale. Only a recovery that needs new keys ignores them now: `TestC3PeersShowRollbackWhileIssuerIsSilent`. The other readers of `isRecovering` only withhold votes, reports and commands.

The same tester found two delays. The issuers had to answer in one attempt, so two that ran in turn never ended the recovery (`fixes14-3`); their answers now add up: `TestPositionQueryAddsUpIssuersThatAnswerInTurn`.
And the end of a recovery was no return ([432](../consensus/0432-liars-with-slow-disks-after-an-outage.md)), so two liars prolonged that outage by 20 s (`fixes14-2`): the case `silent issuer` of `TestLiarsThatStateSlowDisksDoNotProlongOutage`.
