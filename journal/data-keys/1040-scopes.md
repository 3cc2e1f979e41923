# A service with one grant could read a whole namespace

## Problem

A model tester granted a service `org1/default`, as the docs showed, and the service read payroll's password. Isolating 500 services took 1,000 commands.
The only other role was the operator, which reads and purges everything.

## Options

Only the chosen ones were built; the others were rejected on paper.

| Question | Option | Verdict |
|---|---|---|
| What limits a grant | An access check alone | A grantee and one Byzantine replica decrypt the namespace |
| | Derive or wrap a prefix's key under the namespace's | Each outer rotation must then rewrite all inner keys, and an inner grantee cannot rotate |
| | **A data key per scope, wrapped to issuers** | Chosen. It reuses commitments, wraps, repairs and pruning |
| Where grants are stored | In the namespace's record | 1,024 grants at most, and each install rewrites all of them |
| | **One `NamespaceRecord` per scope, in the same table** | Chosen. A company's removal, a restore's withdrawals and holds already scan that table |
| Finding a key's scopes | A list of names in the namespace | Needs a limit, and is decoded again after every change of access |
| | **A lookup per segment, filtered by two 64-bit sets of lengths** | Chosen. A namespace without scopes pays one comparison |
| An outer withdrawal | Rewrite each inner scope | Its work has no bound, so a revocation could fail |
| | **A counter per scope, whose outer sum each install stores** | Chosen |
| Expiry | A timer alone | Timers lag when many are due, and a write would meanwhile use a key that the grantee holds |
| | **Apply expiries at each load; the timer only saves** | Chosen. `TestGrantExpiresOnTimeWhileTimersLag` |
| `audit`, `backup` | New certificate roles | No groups, no expiry, and withdrawal only by a permanent revocation |
| | **Grants on the scope `company/`** | Chosen |

- `admin`, `audit` and `backup` go only to the owner's identities, because a withdrawal is journaled at its signer's issuers, and a restore reads the owner's.
- A deletion requires explicit removals of the grants, which the client sends with it. So locks, journals and audit logs need no new kind of withdrawal.
- A deleted namespace leaves one record with its highest data key version. Clients cache keys by name and version, and would otherwise encrypt under a deleted key.
- A limit in a restore has no time, so a lost write that gave a grant an expiry counts as its removal.
- The state does not know a group's members. Revoking any workload of a company makes stale every key with a grant to one of its groups.

## Measurements

The machine was shared, with load averages of 70 to 250 on 32 cores, so all wall times are upper bounds.

`BenchmarkAuthorizedGet`: one replica's evaluation with 500 services, on one core. The minimum of 120 short runs, in ns, with builds alternating.

| Get of a digest | Series 1 | Series 2 | Series 3, with the chain filled in place |
|---|---|---|---|
| Before this change, namespace grant | | 396 | 403 |
| Namespace grant | 462 | 452 | 447 |
| Prefix grant | 483 | 482 | 465 |

A prefix costs 4 to 7% more than a namespace, and 3% with the value (839 and 865 ns). Every get became about 45 ns slower. Filling the chain in place gained 5 to 17 ns.

`BenchmarkAccess`: one run, with 14 server processes and the client on 3 cores.

| Step | Time |
|---|---|
| 20,000 namespaces with one grant each | 4.0 s |
| 500 grants on empty prefixes | 0.38 s |
| 500 grants to another company on prefixes with 20 values each | 5.2 s |
| One grant on a prefix with 10,000 values | 1.9 s |
| Another company's first grant on a namespace with 1,001 scopes | 2.9 s |
| 20,000 puts in transactions of 512: in one scope, and in 501 stale ones | 1.1 s, 3.1 s |
| The grants of one grantee, among 21,000 scopes | 0.14 s |
| Median get through the client: namespace grant, prefix grant | 620 µs, 624 µs |

The review scans the scopes' records. At 0.14 s, an index by grantee is not worth its table.

## Failures and wrong guesses

- `TestAuthorizationMatchesModel` found a violation of R4 in its 64th case. An expiry has no sequence number, so its denial used the grant's plus 1. After a block, an unblock and an expiry, the
  denial recurred with the block's last change. A denial now also covers the last unblock.
- The digest cache's answer omitted `NextExpiryNs`, because no cached value expires. A cached value's grant can.
- Operators lost their backups in a first draft: the company scope has no record before its first grant. An existing fault test caught that.
- A value that was deleted before the first grant and undeleted after it was first only documented as unreadable. A model tester showed that it ended the grantee's `sync` of the whole prefix.
  The undelete's result now tells the client to save the value again, and a snapshot reports any remaining one as unreadable.
- The same tester found that the grantee of one key could use neither `exec` nor `sync`, which list a prefix. They now take `--key`. Falling back to the key after a denial would have made a command's
  meaning depend on who runs it.
- It also found that a repeated `access apply` skipped grants whose wraps were interrupted. A granted scope now stays marked until the scopes inside it have their wraps, and the list of grants shows that mark.
  Looking for missing wraps instead would report a version without a valid wrap for ever.
- The issuer first confirmed an administrator with one sequential read per namespace within 300 ms, and so lost 25 removals at a round trip of 40 ms. The reads are now concurrent, and get 10 s.
  Accepting after a timeout, as for operators, would let any workload displace the journal.

## Limits

- A transaction with several puts in a namespace with scopes takes a second round trip for its key checks.
- A value that the grantee itself undeletes after the first grant stays under the outer key until it is put again.
- The simulator has no restore. The property test and `TestRestoreKeepsAdministratorsWithdrawalsOnScopes` cover restores.
