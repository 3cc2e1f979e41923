# A test of the whole migration: 44 checks, and then 45

Each engine had been tested alone. A model tester followed the guide's commands on an installation with five policies, AppRoles, Kubernetes roles, two KV mounts, transit, a PKI and PostgreSQL,
stopped Vault 2.0.1, and ran all 49 checks in one run. The clients were unchanged, and logged in with their old secret IDs: Vault's CLI, Vault Agent, hvac, node-vault, sops, OpenTofu and psql.

| Run | Checks that pass | The others |
|---|---|---|
| First | 44 | Three OpenTofu resources for policies and roles, and a child token with fewer policies, none of which is served by design; and a transit key in OpenTofu |
| With deletion | 44 | The same key, for another reason |
| Last | 45 | The first four |

96 reads and lists by four roles went to both servers. None was narrower, and none wider for a value. Twelve were wider for names and metadata, the approximation that the import reports.

## Bugs

| Effect | Cause | Fix |
|---|---|---|
| `vault_transit_secret_backend_key` failed | The agent refused `deletion_allowed`, and had no `DELETE`, so that a `read` on the mount could destroy nothing | The purge is the caller's own write in `NAMESPACE-keys`, which keeps that property. A soft delete was rejected, since it would block a replacement of the resource |
| It failed again | Version 5.9.0 of the provider sends `min_encryption_versoin`. Vault ignores unknown parameters, and the agent refuses them | An alias. The unit test of the first fix had passed; only the real client showed this |
| Step 3 failed | It asked for the token of a service account that no step had created. The guide's test has a fake `kubectl` | The step creates the account and its binding |
| OpenTofu had no token | The guide's agent has no `--token-file` | One sentence |

## A second installation: policies for leases

It had six database roles, five of them with direct grants and revocation statements, and twelve more policies: partial wildcards, `+` as the mount and as the role, `*` alone, a `deny` in the same and in another policy,
a more specific rule without `read`, the old `policy = "read"`, names that differ in case, and a trailing slash. Each policy's AppRole read `creds/` for ten names at both servers.

Exactly the same of the 120 requests obtained a user. Only refusals differed: an absent role under an expanded wildcard gets 403 for Vault's 400, and a trailing slash 400 for 403 or 404.

A `deny` on `sys/leases/renew` is reported as not migrated. By the code, its holder can then renew its own leases, up to the role's maximum.

## 500 policies and 100,000 keys

`BenchmarkMigration` ran once, on four cores that other tests shared. The translation took 9 s, and applying its 8,927 grants 3 s. The import was killed after 40 s, with its progress bar at 29,569 keys.
Its repetition found 29,824 unchanged, and created the other 70,176 in 142 s. A third run changed nothing in 139 s.
The verification of 1,004 identities took 79 s, and found none wider, none missing and 224 narrower. Only the last of those was read: the listing of a key that its policy denies.
