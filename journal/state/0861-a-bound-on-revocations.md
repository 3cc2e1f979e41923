# Revocations grew the state without a bound

**Found by** a model tester (`triage-12`): 10,000 permanent records in 15 s, under a quota of 128 KiB.

| Option | Verdict |
|---|---|
| Count them toward the storage quota | A grantee that fills that quota would prevent revocations |
| Remove a record once its certificate has expired | A fingerprint has no known expiry, and renewals name it |
| A quota of their own, and exempt kinds that each have a bound | Chosen: registered IDs, 4,096 certificates under the root, and a cutoff per role |

A cutoff needs the start of a series of renewals, so a renewal now copies that time. An unknown time counts as 0, which every cutoff covers.
The comparison uses `NotBefore`: adding the clock skew would let an external certificate escape that was not backdated.
The roles are separate, so that ending a stolen operator key does not end the fleet.

**The same mistake elsewhere.** Blocks were exempt from the quota without a limit, and the hash buckets of purged keys counted toward none. Both are bounded now.

**Open.** Audit anchors grow with the writes. Thinning them was considered and not built, because an export verifies against the anchor at its end.
An agent's token that has passed to a certificate of a later series outlives a cutoff between the two; this was read, not run.

**Tests.** `TestRevocationsAreBoundedByQuota`, `TestCutoffCoversSeriesThatBeganEarlier`, `TestEveryTableHasBound`.
