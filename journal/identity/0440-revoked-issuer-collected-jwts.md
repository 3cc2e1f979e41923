# A revoked issuer CA could collect JWTs

**Found** as an admitted limit (K11), which journal 383 left open for JWTs.

**Cause.** A client that logs in has no certificate, so it could not ask the replicas anything.

| Option | Verdict |
|---|---|
| The issuer relays the replicas' signatures on the client's nonce | Sound only with signatures of both the channel and the signing key (K6). Each login would cost every replica two signatures, charged to the issuer's connection, and a client with an earlier member list would need a relayed R7 too |
| The issuer lends the client a session | Its role would be a new rule of execution, and anyone could spend the company's connections |
| The client asks the replicas without a session | Chosen. Bindings, epoch records, R7 and the bounds on connections without a session already exist |

**Fix** (R10). After the TLS handshake, the client sends the issuer's chain to every voter, and sends the JWT once q of them admit it in one epoch, each bound to its active key.
The check runs on the pool's connections, which the new session then uses. A verdict covers only logins that began before its check, so a backlog shares one and no cache outlives a revocation.
A refused check counts as a failed proof toward the 16 that close a connection without a session.

**Wrong guesses.** A verdict that is cached for a second would have been simpler, but leaks the JWT of a login right after the revocation.
Treating every other cluster ID as a restore would have ended `sync` if its new trust file arrived while the previous replicas still ran; only an earlier ID of the genesis record is definite.

**An old trust file.** The client adopts a later list during the check, on the word of f+1 voters of its own, and starts again. It cannot detect more than f faulty members of its own list, as in any read.
It cannot log in under a new root of its own company, as before, but the previous root's issuer gets no JWT.

**Limits.** A revocation that is saved between the check and the call does not stop that JWT. A thief whose CA is not yet revoked is an issuer.

**Cost.** One round trip to the replicas per login, and one new message. A stranger who has an issuer's certificate learns whether it is revoked, the epoch record, and the steps of the member list, once per connection.
Until its first request, a client that logs in occupies one of each replica's 1,024 connections without a session.
`BenchmarkFleetLogin`, once each with everything on three cores of an overloaded machine, took 137 s against 126 s without the check for one workload per host, and 39 s against 25 s for 40. That is too noisy for a figure.

**Tests.** `TestIssuerUnderRevokedAuthorityReceivesNoJWT` and `TestR10LoginNeedsQuorumWithActiveKeys`, which both fail without the check; `TestR10IssuerCheckNeedsNoSessionAndFollowsRevocation`,
`TestR10IssuerCheckGetsMemberListOnceAndOnlyForValidChain` and, on real processes, `TestR10LoginWithOldTrustFileFollowsMemberListAndSeesRevocation`.
