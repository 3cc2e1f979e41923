# A test of database leases: six ways for a user to outlive its lease

A model tester read the code, and then used the unchanged programs: `heptad dev` with four replicas, two agents, PostgreSQL 15 and MariaDB, with curl and hvac.
The order of the steps held. Each bug was in a step that the fake store or the fake database always completes.

## Bugs

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| A full storage quota | No lease expired or could be revoked. MariaDB's users kept their logins | The mark before each drop is a new version | A purge by compare-and-swap replaces the mark, and the sweep repeats a failed drop |
| A backup job runs `FLUSH TABLES WITH READ LOCK` | It read 22 s after its expiry, and could log in again | The lock blocks `DROP USER`, and the kill came after that | Kill before the drop too |
| A PostgreSQL role has `IN ROLE` the administrator | Its session survived the revocation, and the role remained | The administrator must join the role to end its sessions, and PostgreSQL refuses the cycle | Revoke those memberships first |
| An open transaction has changed a table's grants | Of six expired users, three still had sessions after 25 s | Each `DROP OWNED` waited 10 s, one user at a time | After a slow, failed drop, disable the rest of the batch. All six sessions had then ended |
| `kv rollback` of a record whose drop is pending | The revoked lease was active again | Version 1 has no mark | Each write of a lease destroys its previous version |
| A MariaDB session is inside a routine of another definer | The revocation answered 204, and the session then read a table | `PROCESSLIST` shows the definer | None: known issue 195 |

## Rejected fixes

- **A mark that does not grow the usage,** as a purge and a put in one transaction. It would keep the record until the drop. But the revocation of a workload makes the data key stale, and the next put then needs room for a new one.
- **A short `lock_timeout` for `DROP OWNED`.** Concurrent grants on one table wait for each other, so ordinary revocations would fail under load.
- **MariaDB's `KILL CONNECTION USER name`.** It missed the session in the routine too.

## What held

- Six hvac clients for 60 s, with 19 kills and pauses of the agents and the databases: 788 leases, 355 renewals and 356 revocations. No login succeeded after a 204, and no user or record remained. No log had a password, with every statement logged.
- A restore from a backup, after which a rotator dropped the five users from before and after the backup, and kept a user with a similar name. That took 30 to 40 s, beside the old cluster's agents.
- A removed grant refused the next call. Without a quorum, a creation, a renewal and a revocation answered 503.
- A user's own change of its password, a deleted role, a deleted record, and a connection that was purged and saved again. The last was a wrong guess: versions continue after a purge, so the cached connection is replaced.
- Role names with quotes, slashes and dot segments, a role whose name extends a granted one, unknown parameters and extreme increments.

## Leads

- `revoke` answers 204 for any unknown ID under a granted role, also for one that Vault has issued, whose user remains.
- `HEAD` on `creds/ROLE` answers 200, and creates a user whose password nobody has.
- `kv restore --from-backup` of a record whose drop is pending, a deleted `installation`, and a user's prepared transaction were not tried.
- Nor were MariaDB's password validation plugins, which may refuse a hash, or the import of roles and policies from a real Vault.
