# Database leases: no user outlives its lease

**Problem.** A lease is a record in the cluster and a user in a database. No transaction spans both, and any process can stop or stall between them.

## Order of the steps

| Option | Flaw |
|---|---|
| Create the user, then save the lease | A crash leaves a user that only a sweep finds, and the sweep cannot tell it from a creation in progress |
| Save, create, read the lease again, answer | A revocation in between finds no user, and reports success. The user then appears, though with a password that nobody has |
| Save, lock the name in the database, read the lease again, create | Correct. It has one more read, and leaves a record when the database is down |
| **Lock the name, save, create** | Chosen. Whoever sees the record finds the lock taken or the creation finished. The lock ends with its connection, and so does every chance of the statement |

The end is the same for an expiry and a revocation: mark the record by compare-and-swap, drop under the lock, purge the record. The mark costs one write per 64 leases, and settles the race with a renewal without trusting any clock.
A sweep lists the users first and reads their records afterwards, so a missing record is a lost one.

The cluster's own expiry of values was no option, since the record must outlive the drop.

## Whose users

A name has 32 characters, MySQL's limit: `hp_`, 30 bits of the cluster's ID, 70 random bits, and a 45-bit checksum under a random value in the namespace. A prefix alone would match a user that somebody names after a lease.
A restore keeps that value and changes the cluster's ID, so its users are recognized as those of another cluster with the same records.

A restore can lose a revocation whose drop is pending, so it ends every lease. But a restored copy of a live cluster looks exactly like a successor.
Only the database can tell them apart: each reaper with a quorum keeps one connection that shows its cluster's tag, and another cluster's users are dropped after 15 s without one.
A table of heartbeats would need a schema, and clocks. The remaining limits are in the manual: a backup from before the first role, and a copy that runs while the original's agents are stopped.

## A user that resists its drop

- It can hold the lock of its own name. So an existing user is dropped before the wait for the lock.
- In PostgreSQL it can lock its own role's row, by changing its password in an open transaction. So one query ends its sessions and then disables it.
- It can show the old cluster's tag. So the sessions of `hp_` users do not count.
- It can own objects. `DROP OWNED` would delete an application's tables, and `REASSIGN OWNED` to the administrator would run its `SECURITY DEFINER` functions with those privileges. So it stays disabled, and the drop is repeated.
- Without `PROCESS`, MySQL hides other users' sessions and reports no error. So each connection first reads a table that needs that privilege.

MySQL has no absolute expiry, and a user with an expired password can set a new one. There only the drop ends access, which is why every agent of a mount is a reaper, and a rotator can be one.

## Passwords

Vault's roles are SQL with `{{password}}`. Running it with a temporary password and then setting the real one would work for any statement, but MariaDB logs the temporary one, which stays valid after a crash.
So `{{password}}` is accepted in one clause only, where PostgreSQL and MariaDB get a hash. A syntax error quotes a truncated statement, so an error is cut at the first four characters of the secret.

## Tokens

Vault ends a lease with its token. Here tokens exist only in one agent's memory, and an agent also evicts them. Ending leases at each eviction or restart would cut off running applications.
So a lease belongs to an identity, and the issuing agent also ends it when the token expires or revokes itself.

## Mass expiry

A reaper has one connection per database, and pauses after each batch for as long as the batch took. `BenchmarkMassExpiry`, with PostgreSQL 15, seven replicas, the agent and the load on two cores, at load averages of 70 to 250:

| Call, median and 99th percentile | Before | While 10,000 users are dropped | After |
|---|---|---|---|
| Read | 4.1 ms, 23 ms | 6.5 ms, 38 ms | 3.9 ms, 20 ms |
| Write | 28 ms, 68 ms | 39 ms, 146 ms | 27 ms, 61 ms |
| A lease and its revocation | 109 ms, 205 ms | 150 ms, 451 ms | 107 ms, 146 ms |

The drops took 272 s. No call waits for the reaper's connection, but all share the two cores with the server that drops. One run cannot separate that from the machine's load.
A longer pause would lower the effect, and lengthen the time for which MySQL's users outlive their leases.
A run with MariaDB was stopped after 520 s in all, while the drops were in progress, so it has no figures for them.

## Checks

The six database checks with Vault's CLI and Vault Agent pass. Eight mutations of the worker, the manager and the revocation each fail a test on the fake engine.
After a real restore of four companies, the agent dropped a user from before the backup and one from after it in 16 s, and kept a new one.

## Mistakes

- A rotator with only `lease_namespaces` panicked in a check that assumed one rotation. The test against real servers found it.
- `allowed_roles` was first matched with wildcards only at its ends. The migration test now compares a wildcard in the middle with Vault's answer.
