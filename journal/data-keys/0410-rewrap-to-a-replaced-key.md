# The upgrade's rewrap used a replaced wrapping key

**Found by** a model tester (fixes6-1). 508d104 had reinstated a company's replaced key. The upgrade's `rewrap` then gave a thief of that key later values, or, if it was lost, overwrote the only wraps that the issuer opened.

**Cause.** `rewrap` trusted the published key, and the changelog put `publish-keys` after it. It also put the `reissue` for a revoked enrollment certificate after the start that stalls the replica.

**Fix.** Before each batch, the client has its own issuer confirm that the published key is its current one. The key of `create-root` follows earlier ones in the key file, so a PEM header
marks it, and a replacement stores an unmarked copy before it. The changelog has the `reissue` before the upgrade, and `rewrap` last, after every company's `publish-keys` and withdrawals.

**Cost.** One new issuer call, made once per batch. `rewrap --recovery-key` now needs a running issuer.

**Open.** A company cannot reach another's issuer, so `rewrap` and a first grant still trust other recipients' published keys. Only the documented order protects those (`TestRewrapSkipsKeyThatGranteeHasReplaced` is expected to fail).
With several issuers, the first answer counts.

**Tests.** `TestRewrapRefusesPublishedKeyThatIssuerHasReplaced`, `TestWrappingKeyOfNewRootIsCurrentUntilItIsReplaced`, `TestChangelogListsDependentStepsInOrder`.
The tester's script passes unedited, in the old order, for a stolen and a lost key. So does a copy in the new order.
The check also showed that `TestMemberListChangesUnderLoadWithByzantineReplica` did not copy a new root's issuer wrapping key, as the docs require. It now does.
