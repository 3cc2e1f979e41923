# The put permission and the workload list

## A permission that destroys nothing

Denying purge, destroy and metadata updates is not enough: ten puts prune every earlier version of a key.

| Option | Why not |
|---|---|
| Refuse a put that would prune | A rotation job fails at its eleventh run |
| Prune only versions that were replaced a month ago | A thief who waits still destroys them |
| **Never prune; refuse at 1,000 versions** | Chosen. A daily rotation lasts 2.7 years, and any put with the write permission prunes |

It cannot soft-delete either, which keeps the rule to one sentence. It can install a stale data key, or it could not put after a revocation. An expiry on its put cannot bring
forward the purge of a temporary key, which follows the *latest* expiry.

## Which workloads exist

Nothing recorded them. An issuer keeps no names, and a company may have several. The log knew only revocations, and signers until their certificates expire.

The state now has a record per identity, from its enrollment token or its first write. That write is also what refuses a token for a revoked name. Registering every login would make
logins wait for consensus, and reads cannot write, so an identity that got its certificate otherwise and only reads is missing. So are those of v0.1.0, until a new certificate of theirs writes.

That is why `workload revoke` of an unknown name still revokes it, and says that it was never seen. Refusing would fail in the emergency in which the name is right.

Records are never removed, and count toward the quota. Above the quota none is added and nothing fails, because the list decides no access.

## Naming the limit

The client checks most limits before it sends. Each of the six that only the state can check has a code of its own, which needs no new field in results or receipts.
