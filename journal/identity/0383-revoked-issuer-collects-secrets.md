# A revoked issuer CA could collect tokens and JWTs

**Found** as an admitted limit (K11). Fixed for tokens, and open for JWTs.

**Cause.** A client that enrolls or logs in has no certificate, so it cannot read the cluster's revocations.

**Fix.** A token no longer leaves the client. It sends the token's payload and an HMAC, under the token's MAC, of the TLS exporter value, which is
useless on any other connection. A stolen channel key gains nothing against clients, which also require the active signing key.

**JWTs** are bearer tokens that the issuer must see. No argument shows that a fix is impossible; these were considered and none was built.

| Option | Problem |
|---|---|
| The issuer staples a recent receipt of its own | A write per issuer and minute for ever, a quorum of chains to verify in each login, and a client with an earlier member list could not verify it |
| The issuer first hands out an anonymous certificate for one read | Anyone could then open sessions and spend the company's rate, against B2 |
| Replicas answer "is this CA revoked" without a session | The soundest. It needs a pre-authentication query with its own flood limits, and a way to follow the member list without a session |

The attacker needs the revoked CA's key and control of the issuer's address. It then has each JWT until that expires.

**Cost.** The issuer's protocol is version 2. Tokens of both releases stay valid.

**Test.** `TestServerLearnsNoUsableEnrollmentToken`. `TestIssuerUnderRevokedAuthorityReceivesNoJWT` is expected to fail.
