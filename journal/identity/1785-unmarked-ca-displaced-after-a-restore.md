# A revoked CA could be displaced after a restore or the switch

**Found by** a model tester, as the limit of [1575](1575-revoked-ca-displaced-from-the-epoch.md). A revocation that a restore applies, or that precedes the switch, lacks the mark of a verified CA. 256 invented fingerprints displaced it from the epoch's list.

**Cause.** Unmarked revocations were ordered by time alone.

**Fix** (`VerifiedAuthorities`, revision 4). A revocation that could have proved a CA, and did not, is marked as unproven and listed last. So no operator key displaces an unmarked one.

**Rejected.** Carrying the mark through a restore's statements and journals changes formats that v0.4.0 validates field by field.

**Limit.** The lost history's own revocations are all unmarked, so over 256 of them displace each other. That needs the restore's list of named CAs in the epoch, which is the fix of `oper3-21`.

**Test.** `TestUnmarkedAuthorityStaysListedAfterTheSwitch`, which fails without the fix.
