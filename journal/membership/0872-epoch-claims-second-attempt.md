# Epoch claims: the second attempt

triage-3 stays open, with its README row and expected-failure test. The deadline passed with about half of the code written and none of it tested, so none landed.
The design below comes from reading the code, and continues [871](0871-epoch-chains-and-pruning.md).

- **Claim.** A signing certificate names an epoch's number and digest, and the key's generation. A key of epoch 0 names the restore plan's digest, or zero, and all such signers must agree.
- **Verifier.** Generations do not suffice, because a revocation promotes the standby key within one generation. The key must be listed in every epoch of the chain that has its generation.
- **Other signing certificates.** The issuer also certifies a binding key in `obtainCredentials`, and recertifies overdue keys. Both need a claim that matches no epoch, or they pass for an
  earlier release's. A backup must then take its certificates from the log, as a receipt does, and not from `BackupPart.chain`.
- **Execution.** INSTALL-KEYS must refuse a wrong claim, behind a rules feature. Otherwise one Byzantine member invalidates every file that it signs.
- **Interim keys.** A barrier digest authenticates no epoch: a forger can invent one with that `parent_digest`. `AwaitedKey` must name the epoch that the barrier ended, and `IsVotingKey` must require that claim.

Two problems remain in this design.

- A member that never rotates makes the chain grow until it exceeds the size limit. An untried option is to start at the (f+1)th latest named epoch, and to require that it lists the older keys.
- Keys of earlier releases have no claim and can be from any time. The verifier can only name those signers, unless the trust file bounds them.
