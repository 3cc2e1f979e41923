# A grant shifted the version numbers of imported keys

**Problem.** After `kv import-vault`, the first grant on a prefix saved each current value again as a new version. The grantee was denied
version 1, and after the next import, Vault's version N was number N+1: a client that pinned version 2 got the previous password.

**Options.**

| Option | Why not |
|---|---|
| The agent derives numbers from import IDs | A delete or metadata update clears the ID, so numbers would move later. Earlier versions stay denied |
| The import gives every key its own scope, so that no grant copies | One data key and one issuer call per key, and twice the quota |
| Only the next import repairs the key | Wrong between the grant and that import, and for good if Vault is off |
| A put that replaces a version's ciphertext in place | The cleanest result, with no limit. But it changes execution and makes a saved version mutable |
| **The grant purges the key and saves its history again** | Chosen: the agent's numbers restart after a purge, and the protocol does not change |

**Costs.** Each pruned version needs an empty put, so a history above about 500 versions or 2 MiB does not fit into the transaction. Several
transactions could lose versions in a crash, so the grant then copies as before and warns, and the next import refuses to append.
The versions get the grant's creation time, so `kv rollback --at` cannot name a time before it.

**A trap.** A grantee with `write` can set an import ID on a version that it cannot decrypt, and the next grant would have shared that version.
So the rewrite needs scopes that have never had a grant (`testGranteeCannotForgeImport`).

**Tests.** `testGrantKeepsImportedNumbers`, in four orders. Two earlier tests had asserted the shifted numbers.
