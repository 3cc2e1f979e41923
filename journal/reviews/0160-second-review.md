# A second review of execution, peer messages and revocation

Someone who wrote none of the fixes in 100 to 150 read them as a Byzantine member and as a malicious company. A finding is a test that failed.

## Access that outlived its end

| Input | Got | Fix | Test |
|---|---|---|---|
| An external CA creates a CA with the issuer's subject, and renews a leaf of it | Renewable. The lineage names only the imitation, so the renewal would survive the external CA's revocation | The issuer's CA must be directly under the root | `TestExternalAuthorityCannotImitateIssuerToObtainRenewal` |
| A stolen operator revokes itself and installs a data key in one transaction | The key was current. The owner's revocation then changed nothing, so later writes used a key that the thief knew | Only revocations may follow the signer's own | `TestSignerInstallsNoDataKeyAfterRevokingItself` |
| The thief of an issuer's CA publishes its own wrapping key, or a stolen earlier one, between `publish-keys` and `revoke-certificate` | Accepted, as the issuer's or the recovery key. Nothing withdraws a published key | It needs a certificate from the root, no older than the current one | `TestThiefOfIssuerAuthorityPublishesNoWrappingKey` |
| An operator under an external CA wrote once before the upgrade, and now omits its chain | Still an administrator | The upgrade forgets such signers | `TestUpgradeForgetsOperatorOfExternalAuthority` |
| Its approval is pending at the upgrade | It entered a step of the member list that no client could verify | The upgrade drops it | `TestStepAfterUpgradeHoldsOnlyApprovalsThatClientsVerify` |

For the wrapping key, swapping the two commands would have closed the window too, but a procedure is no guarantee (112). Refusing to revoke the CA of a published key would let
the thief prevent the revocation.

## Cost

| Input | Got | Fix | Test |
|---|---|---|---|
| 100 revocations, each followed by four conditions on namespaces of 1,024 blocks | Each revocation emptied the access cache: 157 ms and 235 MB in one block, none of it charged | A block decodes a large namespace once | `TestRevocationsDoNotMakeBlockDecodeNamespaceAgain` |
| Denied requests for many large namespaces | Never charged, although enough of them exceed the cache | Beyond 30,000 units per company and block, decoding is charged | `TestDecodingOfManyLargeNamespacesIsChargedEvenIfAccessIsDenied` |
| A company signs each request with a new certificate | A record or a timer each, outside every quota, until a date of its choice | Signers have their own quota, and one timer per key | `TestCertificatesOfSignersTakeBoundedSpace` |
| A primary orders an INSTALL-KEYS with a million empty certificates | 128 MB allocated before admission | Bounded decoding | `TestDecodedSizeLimitsCommandBeforeAdmission` |

Charging all decoding would limit a company whose namespaces are always cached. Charging the revoker would let others drain its bucket. Counting signers in the
visible bytes would refuse writes that v0.1.0 accepted.

## Log time

| Input | Got | Fix | Test |
|---|---|---|---|
| One correct clock is 100 ms ahead. With f liars it vouches for a time one skew ahead of it | A slower replica prepared a backward block, which refills every token bucket. 101 says that this cannot happen | The parent must be 4/3 of the skew ahead | `TestO8LiarsCannotMoveLogTimeBackwardWhileCorrectClocksAgree` |
| A second step during a probation, which a liar can start | Timers fired, and values stayed expired after the correction | A leap above three skews adds to the lag | `TestSecondClockStepIsAlsoOnProbation` |
| A value is hidden by a step, and returns | The same result and last change before and after, against R4 | The rewind is a last change | `TestValueThatReturnsAfterClockCorrectionHasLaterLastChange` |
| Log time goes backward | The history kept up to 16,384 versions | Their age is absolute | `TestHistoryIsBounded` |

A margin of a whole skew would hold for any allowed clocks, but leave a step of up to 60 s uncorrected for that long. With a third, that is 40 s, and liars need correct clocks
that differ by more than 10 s.

## Suspicion

| Input | Got | Fix | Test |
|---|---|---|---|
| The primary proposes a company's small writes promptly, and ignores its 256 KiB one | Not forwarded within ten timeouts: the scan ended at the first recent request | It skips recent ones | `TestV5RecentWritesDoNotHideAnIgnoredRequest` |
| The liars send no COMMIT, and the primary withholds the body from one backup in turn | The fetch raised the commit latency, and that the next fetch: from 45 to 550 ms per block, and a timeout of 1.4 s | Fetches follow the stated latency alone | `TestPrimaryThatWithholdsBodiesCannotLengthenFetches` |

A wrong guess: that this grows to the largest timeout. The backups that fetched last have short samples, and their suspicions deposed the primary after twelve blocks.

## Read, without a finding

- The work count against the access, signer, chain and digest caches; rollbacks; scans that write. Discarded versions against purges, restores, timers and reused numbers; the
  list of version lengths.
- Replays after a rewind; a block of the original rules after one of the current; read points against ended access.
- Delegations in frames, their shared signature checks, and the cost of malformed transactions. Batch verification.
- `is_data_key_fresh` against each way of losing access; the put permission; JWT rules and name templates; enrollment tokens; renewals across two CAs.
- Votes, view changes, fetches, catch-up and snapshot transfer for panics and retained memory; the signature budget.

## Not tested

- A stolen operator or issuer key shares its company's bucket of work with the operator that revokes it, and can probably keep that bucket in debt.
- Revocations are exempt from the quota of bytes, so only the rate of work limits their records.
- A wrapping key published under v0.1.0 with a chain that is now refused would stop the installs in namespaces where its company has a grant, until the owner removes that.
- A watcher that reads during a clock step gets no change when the value returns.
- A backup drops a queued frame at the deadline of its first write, although later ones may have time left.
- A primary that withholds bodies still adds a fetch interval per liar to each block, and the timeout follows that.
