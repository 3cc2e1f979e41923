# File tokens outlived a new root, an untraced series and their 65th certificate

**Found** as the limits of journal 459. After `member replace-root` and a new credential, the token from before read a secret again.

**Cause.** A token recorded less than the replicas check. It took the fingerprints of the unverified chain, which lack the root and the two of an untraced v0.1.0 series, and it dropped all but the last 64.

**Fix.** One rule: a token records every fingerprint that verification gives for each certificate that it outlasts, and ends if it cannot. It cannot if that certificate is not under the company's current root,
or beyond 16,384 fingerprints. A file that only corrects the chain of the same leaf keeps its tokens. The successor of an agent, after a restore, follows the same rule.

**Rejected.** Ending a token at 64 fingerprints would break a client that reads its token once after 32 hours, if its PKI rotates every 30 minutes. Asking about all fingerprints every second would take a read for every ten.
So a check first reads the sequence number of the company's last revocation, and asks again about a fingerprint only after that has changed.
A first version took that number from the query for wrapping keys. That query waits for every undecided write, so file tokens would have failed on full disks.

**Cost** (from the code). A token in use takes one read per second instead of up to seven. After each revocation by its company it takes one more read per ten fingerprints. A token whose leaf never was under the root no longer
passes to another leaf. `Client.ListFingerprints` and `Session.ReadRevocationSequence` are new, and so is one field each in the admission query and its result. Execution is unchanged.

**Tests.** `TestNewRootEndsFileTokens` and `TestFileTokenKeepsEveryEarlierCertificate`, which had been expected to fail; `TestFileTokenKeepsFingerprintsOfUntracedSeriesAndRoot`, `TestFileTokenEndsBeyondLineageLimit`
and `TestRevocationSequenceRisesOnlyWithRevocationOfOwnCompany`.

## With `jwt_file`

**Found by** a model tester (fixes15-4). That session logs in again by itself, so its token recorded nothing, and outlived the revocation of its CA and a new root.

**Fix.** The token records the CA and the root of the session's certificate from its creation on, and again at each reload. That costs one read per second while it is in use, and a routine revocation of the old CA now replaces it.

**Test.** `TestRevokedAuthorityEndsFileTokenOfLogin`.
