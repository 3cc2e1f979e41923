# A restore returns data and no access

## Problem

A restore loses the end of the log, and with it any withdrawal of access. Three releases tried to reconstruct those from disks, issuers' journals and clients' directories, with holds for
the claims that nobody could verify. Each fix exposed the next case, and ten known issues were open (6 to 11, 41 to 44): some undid a withdrawal, others invented one.
Entry 1855 had shown that no journal can be complete.

## Decision

One invariant: after a restore, nothing from before it gives access until its owner has granted that again. `state/restore_reset.go` has it.

| Gives access | After a restore |
|---|---|
| A grant | Deleted. `restore export-access` prints the source's, for `access apply` |
| A certificate | Admitted only if its root signed it, or its CA, after the approvals |
| A wrapping key | Unused until the operator publishes one that the root signed afterward |
| A data key | Stale |

The steps after `apply` are ordinary commands: `company reissue`, `publish-keys` and `access apply`. So protocol version 3 has no confirmation at all.

| Option | Why not |
|---|---|
| Keep `restore confirm`, and name the new CA by its fingerprint | It keeps an operation, a temporary operator and a signed statement. Later operators and external CAs need the rule of time anyway |
| Bind each certificate to the cluster ID instead of a time | Stronger against a wrong clock, but `create-operator` and `sign-workload-ca` have only the root. Instead, an approver's own clock also counts for its own certificates, and `apply` waits until the time has passed |
| Keep the grants dormant until `publish-keys`, so that `access export` lists them | Removing them is then unbounded work in one transaction, and whoever forgets the export loses them |
| Let a plan keep its source's protocol version | Execution under those versions is frozen, so it would restore the grants. Every plan now has revision 5 |
| Keep the grants of a company that is removed in the source | It may have returned in the lost history and removed them (known issue 7). The cost is that its namespaces are closed until it returns |
| Delete the execution of earlier plans | `backup export --restored-source` derives an earlier restore's first state, and replay needs confirmations |

A surviving disk's later block, removed grant, revoked ID or suspension now counts as a later write, so the commands refuse a source without it unless told to discard it.

## Clusters that an earlier release has restored

Holds and missing confirmations stay in force under versions 1 and 2. At the switch an unconfirmed company is reset, except for its running servers: with q unconfirmed approvers,
excluding those would halt the cluster. A held block or grant becomes a real one, which ordinary commands undo. A held revocation stays a hold. As a real revocation, a false claim against
an approver's CA would also end its replica, which holds never covered.

## Result

| | Before | After |
|---|---|---|
| Lines of the area, without tests (`wc -l`) | 6,291 | 4,180 |
| Commands and flags of `restore` | 5 commands; `--ca`, `--journal`, `--revoke`, `--known`, `--confirm`, `--clear`, `--clear-from` | 4 commands; `--company` in their place |
| Kinds of file that carry withdrawals | 5 | 0 |
| Rules of C5 on a restore | 5 | 4 |
| Issuer calls per grant or revocation | 1 per issuer | 0 |
| Clusters that `endtoend/restore` starts | 13 | 6 |

About 1,100 of the remaining lines are frozen.

## Wrong guesses

- The first version kept the rule that an unconfirmed owner's namespaces honor no grant. The simulator's model, which had lost that exception, failed in 18 of 48 seeds. New grants need no such rule, so it went.
- The runbook first distributed the trust file and then the credentials. A running agent that gets the trust file first is refused and exits. The order is now the reverse.
- A company that the restore does not know got no limit on its certificates, although it may have been a member in the lost history. It now gets the same one when it is added.
- Signing an external CA's earlier request again would readmit all that its key has signed. The runbook asks for a new key; nothing enforces that.

## Limits

A block or revoked ID from after the source is lost, and matters once the owner grants again to a prefix, a group or that ID. The runbook and the access file's header say so. Nothing claims completeness.

Step 5 of a company's return still needs a grant to the grantee's operator, as the runbook says and `governance/removed_owner_test.go` tests. Letting any recipient's operator obtain
data keys would remove that step, but would widen who can decrypt a backup.

[Entry 2741](2741-successors-of-the-tests-of-withdrawals.md) lists the removed tests.

**A regression that seed 10000000830 found.** A restore now admits a CA by its date. A replica logged a peer's bound CA without that date, so it then took the CA for excluded, and refused that peer for good if it had to rebuild its state before the peer's first rotation. It now logs the date too.
