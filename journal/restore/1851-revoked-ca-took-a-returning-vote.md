# A replica under a revoked CA took the vote of a returning company

**Found by** a model tester (`oper3-26`). A company revoked its CA and was removed, both after the source. At its return, the old keys started first, were promoted, and still voted after its confirmation.

**Cause.** Only a voter can confirm, so an unconfirmed candidate's replica was admitted under any earlier CA. A confirmation is a write, which ends no epoch.

**Fix.**

- Under `UnconfirmedReturns` (revision 4), one earlier CA is admitted: the one with the `NotBefore` of the issuer's latest wrapping key. `create` and `reissue` sign both with one validity, and the approved description carries that key.
- `restore confirm` revokes the signing keys under a CA that it does not name, or that it revokes. That needs no revision.
- `company enter` accepts that the company was promoted meanwhile, so it can reach the confirmation.

**Rejected.** Requiring a later CA costs every returning company a `reissue`. A confirmation by a candidate needs sessions and quotas for companies that do not vote. A new field in `member add` splits the approvals of v0.4.0 and later commands.

**Tests.** `TestReturningReplicaIsAdmittedOnlyUnderDescribedOrLaterAuthority`, `TestConfirmationRevokesSigningKeysThatItExcludes` and `TestEnterAcceptsPromotionThatPrecededIt`.

**Cost.** A company that has replaced only its wrapping key, or runs on another tool's CA, needs a `reissue` to return. A confirmation can cost two barriers.

**Limits.** The approved description stands for the root's word. If it still has the wrapping key of the revoked CA, that CA is admitted until the confirmation. Under protocol version 1, any earlier CA is.
