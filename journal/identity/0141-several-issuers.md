# Several issuers per company

## Problem

With all seven replicas serving and one issuer stopped, that company's new processes could read nothing. An issuer has two kinds of state:
spent tokens and the replica's WAL position. Everything else follows from its key files and the cluster.

## Calls

A caller starts at a random issuer, stays with the last one that answered, and also asks the next after a failure or 250 ms of silence. An
issuer without a quorum, or with an outdated wrapping key, counts as failed. Every call was already safe to repeat.

## One-time tokens stay one-time

| Option | Verdict |
|---|---|
| Share the token secret, and replicate spent tokens between issuers | Rejected. Two issuers cannot both survive one's failure and agree across a partition |
| Spend each token by a write to the cluster | Not built. It is available and sound, but adds a replicated table with expiry, and a write per enrollment, for the path that logins now replace |
| Each issuer has its own secret and store | Chosen |

A token's MAC verifies only under its creator's secret, and that secret is stored with the spent tokens. So one store decides each token, under
one mutex, as before. The caller tries each issuer; "unknown token" is final only once all have answered. The price: an unspent token waits for
its issuer, or the operator creates another.

The argument fails if two stores have one secret, and the obvious way to add an issuer is to copy the first one's directory. The store therefore
records the inode numbers of its directory and seal, and takes a new secret when they change. A host name or listen address would not do: the
first changes with every pod, and the second is `:7402` everywhere. A block-level clone is not detected; the docs say so.

## C3 stays sound

With one issuer, a rollback is detected if the disk is behind a report that the issuer acknowledged. The replica never waits for a report, so
what it does while the issuer is down or cut off is unprotected. Now it reports to all issuers. The question is whom it must hear at a start.

| Option | Verdict |
|---|---|
| Any one | Rejected. A is down while B takes reports; then B is down and A is back. A disk from before is accepted, although B acknowledged later positions |
| All | Sound, but one dead issuer keeps the replica from restarting |
| A majority | The same for two issuers |
| Recover (C5) unless all answer | Rejected. After a power loss with one issuer of each company down, every replica would durably enter recovery, and the cluster would need a restore |
| All, or one that has received a report since its own start | Chosen |

The replica takes the highest answer. If all answer, that includes every acknowledged report. Otherwise one of them, A, has been running from some
report until now, so the replica has offered it every later position. A lacks one only if it was cut off or paused while the replica ran, and
a single issuer leaves exactly that window open too. So no crash of an issuer weakens the check, and every undetected rollback was undetected
before. The price: if all processes restart and one issuer stays down, the replica waits until an operator removes that address. Its log says so.

`TestEitherIssuerServesCommandsAndDetectsRollback` runs the first row's sequence on real processes.

## Measured

`workloads/issuer-failover.json` at a tenth of its rate, with 50,000 keys, 2,800 sessions, 70 hosts and one get in 150 from a new process. The machine was
overloaded by other tests, so latencies mean nothing.

| Issuers per company | Outage of the first, in every company | Requests | Errors |
|---|---|---|---|
| 1 | 12 s | 66,209 | 51 |
| 2 | 40 s, with a rotation of all keys | 198,024 | 0 |
