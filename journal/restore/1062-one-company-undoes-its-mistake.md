# One company undoes its mistake with new versions

Only q companies together could use a backup, and that discarded everyone's later writes.

**The backup's data keys.** The cluster deletes a superseded data key that no value uses, which is the state soon after a purge.

| Option | Result |
|---|---|
| Use the cluster's wraps | Fails exactly when the backup is needed |
| Pass the wrapping or recovery key to the command | Moves the company's most valuable key to a laptop |
| The issuer opens a supplied wrap for anyone with access | A new grantee with a backup reads destroyed values |
| The same for the owner's operators only | Chosen. A wrap opens only under its own scope, so no other company's key is exposed |

**A delete looked like an expiry.** Both show `is_deleted` and a time, so a rollback would have revived expired secrets without an expiry.
The metadata answer now lists the expiry of deleted versions; stored records are unchanged.

**Time,** one run each, with all 14 servers and the command on 3 shared cores at a load average of 60 to 80:

| Keys | `kv import` | `kv restore` | `kv rollback --at` |
|---|---|---|---|
| 1 | | 0.13 s (no write) | 0.12 s |
| 20,000 of 100 B | 1.0 to 1.6 s | 2.9 s | 6.0 s |
| 100 of 500 KB | 2.2 to 3.5 s | 3.1 s | 3.8 s |

A rollback reads each changed key's metadata and version separately. A batched query would save about 3 s of the 6, and was not worth a new message.
