# A lost newest index file

**Found by** a model tester. Three replicas without their newest index file moved their disks aside, and the cluster halted.

**Cause.** The store opens the previous checkpoint, which looks intact. Only an empty state was compared with the WAL, so the replay blamed the WAL for the truncated blocks.

**Fix.** `checkStateReachesLog` compares every state, and an older one is rebuilt (C7).

**Test.** `TestReplicasWithEarlierCheckpointKeepTheirVotes`.

**Cost.** Each start decodes the headers of the WAL's blocks once more. That was not measured.
