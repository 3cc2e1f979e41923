# A candidate at a restore was admitted under its revoked CA

**Found by** a model tester (`fix5-21`), against entry 1851. After the source, a company revoked its CA, was removed and was added again. After the restore, only the revoked CA was admitted, and its key completed a quorum.

**Cause.** The restore took the source's wrapping key for an approved description. The plan's member list has no wrapping keys.

**Fix** (`UnconfirmedReturns`, revision 4). Only a `member add` after the restore admits an earlier CA. A missing wrapping key admits none, where it admitted all.
`company enter` also accepts an earlier promotion of a company that is a candidate in the genesis.

**Wrong guess.** `member add` cannot be repeated for a candidate. It needs a `reissue`, or a removal first.

**Tests.** `TestCandidateAtRestoreIsAdmittedUnderEarlierAuthorityOnlyAfterNewAddition` and `TestEnterAcceptsPromotionOfCandidateOfRestore` fail without the fix.

**Cost.** That step, for every company that is a candidate at a restore.

**Open.** An outdated `company.json` still admits its revoked CA until the confirmation. The restored cluster has the same input whether or not the lost history replaced that CA.
The two designs that would separate them are in entry 1851, and neither was built. `TestOutdatedDescriptionAdmitsNoReplacedAuthority` is expected to fail.
