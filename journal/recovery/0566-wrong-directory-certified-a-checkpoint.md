# A statement from a wrong directory certified a checkpoint

**Found by** a model tester (`fixes21-1`), in the case that [564](0564-wrong-directories-ended-an-epoch.md) had called harmless. Two members were down and behind. A third had locked the block of a checkpoint when it started on an empty directory, where it caught up.
Its right disk came back, two others restarted and two lost their disks. Five intact disks then served nothing, and no start ended that.

**Cause.** The recovering member completed the quorum for that checkpoint, so its peers forgot the digest of the previous one. Afterward two members stated the new checkpoint and one the previous, and a snapshot needs f+1 statements (C2).
The wrong guess in 564 was that a quorum always has the blocks or the checkpoint. It had overlooked the members that need a snapshot before they can vote.

**Fix.** One function, `FindQuorumValue`, now serves all three steps that rely on a quorum's memory: the end of an epoch, the entry into a view ([565](../consensus/0565-right-disks-repeat-failed-views.md)) and a certified checkpoint.

**Elsewhere.** The other thresholds of q over statuses pace the primary, measure latency, or judge whether an epoch or a starting replica is current (C4). None discards anything.

**Cost.** The log and the WAL stay longer while the quorum of a checkpoint needs a recovering member, within the existing bound on the log. No block commits without q others, so they state it soon.

**Test.** `TestC2StatementFromWrongDirectoryCertifiesNoCheckpoint`. Its first version passed without the fix: since 565 the views stand in that outage, so no WAL segment began, and the shortened list was never saved.
It now runs the lagging member, whose requests let the views advance.
