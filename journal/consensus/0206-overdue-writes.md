# A write took effect long after its two minutes

**Found** by a model tester (`history-1`). A block was prepared just before a partition. Two minutes later a quorum answered "not found", and after the repair the value appeared.

**Cause.** Deadlines compare with the block's time, and a locked block must commit however late.

**Options.**

| Option | Verdict |
|---|---|
| State the bound in log time | A weaker promise |
| Refuse all reads while log time is old, or while any old block is undecided | A full disk leaves such a block at every replica, and reads must continue then |
| **Refuse only the reads that an overdue prepared write could change** | Kept |

That alone is not enough. Two correct members and two liars can prepare a block that no member of a read's quorum holds, and their PREPAREs later vouch for its time (O8).
So vouching no longer covers an overdue write. Then each block that can commit was prepared in time by f+1 correct members, one of which is in every quorum of answers.

A backup cannot refuse a write at its deadline, or a client could depose a primary by a millisecond. Both rules start one clock skew later, so a client now signs a deadline of
at most 85 s.

**A tester's finds.** After a repair, an abandoned branch held reads until heartbeats had passed its sequence numbers: 30 s (`fixes3-1`). A branch now ends with the first executed block
that it does not follow. And the audit log still answered, without the write (`fixes4-2`): its head is now refused while any write is overdue.

Open (`fixes3-2`): with f+1 full disks, such a key and the lists that cover it stay unreadable, although reads should continue. The tester suggests ending the refusal once q members state a later
view and no lock. But a liar can keep a lock to itself and show it in any later view, so only q members that never prepared the block exclude it, and here fewer exist. One of the two promises must give way, and
a refusal is safer than a wrong "not found". The check also ignores the writer's access, which an earlier pending block could change.

**Cost.** In an outage of over a minute, keys with a write in flight cannot be read, nor can the lists that cover them or the audit log. A write that is not ordered within 85 s fails. A pending revocation of a single certificate is
shown to that reader and to `workload list`, but does not hold an issuer's admission check. Nor is a query for data keys, epochs or the head held: one overdue put would then
keep every new host from reading its namespace. `TestW7ExemptsOnlyQueriesForKeysAndVerification` lists them, and ordering and reads share one predicate, `IsOverdue`.

**Tests.** `TestW7ReadWaitsForOverdueWriteThatCanStillCommit`, `TestW7OverdueWriteThatQuorumHasNotSeenNeverCommits`,
`TestW7AbandonedBranchHoldsNoReadAfterRepair`, `TestW7AuditHeadWaitsForOverdueWrite`. `TestKeyWithOverdueWriteIsReadableOnFullDisks` is expected to fail.
