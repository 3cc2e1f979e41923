# Which caveats of secrecy and revocation break the brief

A model compared the 26 caveats on leaks and incomplete revocation (CAV-43 to CAV-68 of the list of promises) with the brief, by reading. The brief promises integrity: only admitted identities influence the store, one old key changes or hides nothing,
and a revoked key changes no state and counts toward no quorum. It promises no secrecy. 

**One broke it by default.** CAV-60: an agent's token could write for a second after the revocation of its earlier certificate. See [1790](../agent/1790-token-wrote-after-its-certificates-revocation.md).

| CAV | Caveat | Why the brief holds |
|---|---|---|
| 43 | Servers see names and sizes | Disclosure only |
| 44 | Any grant lets a company decrypt the scope | Disclosure only. Replicas still authorize each write |
| 45 | A removed reader keeps old data keys | It could read those values, and can write nothing |
| 46 | A snapshot reads a destroyed value | That read began before the destruction |
| 47 | Hosts hold plaintext; wraps are not post-quantum | Disclosure only |
| 48 | Destroyed ciphertext stays on disks | No read returns it |
| 49 | Leaving a group replaces no data key | Disclosure, with a replica's help. The expired certificate signs nothing |
| 50 | A provider's change or a logout ends no certificate | Neither is a revocation in the log. `workload revoke` and a block act at once |
| 51 | Clients check no server's certificate for revocation | A binding signs each connection's exporter value with the active signing key, so a channel key alone counts for nothing. A false issuer needs the real one's address, and only refuses |
| 52 | A renewal by v0.1.0 outlives an external CA | The issuer certified that key while the CA was valid, and the key is not revoked. No cluster since v0.2.0 creates one, and a cutoff ends them all |
| 53 | Revocations have a quota | The default is 16 GiB. A refused revocation has no revocation point, and listed IDs, root-signed certificates and cutoffs need no quota |
| 54 | Key revocations have a rate | Only a company's own commands empty its bucket, which delays its next one by a second. Six others can revoke meanwhile |
| 55, 56 | A restore can lose a withdrawal or a suspension | It follows the loss of more than f disks, which the brief excludes, and q companies accept the lost history. The cases that can be detected stay known issues |
| 57 | A revoked operator's enrollments and grants stay | They precede its revocation point. A thief who revokes each new operator holds a current key, and a new root ends that |
| 58 | A login can match any rule; a deleted pod's JWT works | No rule exists by default. Each is the company's own admission, and needs a bound claim unless it opts out. Choosing a rule [escapes no block](1783-omitted-group-escaped-its-block.md) under protocol version 2 |
| 59 | A provider's keys outlast its outage | It needs a rule, the provider's own key, and an outage from before that key's removal. `jwks_file` and a cutoff end it |
| 60 | A low quota delays the check; a batch token cannot be revoked | Neither is a default. A delayed check refuses the write, and a batch token ends with its certificate's revocation |
| 61 | Token keys and enrollment keys are powerful | Both are current keys. Token keys are optional, and the enrollment key's holder is a faulty replica, which sees ciphertext anyway |
| 62 | `--trust-writers` lets writers name variables | It is off by default, and concerns the reader's process |
| 63 | Delivered plaintext stays | The workload has read it while admitted |
| 64 | A new password closes no database session | That is the database's state |
| 65 | Key files are unencrypted | Whoever reads one holds a current key, which can be revoked |
| 66 | Old directories keep private keys | A recovery installs new keys before the replica votes, which retires those. A copy that runs beside the original is one of the f |
| 67 | A command line or `fmt` can show a value | Disclosure on the user's own host |
| 68 | The agent's socket and metrics are open | Each request for data needs a token, and metrics change nothing |

**Second reading.** A model reviewer agrees with these conclusions, without having traced each in the code, and adds three corrections. Rows 52 and 59 rely on a cutoff, which misses certificates that were issued while the clock was ahead (2005).
In row 51 the quorum, and not the binding, protects a party that lags on an epoch. Rows 55 and 56 are exceptions to the promise on revoked keys, and a lost suspension (56) has no test of its own.
