# The independent check

## Problem

The harness's checker comes from the product's authors, and uses the product's wire types and receipt verifier. A misreading of a promise,
or a defect in that shared code, would pass both. So a model that wrote none of it listed the promises and built `independent/`.

## Options

| Option | Result |
|---|---|
| Check the harness's history files | Not built: the harness decides what is recorded |
| Order the history by the signed log positions alone | Used for writes and watches. Not sufficient: it trusts the cluster's own account of the order |
| Porcupine on groups of four keys | Chosen for linearizability. Each transaction, multi-key read and list stays within a group, so six small searches replace one large one |
| A receipt file for every write | Not built: each holds five certificate chains. Every receipt's proof and signatures are verified. Files, which add the request, cover a tenth of the writes and every signing key |

## Promises and verdicts

| Source | Promise | Check | Verdict |
|---|---|---|---|
| P1, README | A saved write has signatures of q distinct members | Merkle path, Ed25519, certificates to the roots, the signed outcome against the returned one, one statement per sequence number | Held |
| P1, threat-model.md | It survives f Byzantine members and crashes of all others, and lost or old disks | Every later read and a final read-back, also of keys written once | Held |
| P2 | Writes have one total order | Positions are unique and agree with real time | Held |
| P2, go-client.md | Gets, "not found", lists, `GetMany` and transactions are linearizable, relayed or direct | Porcupine | Held |
| data-model.md | A put adds a version; a delete keeps it; compare-and-swap expects it; a conflict undoes the whole transaction | Porcupine's model | Held |
| go-client.md | A watcher gets every change once, in order | Ten watchers against each other and the saved writes | Held |
| P3, go-client.md | Retries never apply a write twice; after a definite error it was not applied | Each change and value is attributed to a write | Held |
| P3, cli.md | A revoked signing key counts for nothing afterwards | Signers of all later receipts | Held |
| P3, cli.md | Revoking a workload ends its open sessions | No later answer, write or change; its watch ends with "denied" | Held |
| P4 | With more than f members down, requests wait or fail; a watch reports that within 10 s | Requests within each outage; 11 s allowed for the watch | Held |
| P4, README | Service resumes within seconds, and continues while f fail | A limit of 10 s | Held |
| P5 | Retired keys change and hide nothing | One epoch chain, each receipt within its epoch; two replicas return with old disks and retired keys | Held, in part: nobody signs with stolen keys here |
| P6 | No replica can read a value | Search of all server files and logs, raw, hexadecimal and base64. The same search must find key names | Held |
| P6, S4 | No access without a grant; a removal replaces the data key | A company without a grant, three removed grants, and the data key version in signed requests | Held |

Not checked: replayed and forged network traffic, eclipses, unadmitted roots, a relay that alters other members' answers, loss of unsynced
writes, member list changes, suspension, expiry, undelete, destroy, purge, paged lists, quotas, audit, backups, the CLI and the Vault API.

## Runs

Seven replicas and 23 workloads, with 17 faults in about 80 s. The 32 cores were shared. About a third of the requests are those of
workloads without access.

| Seed | Load average | Requests | Saved writes | Result |
|---|---|---|---|---|
| 7701804925567947445 | 80 to 118 | 32,692 | 7,427 | Before relayed reads. Four checks failed on a defect in the recorder, below |
| 9249075456759295048 | 150 to 242 | 17,198 | 2,990 | All held; 33 of 33 corruptions detected |
| 9821346390180838959 | 104 | 25,682 | 5,129 | The same |
| 3701466124134382385 | 86 | 40,479 | 8,848 | The same |
| 16088538399744609150 | 40 | 31,951 | 6,950 | With the check of progress. All held; 34 of 34 detected |
| 3334738572895106038, product mutated to a quorum of q-1 | 70 | 58,693 | 12,569 | Failed, as expected: 13,356 receipts with four signers, and 12,190 violations of P4 |

## Failures and findings

| Observation | Cause | Change |
|---|---|---|
| The first run had two writes at one position | The recorder used one variable for a grant removal and a revocation, so the second event replaced the first | Separate events |
| The first check took 71 s | Probably two things together: a corruption that moved a read to the end of the history, and about 250 deletes of revoked workloads, whose outcome is unknown (W5) and which each search had to place | An early stale read. A write that began after its actor's revocation must have no effect, which is also stricter. 15 s afterwards |
| No document gave the signed bytes, the digests, the Merkle leaf or the file's fields | They were only in the source, from which the checker's format was therefore taken | `docs/internals/receipts.md` |
| The README said that there are no backups or Vault API | Out of date | Removed |
| The documents described only direct reads, while relayed reads were the default | The feature preceded its documentation | Reported to its authors |
| `docs/internals/harness.md` did not say how to switch a Byzantine mode | | Added |

## Repeat after the last fixes

At 26269c5, which follows the last change to the product, all 16 checks held again and all 34 corrupted histories were detected. `make
mutation-test` killed all 11 mutants at the same commit.
