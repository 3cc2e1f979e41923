# Batched AppRole logins

**Target.** Twice Vault's throughput on the same cores. **Missed:** 1.2 times, up from half. With limited uses it is 0.26 to 0.37 times, up from 0.07 to 0.10.

**Method.** `BenchmarkAppRoleLogins`, as in [the first measurement](2701-cost-of-an-approle-login.md), on four cores of a machine at load averages of 100 to 140. Each row has three rounds that alternate with Vault's in-memory development server.

| Login | Logins per second | Vault beside it | CPU µs: agent | Issuer | Seven replicas | Vault |
|---|---|---|---|---|---|---|
| Unlimited, before | 1,531, 1,171, 973 | 3,080, 2,227, 1,967 | 450 to 806 | 306 to 352 | 1,050 to 1,476 | 870 to 1,224 |
| Unlimited, after | 3,228, 2,891, 2,907 | 2,767, 2,343, 2,373 | 229 to 269 | 105 to 108 | 383 to 404 | 1,021 to 1,218 |
| Limited, before | 236, 161, 129 | 2,361, 1,797, 1,779 | 1,130 to 1,708 | 1,588 to 1,772 | 9,216 to 11,570 | 1,118 to 1,434 |
| Limited, after | 596, 527, 657 | 2,145, 2,059, 1,792 | 449 to 466 | 341 to 368 | 2,981 to 3,320 | 1,292 to 1,415 |

## Design

The agent collects the logins that can share a session. One call of an issuer checks up to 64 with one multi-get, while one frame confirms each distinct session's admission. The limited ones then join a second kind of batch, whose spends are one transaction.
The two kinds are separate, so that an unlimited login waits for no write. Nothing is cached: each batch starts after its logins have arrived.

A batch handles only the regular case. For a wrong, unadopted or locked secret ID, a conflict or a full quota, it leaves the entry empty, and the ordinary login decides.
That is safe because both paths save the response under one name, the HMAC of the login's public key and credentials, in the spend's transaction. A login that has spent its use in a batch finds that response.
So the batch needs no retry, and no second proof of "exactly once". Its key is unproven, which yields nothing: a certificate still needs the private key.

The issuer's 1,024 striped locks became one lock per name. With 64 logins in flight, false collisions would have sent several percent to the path that costs four times as much.

The price: a login can wait 10 ms for its batch, and a spend 25 ms more, but only while another batch is running. An anonymous call of an issuer now tests up to 64 secret IDs. One conflict sends a whole batch of spends to the ordinary path.

## What each change gained

One or two rounds each, as total CPU time of an unlimited login over Vault's in the same round:

| Change | Ratio |
|---|---|
| None | 1.9 to 2.2 |
| Batches | 0.96 |
| No scan of the workload's 1,024 tokens for each new one, which was 15% of all samples; and an admission read without the member list | 0.78 |
| The admission reads in one frame | 0.69 to 0.74 |
| Dropped: a wait of 500 ms for the previous batch. The replicas' time fell by a sixth, but so did Vault's in that round | 0.93 |
| A bound, not a candidate: no admission read | 0.63 to 0.66, at 1.2 to 1.3 times Vault's rate |

## What stands in the way

- 64 closed-loop callers make batches of 26, and the agent admits no more logins at once. Each batch costs the replicas about 10 ms for three requests. Evaluation is about a quarter of that; the rest is mostly system calls and wake-ups.
- The agent's HTTP server and tokens, the issuer and the load generator take about 450 µs without any replica. Twice Vault's rate leaves about 600 µs in all.
- A limited login is a replicated write with three syncs on seven replicas that share the cores, beside a Vault without a disk. A transaction holds about 26 spends.
- The company's revocation sequence could replace the admission reads by one. That would be a cache of an authorization, for the gain of the table's last row.

The agent keeps 1,024 tokens per workload, so this benchmark evicts tokens that Vault keeps.
