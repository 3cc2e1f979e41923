# A journal that had missed a withdrawal counted as complete

**Found by** model testers (CAV-55, CONFLICT-5, and a lead in entry 1306). A revocation while the issuer was stopped reached no journal, and neither did an administrator's block of itself. The approval confirmed by itself, and the access returned.

**Cause.** A journal counted as complete if its first entry preceded the source. The client sent each entry once, after the write, and the issuer checked the administrator's permission after the block had ended it.

**Fix.**

- The issuer records a gap when the cluster first answers after a restart, and when it refuses or fails to store an entry. The record is a file's name, so that no caller can displace entries with it.
- A client with a configuration file saves each entry that an issuer has not stored, and the restore reads those.
- A workload journals a block that may cover itself before the write.
- The pages on a lost issuer name all that its data directory holds.

**Wrong guess.** A gap at every start left all companies unconfirmed after a power failure, although the cluster had never run again. An earlier reproduction (`promise-3`) showed that.

**Rejected.** The issuer cannot read a namespace's blocks. Accepting a denied workload's block unchecked would let any workload displace the journal.

**Tests.** `TestJournalIsIncompleteAfterItMayHaveMissedWithdrawal`, `TestRestoreKeepsWithdrawalThatOnlyAnotherClientHasSaved`, `TestRestoreKeepsAdministratorsBlockOfItself` and the first of `TestRunbookSequences`.

**Cost.** After an issuer's restart, a restore of an earlier backup needs `restore confirm`. Any workload of the company can cause the same by a refused entry. A block of itself that fails leaves a false hold.

**Open.** An issuer that was unreachable, or that stays down until the restore, records no gap. It cannot know when the cluster stopped. Only refusing a withdrawal until an issuer has stored it would close that,
but the issuer may be what the operator revokes. `TestJournalThatMissedRevocationIsNotComplete` is expected to fail.
