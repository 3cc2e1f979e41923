# A test of the restore that returns no access

A model tester who wrote none of [entry 2740](2740-a-restore-returns-no-access.md) followed the runbook with the real programs: four companies, a separate gateway, and two restores in a row.
The first was from a backup with three approvers, and the second from two surviving disks with four.

## What held

Each credential of the first row worked before the restore, and was tried both before `publish-keys` and after `access apply`.

| Tried | Result |
|---|---|
| An enrolled workload, the first operator, a further operator, an external CA's workload, an AppRole secret ID | Refused. Their replacements by step 10 work |
| An earlier operator creates an enrollment token or a secret ID | Refused |
| An unspent enrollment token, a wrapping token | Refused |
| The earlier gateway credential with the new trust file | The replicas refuse its links, and clients use the embedded gateways. The gateway exits at the new trust file, and loads the new credential while it runs |
| A JWT, and a grantee's operator | Denied until `access apply` |
| A grant that only the lost history had | Absent |
| The company that did not approve | Its operator is refused. It approves the second restore, and then reads its own and the granted values |
| The owner reads values under a namespace's, a prefix's and a key's data key, one written by a grantee, after a wrapping key was replaced in the lost history | All readable |

A resumption token was only reviewed: its key is derived from the cluster ID.

## Two bugs

**A revoked workload read another company's secret.** org4 revoked a JWT workload after the backup, and reached its root late. org1 had applied its access file, with a grant to `org4/`.
The workload logged in as soon as org4's issuer started, before any command of org4 could run. Without a late company the order was open too, because step 9 held both one company's
revocations and another's grants. Entry 2740 said that a lost revocation matters only once the owner grants again, and overlooked that the owner and the revoker can be different companies.

Now no workload logs in until its company has published its keys, and the runbook repeats revocations before that.

| Option | Verdict |
|---|---|
| Only reorder the runbook | A late company's servers start in step 7, before it can revoke anything |
| Deny grants to identities of a company that has not published | It adds a company's record to every decision on access |
| Admit no workload of such a company | Running workloads exit when they are refused, and the switch of protocol version would end those under a later CA |
| Refuse the login in the issuer's admission query | Chosen. A login is the only way to a certificate that needs no operator after the restore. The query is made anyway, and the client retries |

The first version recognized a login by a subject without `RootSigned`. A concurrent fix gave logins that field, which disabled the check, and the issuer's test failed.
The check now covers every admission query about a workload, so a renewal waits for the publication too.

**A restore silently discarded escrowed secrets.** After a backup and an `escrow put`, `plan`, `approve` and `apply` accepted that backup beside four intact disks. The check for later
writes scans a list of tables, and escrow was added beside it. It now reads the escrow's last change. That also counts requests and reports, for which the remedy is the same.

## Promises without a successor as strict

[Entry 2741](2741-successors-of-the-tests-of-withdrawals.md) names every removed test, and every successor exists.

| Promise | Now |
|---|---|
| A revoked ID or a block that only an issuer's journal or a client held stays in force | Dropped by design. The threat model now states it, and the changelog no longer says that a restore undoes no withdrawal |
| An ID, block or suspension on a disk that is not the source stays in force with `--discard-later-writes`, or on the disk of a returning company | Dropped. The first is refused without that flag. The second is archived without a check |
| Grantees keep a removed company's namespaces | Reversed. If that company never returns, nobody can read those values again |
| A revoked certificate gets nothing from the issuer | The successors tested only reads and writes at the replicas. A new issuer verifies callers against the root, so one wrong answer would renew an earlier operator under the new CA. `TestC5IssuerServesNoEarlierCertificate` is new |

## Earlier reproductions

| Bug | Test of the present invariant |
|---|---|
| A put under a data key that is wrapped to nobody | `TestC5CompanyReceivesNoWrapUntilItPublishesLaterKey` |
| Grantees lose the namespaces of a company that was removed after the source | `TestC5RestoreEndsGrantsOfRemovedOwner` asserts that loss |
| A company that was removed and has returned gets its grants back | `TestC5RestoreReturnsDataAndNoAccess` |
| `company enter` discards a returning company's withdrawals | `TestC5ReturningCompanyIsAdmittedOnlyUnderLaterAuthority` for certificates, and `TestC5NoWorkloadLogsInUntilItsCompanyPublishesKeys` for IDs, which must be repeated |
| `restore confirm` repeats holds, or always fails | The command is gone: `TestC5RestoreAdmitsNoEarlierCertificate` |
| Step 5 of a return is denied for a workload's grant | Independent of a restore. The runbook now asks for a grant to the operator: `TestValuesOfRemovedOwnerAreRewrapped` |
| `apply` deletes an operator's credential | `TestRemovalOfRestoreFilesKeepsOperatorCredential` |
| One data key without a recovery wrap stops `rewrap` | `TestRecoveryKeyOpensEveryVersionThatItHasWrapOf` |
| A later purge in a deleted namespace goes unnoticed | `TestLaterWritesIncludeDeletedNamespace` |
| A removed company returns with a restore | `TestFixtureAccessAndRemovedMember` |
| An absent company's obsolete wrapping key blocks writes | `TestC5CompanyReceivesNoWrapUntilItPublishesLaterKey` |
| A restore or an approval lifts a suspension | `TestRestoreKeepsSuspensionUnlessEnoughApproversLiftIt` |
| A genesis file that no process loads | `TestEarlierReleasesGenesisWithManyRevocationsLoads` |
| A failed approval destroys the keys of a sent one | `TestLaterApprovalsKeepKeysOfSentApproval` |
| An audit directory that is a mount point | `TestApplyEmptiesConfiguredDirectoriesWithoutReplacingThem` |
| Reused version numbers | `TestKeyCreatedAfterRestoreReusesNoAgentVersion` |
| Saved writes on surviving disks are discarded | `TestApplyRefusesToLoseWriteSinceOwnApproval`, `TestRestorePrefersLaterViewToLongerLock` |
| Commands with `jwt_file` exit during a restore | `TestAgentOutlastsFirstLoginAtRestoredCluster`, `TestSyncOutlastsFirstLoginAtRestoredCluster` |

This table and the one before it come from the tests' names and diffs. The earlier scripts were not run, because most use `restore confirm`.

## Leads

- "Going back" to v0.3.0 or earlier was not run. Neither were a second issuer, a replica under a stolen CA, or the request path of `-tags exchange`.
- Approvals do not expire at `apply`. If the old cluster resumes after them and they are used later, whatever a root signed meanwhile is admitted, and its revocation counts as no later write.
- A returning company's disk is archived without naming its later revoked IDs, although it could list them.
- A value that a grantee wrote while its owner was removed has no wrap for the owner. If a restore precedes step 5 of the return, the owner may be unable to grant it again.
- An earlier operator's `workload token` exits with 6, an unknown outcome, although every replica has refused it.
- An external CA's earlier request can be signed again, which readmits all that its key has signed.
