# AppRoles as ordinary values, with the issuers as their only readers

**Problem.** A job without a JWT could not log in, so all eight AppRole checks of a model tester's Vault installation failed, and each such client needed a new credential in a migration.
The constraints were: no change of a replicated rule, no secret ID at a replica, and a use that is spent exactly once with several issuers and two Byzantine replicas.

## Where the records live

| Option | Result |
|---|---|
| The issuer's Pebble database, as for enrollment tokens | Rejected. A secret ID would work at one issuer only, and a restored disk would forget spends |
| Rules in `issuer.toml`, and `SpendToken` for uses | Rejected. That operation keeps a record for at most 31 days, and has no count, list or destruction |
| A new table and new operations | Rejected, because it changes the rules |
| Encrypted values in a namespace of the company | Chosen. Quorum reads, compare-and-swap, expiry, quotas and backups all exist |

The issuer's role may read no value, so each issuer certifies an operator for itself and uses the public client. A workload with a grant would have had less access, but its CA can certify anything anyway,
`access apply --prune` would remove that grant, and any login rule or external CA that yields the name would obtain every secret ID's record.

Grants for provisioning jobs are in a second namespace, whose keys mirror Vault's routes. With one namespace, a broad grant on the routes would have covered the roles, whose writer can become any workload.
The mirror also let the policy translator treat an auth method as one more mount, in about 30 lines, with its wildcards, denies, templates and verification.

## Exactly once

Compare-and-swap alone gives at most once. But a caller repeats a call at the next issuer after 250 ms of silence, so one login could spend two uses, or be refused for the use that it had spent itself.
A late copy of a creation could also revive a one-use secret ID that had been spent and purged meanwhile.

The first idea was a list of recent key digests in each record. It needs a bound, beyond which it is wrong, and covers only logins. Instead every write saves its response under the HMAC of its request, in the same transaction and with version 0 as its condition.
A repetition conflicts or gets a refusal, reads that response, and returns it. That one mechanism covers logins, creations, destructions, unwraps and roles. A login's request includes the key to certify, so the agent keeps one key across its attempts.
It costs one key per write for a day, and no read unless the write fails.

Two traps were found by reading the data model, before any test: a soft delete leaves a key's version unchanged, so a spend also needs a condition on the value; and the deletion of a role takes several writes, so it must look for its own response first.

## Adoption

Vault 2.0.1 answers `secret-id/lookup` with the accessor, metadata, expiry and remaining uses, and with 204 for an unknown one. It locked a role after five failed logins.

| Option for a secret ID with limited uses | Result |
|---|---|
| Copy it | Each use could be spent once in each system |
| Spend its uses by logins at Vault | Exact, but each leaves a token there, concurrent attempts trigger the lockout, and a crash loses the credential |
| Save it, destroy it in Vault, then allow its uses | Chosen. Only a login at Vault between the lookup and the destruction is not counted |

A destroyed or spent secret ID leaves a soft-deleted key, or the next login would adopt it again. Vault's address and token are a record too, so no issuer needs a new file or a reload.

## Restore

The first design ended only limited secret IDs at a restore, to spare the clients. But the lost history can also hold the destruction of a stolen one, so each record has the cluster ID, and a restore ends all.
