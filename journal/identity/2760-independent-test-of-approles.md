# An independent test of AppRoles

A model tester that had not written [the feature](2700-approle.md) read its code, and then used the unchanged programs: `heptad dev` with four companies and two issuers each, one agent, and Vault 2.0.1 as a client and as the source of an adoption.

## What held

For 75 s, three workers created wrapped secret IDs with 1, 2, 5 or unlimited uses, raced three unwraps of each, and then raced three more logins than it had uses. Meanwhile an issuer was killed 11 times and paused 30 times, and a replica was paused 5 times.

| Check | Result |
|---|---|
| Wrapping tokens that unwrapped exactly once | 850 of 850 |
| Limited secret IDs with exactly as many logins as uses | 685 of 685 |
| Unlimited secret IDs refused right after their destruction | 165 of 165 |
| Logins without a verdict | 0 of 4,095 |
| Those secret IDs and tokens in any server's files or logs, the agent's metrics or the audit of reads | None |

In single trials, the agent's shortcut refused an expired secret ID, a deleted role and a revoked workload, and dropped a removed group. Renewals ended at `token_max_ttl`. Another company saw no role and no record. The guide's first example worked as written.

## What did not

| Defect | Cause | Change |
|---|---|---|
| Every replica logged a secret ID that was passed as an accessor. In Vault both are UUIDs | The issuer read the key that has the accessor's name | It lists from the first four characters, and names only a key that the list has shown |
| `kv rollback` returned a spent use, `kv restore` revived a destroyed secret ID, and `namespace grant` gave the records to another company, all without a warning | The records are ordinary keys, and `access export` shows their namespace like any other | The client refuses grants there, and writes except purges |
| After `role delete` and `role create` with the same role ID, a destroyed secret ID was adopted again, and logged in | The deletion purged the keys that prevent that | The deletion leaves its time, and no secret ID that Vault created before it is adopted |
| Of two concurrent `role update` commands, one was lost although both succeeded, in 10 of 10 pairs. So a removed group could return | The command read the role, and replaced it without a condition | `UpdateAppRole` sends the role that it expects, and repeats after a conflict |
| A grant on `approle/role/billing/` created secret IDs for the role `approle/role/billing/admin` | That role's mount lies under the other's routes | Only a mount's first segment can be `role`. The agent could not address such a role's routes anyway |
| `workload revoke` of an unfamiliar operator from `workload list` ended all AppRoles, until a new CA | It was the issuers' own | The client refuses it |
| At a full quota, a role cannot be deleted or narrowed, nor an adopted secret ID destroyed | Each saves a new version or its response | Open, as known issue 100. The error is clear, and the destruction of a generated secret ID works |

Rejected for the first: HMACs as the names of accessors, because a list of accessors would then read every value. Rejected for the second: a record that names its own version, so that the issuer detects a copy. A new key's version is not known before the write, and an undelete changes no version.
Rejected for the third: keeping the deleted keys, which would take two keys of the quota for each secret ID forever. The first version of that fix left the time at every deletion. The test of the migration guide then failed:
it deletes a role that has adopted nothing, applies the file again, and expects its clients to log in. So only a role that has keys of secret IDs leaves the time.

## The issuer as an operator

The choice stands. An issuer holds a CA that can certify operators, and the company's wrapping key, so its thief gains nothing from it. For the same reason the revocation of that name protects nothing. It has three costs:

- The replicas cannot tell the issuer from a person, so the refusals above are in the client. A client of v0.5.0 lacks them. A rule that reserves the namespace for the issuer's own role would enforce them, and would make the operator unnecessary.
- The cluster's audit log names the issuer, and only the issuer's log names the caller.
- Logins and provisioning jobs now cause writes at the rate that is reserved for operators and issuers. Whether they can delay an operator's commands was not measured.

## Leads without a test

- A refusal, and a `role apply` that changes nothing, save no response. A copy of that request that a paused issuer executes later could then take effect, after another operator's change.
- After a restore, a secret ID that had been adopted is not adopted again, while `adoption status` lists it. One that was destroyed before its adoption is, since that mark has the earlier cluster's ID.
- A custom secret ID that is destroyed while no adoption runs leaves no mark, so a later adoption takes it if Vault has the same.
- A secret ID that is passed as the role's name still reaches the replicas as a key's name.
- The time of a role's deletion is the issuer's, and is compared with Vault's clock.
- Not run by hand: the build with the tag `exchange`, a crash of the agent or of Vault during an adoption, several agents, batch tokens, and imported wildcard policies (only read).
