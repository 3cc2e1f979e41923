# Two promises had been narrowed instead of listing their bugs

**Found by** a model reviewer of [1908](1908-contradictions-of-the-documents.md), items 7 and 18. Both promises have their earlier text again, and each bug has a row in the README. No fix was tried for either.

| Promise | Why it is open | Expected failure, in the simulator |
|---|---|---|
| O9: a large write on a slow link causes no view change | Backups cannot tell that primary from one that imitates a slow link. That excludes no fix, such as ordering small writes first | `TestO9SmallWritesBehindLargeBodyReplaceNoPrimary`: one view change at 10 Mbit/s |
| C3: an old disk is detected | Votes could wait for the issuer, at a cost in availability | `TestC3RollbackWithinLastReportEndsVotesUnderOldKeys`: the replica has forgotten a vote, and keeps voting under its keys |

A first version of the second test rolled back a primary, and expected two proposals for one ballot. The restarted primary left its view instead. So the test shows the undetected rollback, and no contradicting vote.
