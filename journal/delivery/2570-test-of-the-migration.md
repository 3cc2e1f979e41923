# What a second installation showed about the migration from Vault

A model tester followed the guide with Vault 2.0.1, four companies as processes, and an installation with nested mounts and unusual names. It had written none of the code.

## The grant's rewrite of imported keys

| Tried | Result |
|---|---|
| Destroyed, deleted and expiring versions, custom metadata, `cas_required`, `max_versions` below the number of versions | Kept |
| A grant on 400 keys, killed twice, beside two writers, an export loop and `sync` | No value or put lost, no export without a key, and `sync` changed only the files of the puts |
| `kv rollback --at` a time between import and grant | **Wrong.** Each key looked new: an overwritten one was "kept" with exit status 0, and `--delete-new` planned to delete every live key |
| A native version number from before the grant | **Not found.** The value has a higher number. Still so, and now stated in the guide |
| An import that corrects shifted numbers (found by reading) | **Lost** each value that Vault had soft-deleted, which only the replaced history could return. It now takes those from there |

| Option for the rollback | Verdict |
|---|---|
| Replace a version's ciphertext in place | It would keep times and native numbers, and end known issue 93. But replicas cannot compare plaintexts, so an administrator could change the value behind a number and a time |
| Append the copies without a purge, and let a put set the base version | It keeps the originals and is the better design. It changes execution, and the agent assumes that no retained version is below the base. Not built |
| **Skip the key, and name the time of the rewrite** | Chosen. A rollback to that time, or a restore from a backup, returns the imported value |

The rewrite now always leaves an import ID on the metadata, because later puts can prune every version that has one.

## Wider access

Real logins to Vault found what the random policies could not, since those have no identity store and only lower-case names. `verify-vault` shares the importer's model of these, so it cannot report them.

| Construct | Vault | The translation was |
|---|---|---|
| An identity group with the policy `Restriction` | Keeps the name as typed, and applies `restriction` | Without its deny |
| An alias `billing` for the role ID `Billing` | One entity, since aliases ignore case | Without the entity's deny |
| A claim that is bound to `+`, in a template | Denies | A wildcard over every user's prefix |
| A `user_claim` with braces, or with a leading slash and no JSON Pointer | A literal name | Other claims. Now unsupported |
| A changed key of a version 1 mount, imported again | Has forgotten the old value | Readable as version 1. Now soft-deleted |
| A JWT without the `groups_claim` | Refuses the login | Accepted. Still so, with a notice: a glob for it would refuse an empty array, which Vault accepts |

Nothing was found in policy names, paths and bound claims with quotes, newlines, `..` or TOML syntax. A grantee of `list` got no value from the commands or the agent, and lowering `read` to `list` made the data key stale.
By reading: that lowering did not count as a withdrawal, so an exhausted quota of writes refused it (`TestChangeLogIsBoundedByStorageQuota`).

Of 27 variants of a generated access file, 18 gave the same plan and 9 malformed ones were refused. Login rules with CRLF load. With a byte order mark in the middle of `issuer.toml`, the issuer names the line and keeps its rules.

## Time

20,000 keys with one version. Vault, four companies and the command shared three cores of a loaded machine. Each figure is one run, except the range.

| Command | Wall time | CPU: Vault | Replicas | Command |
|---|---|---|---|---|
| First import | 12.6 s | 20 s | 4.5 s | 7.4 s |
| First grant, one transaction per key | 20.7 s | | 43 s | 8.9 s |
| **First grant, about 100 keys per transaction, and one read less per key** | 8.8 s | | 14 s | 3.8 s |
| Repeated import | 13 to 17 s | 19 to 24 s | 9 to 12 s | 8 to 10 s |

**A wrong guess.** The repeated import first took 23 s and seemed to wait for round trips, but a build was sharing its cores. With 256 keys in flight it took 13.0 and 14.3 s, against 13.4 s with 32, so that change was dropped.
Its three cores are full, and over half of that is Vault's two requests per key. Only trusting the import ID would remove one, and this import is the last comparison of values before Vault stops.
