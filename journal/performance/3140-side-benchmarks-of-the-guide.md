# Side benchmarks that the guide held

Seven pages of the manual each ended with a benchmark of one feature. All were measured before independent requests became the request path,
and most on shared, loaded cores, so they no longer describe the product. They are kept here with their commands, and were not measured again.

## Access files

With 20,000 namespaces in the cluster, a file for 500 services and 25 teams is applied in 0.4 s, and `diff`, `export` and `list` take under 0.2 s each.
These are the longest of three runs, with all servers on three shared cores of an AMD EPYC:
`go test ./internal/testing/endtoend/login -run '^$' -bench AccessCommands -benchtime 3x`.

## AppRoles

A login takes three quorum round trips, and a limited use adds a write. The cost doubles at an agent that has no session of the workload, or that returns batch tokens.

These are the ranges of two to five runs with 64 callers, 20 roles and 400 secret IDs. Vault's development server, which stores nothing on disk, or all seven companies and the agent, shared three cores of an overloaded AMD EPYC:
`go test ./internal/testing/endtoend/migration -run '^$' -bench AppRoleLogins -benchtime 2000x -vault "$PWD/bin/peers/vault/bin/vault"`.

| Secret ID | Server | Logins per second | CPU time per login | Of that: agent and issuer |
|---|---|---|---|---|
| Unlimited | Vault 2.0.1 | 640 to 1,280 | 1.1 to 1.6 ms | |
| | Heptad | 350 to 570 | 2.8 to 3.5 ms | 1.2 to 1.4 ms |
| Limited | Vault 2.0.1 | 590 to 920 | 1.3 to 1.6 ms | |
| | Heptad | 56 to 78 | 15 to 21 ms | 3.8 to 5.0 ms |

## CSI volumes

On loopback, with seven replicas on a 32-core virtual machine at a load average near 200, `go test ./internal/server/csi -run '^$' -bench Mount -benchtime 200x` gives:

| Volume | First mount with its login: median / slowest | Rotation poll: median / slowest |
|---|---|---|
| 5 secrets of 64 B | 8 / 31 ms | 4 / 39 ms |
| 256 secrets of 64 B | 28 / 216 ms | 10 / 129 ms |
| 3 secrets of 1 MiB | 90 / 309 ms | 32 / 105 ms |

## Transit

These are the items per second of three alternating rounds, with 64 callers, 64-byte values and `aes256-gcm96`. The callers shared two cores of a loaded AMD EPYC with Vault 2.0.1's in-memory development server, or with one agent and all seven companies:
`go test ./internal/testing/endtoend/migration -run '^$' -bench Transit -benchtime 1000x -vault "$PWD/bin/peers/vault/bin/vault"`.

| Items per call | Vault encrypts | Heptad encrypts | Vault decrypts | Heptad decrypts |
|---|---|---|---|---|
| 1 | 440 to 990 | 3,200 to 4,100 | 610 to 1,400 | 2,400 to 4,600 |
| 100 | 52,000 to 60,000 | 169,000 to 226,000 | 46,000 to 63,000 | 181,000 to 235,000 |
| 1,000 | 121,000 to 127,000 | 419,000 to 493,000 | 115,000 to 120,000 | 492,000 to 533,000 |

Each call also waits for one round trip to a quorum, which was on loopback here.

## Logins at an agent

With 10,000 workloads logged in, an agent's heap grows by about 60 MiB: `go test ./internal/server/agent -run '^$' -bench Logins -benchtime 1x`.

## Migration from Vault

These are the times of one run with 500 policies, 500 roles and 100,000 keys, which yield 15,956 grants. Vault's development server, all seven companies and the command shared three cores of a loaded AMD EPYC:
`go test ./internal/testing/endtoend/migration -run '^$' -bench Migration -benchtime 1x -timeout 20m -vault "$PWD/bin/peers/vault/bin/vault"`.

| `access import-vault` | `access apply` | `kv import-vault` | The same again | `access verify-vault` |
|---|---|---|---|---|
| 8 s | 7 s | 157 s | 128 s | 47 s |

## The audit stream

In one run of 30 s at 30,000 reads a second, on an idle machine with 32 cores, the command ended 1.7 s behind and missed no read. It merged 626,000 records per CPU second, which are
89,000 reads on seven replicas. On two busy cores of an AMD EPYC it merged 419,000.
`go test ./internal/testing/endtoend -run '^$' -bench AuditFollow -benchtime 1x` measures this.

## Rotation of database passwords

`make bench-rotator` alternates between PostgreSQL 15 alone, which changes 10,000 passwords and accepts their logins on 16 connections, and `heptad rotator rotate --all`.
The server, the rotator and the whole cluster shared three cores of a 32-core virtual machine, at load averages of 50 to 230. The figures omit the third write of each rotation, which confirms its publication.

In four runs, recorded in ab8a9c31, PostgreSQL alone changed 146, 167, 176 and 143 passwords a second, and the rotator 109, 102, 115 and 83.

`heptad rotator status` takes 0.9 to 1.6 s for those credentials. From the start of a write to its last event at the agent takes 20 ms for one key, and 85 ms for 500
(`go test ./internal/server/agent -run '^$' -bench Events -benchtime 8x`).

## Database leases

Latency of an agent's other calls while 10,000 [leases](../../docs/guide/database-leases.md) expire at once, as median and 99th percentile. The database, the agent, the load and the whole cluster shared two cores of a 32-core virtual machine, at load averages of 70 to 250.
The figures, recorded in d92163e7, are from one run of `go test ./internal/testing/endtoend/databases -run '^$' -bench MassExpiry -benchtime 1x -timeout 1h -v -servers postgresql`.

| Server | Phase | Read | Write | A lease and its revocation |
|---|---|---|---|---|
| PostgreSQL 15 | Before | 4.1, 23 ms | 28, 68 ms | 109, 205 ms |
| | During the drops, 272 s | 6.5, 38 ms | 39, 146 ms | 150, 451 ms |
