# A subscription stayed open after it had missed a namespace

**Found by** a model tester (entry 1482).

**Cause.** The feed noticed only the deletion of a namespace that it watched.

**Fix.** Each poll of an operator's feed first reads the company's last deletion of a scope, and ends the feed if that has risen since its start.
Entry 1482 held that no query returns that number. No result does, but it is the verified last change of a page of namespaces that visits no scope, also in v0.4.0. So the fix needs no new rules.
A namespace that is deleted between that read and the poll's list ends the feed at the next poll.

**Not covered.** A workload's feed, for the reason of entry 1516: it may not read a deleted namespace's changes, and any deletion in any company would end it.

**Test.** `TestFeedEndsAfterDeletionOfUnwatchedNamespace`, which also requires that creations and grants end no feed.

**Cost.** One more list per poll of an operator. The deletion of a prefix's or key's scope also ends such a feed, although it loses no event: the record does not tell them apart.
