# The independent check on separate machines

## Problem

[The first independent check](0060-independent-check.md) ran on one machine, where a killed process loses no unsynced write. The speed work
then removed two syncs (O2, O5), replaced the state store, and added relayed second rounds (R8) and resumption tokens (R1). A model that
wrote none of the product listed the promises again, and checked them with real power loss and partitions.

**No promise was violated at 261b716, the last change to the product.**

## Options

| Option | Result |
|---|---|
| The harness's generator and checker | Not used: they share the product's types. The harness only provisions the keys and supplies the Byzantine replica |
| The recorder controls remote processes | Not built: it cannot cut power, and would need a remote command channel |
| The recorder only loads the cluster, and each machine logs its own faults | Chosen. `check` merges that fault file, with 100 ms of clock error, and derives the outages |
| Six groups of keys for the whole run | Replaced: a group now gets requests for 20 s, which bounds each linearizability search. A history of 545,000 requests takes 69 s to check |

## Method

Seven virtual machines of 3 cores each ran one replica and its issuer. One of 8 cores recorded every request and answer on one clock.
A power loss kills both servers without closing their connections, and drops their unsynced writes.

| Part | Setting |
|---|---|
| Load | 64 workloads on 32 hosts, half relayed and half direct: gets, multi-key reads, lists, puts, deletes, swaps and transactions. About a third are writes. Half may retry for a minute, and 1 in 200 is cancelled within 10 ms |
| Last write | Four readers keep reading the key that was saved last, and redial every 30 ms |
| Access | Three removed grants, three revoked workloads and a company without a grant. They share hosts with the others. A host reconnects once in 1,000 requests |
| Watches | Ten, of which two often resume from a cursor |
| Keys | Rotation every 10 s, and a revocation every 2 s. Workload certificates last 4 minutes |
| Storage | In the power and freeze schedules, a checkpoint every 2 MB and WAL segments of 4 MiB. Otherwise the defaults |

| Schedule | Faults |
|---|---|
| Power | Power losses: 14 of all seven, 2 of five, 2 of two, 5 of the primary, and in the last run one of a backup. One hits starting replicas, and one outlasts the certificates. For 80 s, disks are capped at 500 operations a second and packets delayed by 15 ms |
| Freeze | 33 power losses of all seven, on those slow disks. Before most, the primary gets SIGSTOP and the others 0 to 40 ms later, so that the last block is executed but its decision is not synced |
| Byzantine | Each of the nine modes on two replicas. Power loss of the other five while two deny writes or answer stale reads. Restarts whose first quorum includes both. A split of 3 and 4, three replicas cut off for 24 s, a one-way partition, packet loss, three wipes, two old disks, and a power loss during recovery. The last run adds three freezes that end in such a restart |
| Heavy | 400 workloads on 200 hosts, about 6,000 requests a second; the other schedules average 700 to 1,700. Six power losses, of one, two, five and all, and two wipes |

## Promises and verdicts

| Source | Promise | Check | Verdict |
|---|---|---|---|
| P1 | A saved write has signatures of q distinct members | Every receipt, by `docs/internals/receipts.md` | Held |
| P1, O5, storage.md | It survives f Byzantine members and power loss of all others | Every later read, and a final read of every key | Held |
| P2 | Writes have one total order | Positions against real time; one statement per sequence number | Held |
| P2, R5, R8, data-model.md | Gets, "not found", lists, swaps and transactions are linearizable, relayed or direct | Porcupine | Held |
| R6, go-client.md | A watcher gets every change once, in order, also from a cursor | Watchers against each other and the writes | Held |
| P3, W4 | A write applies at most once, and never after a definite error | Each change and value is attributed to a write | Held |
| P3, M6 | A revoked signing key counts for nothing | Signers of all later receipts | Held |
| P3, R1, M10 | A revoked workload has no access, also with a resumption token or on a shared connection | Its answers and its watch, through later restarts | Held |
| P4 | Nothing is answered without a quorum, and a watch reports that within 10 s | Requests within each outage, and writes within the split | Held |
| P4 | Service resumes within seconds, and continues while f fail | A limit of 10 s | Held |
| P5 | Retired keys change and hide nothing | One chain of epochs, also with two old disks | Held, in part: nobody signs with stolen keys |
| P6, S4 | No replica reads a value; no access without a grant; a removal replaces the data key | Search of each machine's files; answers; signed requests | Held |
| O2, threat-model.md | Power loss makes no replica contradict its votes | No proof against a correct member | Held, but the check is weak: see the mutants |
| audit.md | The change log has every change, and a crash loses no entry | No gap; equal to the watch; actors; revocations | Held, for the replicas together |
| audit.md | At least q-f replicas record a read | One get of each workload, after the faults | Held |
| C4, C5 | An intact disk restarts without recovery, and an empty or old one recovers | Read from the logs, not by the checker: recoveries equal wipes plus old disks | Held |

Each of the Power, Freeze and Byzantine runs at 261b716 resumed over 14,000 sessions from tokens, and read over 6,000 times in a second round. The
clients' counter does not tell relayed second rounds from direct ones.

Not checked: forged or replayed traffic, eclipses, a relay that alters other members' answers, forged or expired resumption tokens, torn
sectors, full disks, clock skew, changes of the member list, suspension, older versions, expiry, undelete, destroy, purge, paged lists,
quotas, backups, the CLI, the Vault API and every figure of `docs/performance.md`.

## Runs

| Commit | Schedule | Seed | Answered reads and lists | Saved writes | Result |
|---|---|---|---|---|---|
| 89249f6 | Power | 12888972381099264035 | 301,292 | 121,829 | One check was wrong, below. All held on the same history after its replacement |
| 89249f6 | Byzantine | 9583955246054885527 | 408,583 | 166,427 | All held |
| **261b716** | Freeze | 12003456613328823668 | 110,198 | 43,737 | All held |
| **261b716** | Power | 669388789499606512 | 268,262 | 107,171 | All held |
| **261b716** | Byzantine | 15682176539808339364 | 335,861 | 135,368 | All held |
| **261b716** | Heavy | 10101712046927725479 | 455,025 | 200,017 | All held |
| **261b716** | The faults of `make independent-check`, on loopback | 11963487955313430867 | | 12,479 | All held |

"All held" means 19 checks, and that the checker detected each of its 44 corruptions of that history.

`heptad-harness simulate --workers 8 --duration 10m` ran on two more machines, and no seed failed.

| Commit | Seeds from each `--first-seed` | Simulated time | Crashes |
|---|---|---|---|
| 89249f6 | 12,252 from 60000000; 9,472 from 61000000 | 33 h | 161,928 |
| **261b716** | 10,801 from 62000000; 12,399 from 63000000 | 35 h | 173,692 |

## Mutants

A corrupted history shows that the checker can fail, but not that the faults reach a defect. So one binary had three defects, and ran twice.

| Defect | 26 power losses of all seven | 22 more, most after a freeze |
|---|---|---|
| The audit log is not synced before a checkpoint | Detected: 26,485 entries missing | Detected |
| A restarted replica answers before it has executed up to its lock (O5) | **Missed** | Detected: 61 stale reads, and three groups not linearizable |
| A restarted primary reuses the sequence numbers of unsynced proposals (O2) | **Missed** | **Missed by the checker.** Backups logged 8 rejections under O2, of two blocks, but kept no proof. The Power and Freeze runs of the product logged none |

The wrong guess was that a plain power loss under load tests O5. It probably does not, because the machines stop up to 50 ms apart and
the next block's sync covers the previous decision. The Freeze schedule exists for that reason. The stale reads came in its seven rounds
on slow disks. O2 rests on the simulator, whose vote checker sees every signature.

## Failures and findings

| Observation | Cause | Change |
|---|---|---|
| Two saved revocations named a key that their epoch lacked | The check was wrong. A rotation retired the key between the client's read and its command, which then succeeds without an effect | The key must have been the member's during the call. Repeated attempts are now covered too, and there are two more corruptions. [A second reader](../reviews/0063-review-of-the-speed-work.md) accepted that, and corrected the revocation point to the earliest |
| On loopback, the audit log had one put more than the watch | The first write of `heptad dev`, in another namespace | The recorder starts at the audit index of its own first write |
| Peers log `message rejected`, rule K5, about a correct replica: 6 times each in the Freeze and Power runs | A replica that catches up sends a vote of an epoch two behind theirs | None. It is a false warning, and changes no answer |
| One client counted one malformed reply in the Freeze run, which has no Byzantine replica | Not found. It came about a second after a restart | None. The reply was discarded |
| One client counted one invalid binding in the Heavy run, which has none either | Not investigated | None. The client closes such a connection |
