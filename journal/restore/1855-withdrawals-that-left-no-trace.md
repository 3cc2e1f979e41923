# Two open issues of a restore have no fix within its promises

Both were found by model testers (entries 1548 and 1550). In each, two histories leave the same input to the restore, and need different results.

**A journal that missed a withdrawal** (`TestJournalThatMissedRevocationIsNotComplete`). In one history a client revokes while its issuer is unreachable, and every disk with that block is lost, as is the client's directory.
In the other, nobody revokes. The source and the journal are equal, so no function of them is incomplete only in the first.

- Never confirming by an approval would pass the test. The confirmation would have the same input, so the access would still return.
- Refusing a withdrawal until an issuer has stored it separates the histories, but then nobody can revoke a stolen or failed issuer.
- A heartbeat in the journal would show an issuer that was down. It would not show one that only this client could not reach. It was not built.

**An owner that was removed after the source** (`TestRestoreKeepsGrantOfOwnerThatWasRemovedAfterSource`). In one history the owner ends a grant just before its removal, and in the other it does not.
Without its disks or root, the source and the member lists are equal. Honoring the grant gives withdrawn access back in the first, which the restore promises not to do. The way out remains the owner's return and confirmation.
