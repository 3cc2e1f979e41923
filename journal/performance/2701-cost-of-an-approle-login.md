# The cost of an AppRole login

**Target.** Twice Vault's throughput on the same cores. **Missed:** Heptad reaches about half of it, and a tenth with limited uses.

**Method.** `BenchmarkAppRoleLogins`: 64 closed-loop callers, 20 roles and 400 secret IDs, on the default request path. Both systems and the load generator were pinned to three cores of a machine with a load average of 140 to 190,
so all CPU times are inflated, and only their ratios carry over. Vault ran its development server, which has no disk and no replication. Rounds alternated between the two.

| Login | Logins per second | CPU µs: agent | Issuer | Seven replicas | Total |
|---|---|---|---|---|---|
| Vault, unlimited, 5 rounds | 638 to 1,277 | | | | 1,147 to 1,595 |
| With a certificate for each, 2 rounds | 179 to 216 | 1,413 to 1,733 | 1,627 to 1,693 | 3,507 to 3,787 | 6,547 to 7,213 |
| On an existing session, 5 rounds | 347 to 566 | 640 to 900 | 447 to 553 | 1,615 to 2,105 | 2,795 to 3,535 |
| Vault, limited, 2 rounds | 587 to 922 | | | | 1,310 to 1,550 |
| Limited, 2 rounds | 56 to 78 | 1,505 to 2,085 | 2,320 to 2,925 | 11,270 to 15,740 | 15,095 to 20,750 |

Vault took 1,240 to 1,520 µs beside the rounds of the second row, so the machine was about a fifth slower then.

## What was changed

The first version obtained a key and a certificate for every login, and then discarded both, because an agent's logins of one workload share a session. Now an agent that has such a session only asks the issuer to check the secret ID.
That removes the key, three signatures, several parses of the chain and one of four quorum round trips, and halves the CPU time. Nothing is cached: each login still reads the role, the secret ID and the revocations after it has arrived.
A limited secret ID takes the full path, since its key identifies the spend.

## What stands in the way

- Each login has three dependent round trips to seven replicas. With 64 callers spread over three stages, few requests share a message: about half of each replica's and of the issuer's samples in `perf` were system calls.
  The replicas alone cost more than Vault's whole login, and the agent and issuer together about as much. The target needs 600 µs in all.
- Not tried: one multi-get for all logins that wait at an issuer, and one admission read for all that wait at an agent. Either trades latency for batching.
- The limited login was not profiled. Each is its own transaction of three operations. Spending the uses of all waiting logins in one transaction is the obvious next step.
