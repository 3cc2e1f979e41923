# A false revocation could disable a company for good, or bring back a stolen key

**Found by** a model that reread journal 269 (K33), which held that a liar can only deny access and cannot falsify wrapping keys. Both effects showed in package tests.

| One approver lists | Effect | Now |
|---|---|---|
| A server's ID, such as `spiffe://org1.example/heptad/issuer` | No certificate or new root replaces that ID, and a later restore keeps the revocation. A mistaken `--revoke` did the same | The approval is invalid. No release's cluster ever revoked such an ID |
| The fingerprint of another company's latest wrapping key | The restore skipped that key, so new data keys were wrapped to the one that it had replaced | Keys are selected before other companies' revocations apply. A running cluster keeps a published key after that revocation too |

Revocations in the source and in the owner's approval still exclude a key. Earlier releases' plans keep their rules.

**Same mistake elsewhere.** Blocks and grant limits pass the principal checks of a live request. A false suspension ends as a true one does, by its owner or by f+1 companies.
The root replaces a falsely revoked CA or operator. What a victim cannot undo is the loss of a workload's or operator's name, and the quota that the records use.

**Evidence, reconsidered and not built.** Journal 269 dismissed signed requests because they prove only future withdrawals. That is weak: they would cover every restore from a source after the upgrade.
The obstacles are others:

- The log's request is no evidence. It omits the chain of a known signer, and the state keeps only fingerprints. Each revocation, block, suspension and removed grant would need a new signed statement with its chain.
- A removed grant leaves no record to hold it, so the state would need tombstones that are never removed, because any backup can be a source.
- A liar with a stolen operator key that was revoked after the source could still sign, and nothing orders its statement after that revocation.

A quorum's certificate on the disk's state would be sound, but checkpoints are certified only on request. Either design changes the clients, the state and the protocol. K33 stays open.

**Tests.** `TestApproverCannotRevokeIDOfServer` and `TestFalseRevocationReinstatesNoReplacedWrappingKey` fail without the fix. `TestRestoreSkipsWrappingKeyThatItsOwnerRevokes` passes with and without it.
