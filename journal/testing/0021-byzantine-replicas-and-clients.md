# Byzantine replicas and clients on a real cluster

## Problem

The simulator runs the node without sockets, disks or the client library. Nothing showed that the real processes survive a lying replica
or a misbehaving client, or which rule stops each one.

## Options

| Option | Result |
|---|---|
| Switches inside `heptad` | Not built: attack code must not be linked into the product |
| Share the simulator's adversary | Not built: its lies read the simulator's ledger, every member's keys and its random source. A process has only its own node and key |
| Wrap the node through `replica.RunWith` | Chosen. The wrapped node stays correct, so a mode can end at any time and the replica needs no recovery |

The wrapper cannot change bindings, refusals or pongs, which the process sends itself. So `silent` still answers pings, and refuses a read
after holding it for 2 s.

A passing history does not show that a guard acted: a lie that nobody received also passes. So the report sums the replicas' counters by
rule, and the client library now counts the replies that it rejected or outvoted. `client.outvoted_read` is weak evidence by itself,
because correct replicas also differ on a key that is being written: in the small tests it was 0 to 3 with a lying primary and true
reads, and 164 with two stale readers.

## Measurements

Seven replicas on 3 cores each, on a 32-core machine that other jobs shared; the runs had the higher CPU priority. One run per row. No run
had a violation.

### Equivocating primary

| Load | Keys, sessions | Load average | Writes past the checkpoint | VIEW-CHANGE | NEW-VIEW | Longest write stall | Errors |
|---|---|---|---|---|---|---|---|
| 6,600 op/s, 3,000 of them writes | 50,000; 4,000 | 142 | 3,003 | 506 B | 1,026 B | 17 ms | 0 |
| The same, and 4,950 writes/s at the fault | 50,000; 4,000 | 36 | 122,154 | 508 B | 1,032 B | 33 ms | 0 |
| 33,000 op/s | 2M; 40,000 | 85 to 96 | 100,293 | 512 B | 1,038 B | 286 ms at the fault, 578 ms overall | 27% |

The sizes differ by the varints of the sequence number and view. The third run was overloaded from its first second, 40 s before the
fault: the median latency was 6 s and the generator shed 344,000 requests.

### Other workloads

| Workload | Load | Load average | Result |
|---|---|---|---|
| `issuer-outage.json` | 5,500 op/s | 32 to 36 | Two issuers down for 25 s, with certificates of 16 s. No error in any company, 1 view change, longest write stall 213 ms, and both members returned |
| `byzantine-clients.json` | 5,500 op/s | 81 | No error and no view change. Revocation spam caused 99 epochs in 4 s |
| `rivenmoor-faults.json` | 6,600 op/s, 100,000 keys, 8,000 sessions | 46 to 67 | No error, every fault had effects, and 4 view changes, as many as kill, equivocate, pause and slow require. Longest write stall 227 ms |

A flood of 256 KiB writes by one company raised the median write latency of all companies from 7 ms to between 100 and 163 ms. The queue
is fair, but a new request still follows every full block that is already in the window.

## Failures and their causes

| Failure | Cause | Change |
|---|---|---|
| The overloaded run had 11 view changes, set-up included. One was the equivocation, and five were mainly "it omits a forwarded request from blocks with room", although V5 says that overload deposes nobody | A loaded backup prepares proposals long after they arrive, and took them for omissions of requests that it had forwarded in between | A backup judges a proposal by when it arrived (commit eec2e90) |
| `forge_catch_up` had no effect in the test of forged logs | The test was wrong: a replica that was down for 500 ms never asked the liar for the log | The replica is now wiped after several epochs, so it asks its peers in turn |
| On two loaded cores, `notice.snapshot_installed` was missing | The counters were read at the end of the phases, before the recovery had ended | `rule_counts` includes the recovery |
| On two loaded cores, the write flood caused no refusal | The client sent 6.5 MB to each replica, and a company's queue holds 8 MiB. The assertion depended on the machine's speed | `read_flood` exceeds its quota with under 1 MB and asserts the refusal. The test of `flood` no longer does; `byzantine-clients.json` shows 14,337 refusals |
| The two flood tests saw view changes in 10 of 24 runs, with three copies on two cores at a load average of 140 | Nearly all suspicions were V4 timeouts. The likely cause is that the primary got no CPU time for 200 ms | None. With priority on the same two cores, 10 of 10 runs passed |
| Six of ten parallel mode tests had errors at a load average of 86 | Every error was a request that the generator did not send, because it lagged by over 1 s | The tests require no error among the requests that were sent |
| The slow primary was deposed by V4 instead of V5 | Ten clusters ran at once, and the 150 ms delay plus their contention exceeded the timeout | The two tests of V5 run alone |

The power loss test passed 30 of 30 runs. With the WAL's sync removed it fails: the five replicas find their WALs corrupt and the cluster
halts.

## Review of the changed tests

A second model, which wrote neither the tests nor the changes, compared each with its earlier version.

| Change | Verdict | Action |
|---|---|---|
| The forged log test wipes the replica | As strict. It requires `rejected.C1` and a forged response, and the fault now takes effect | None |
| `rule_counts` includes the recovery | As strict for `notice.snapshot_installed`, which had an unintended deadline. A suspicion after the undo could now satisfy `suspected.V4` or `suspected.V5`, but those cases also require a view change and an effect of the fault | None |
| `flood` no longer asserts a refusal | Weaker. `read_flood` tests another quota, and no test was left for the bound on a company's write queue | `TestV5WriteFloodFillsOnlyItsCompanysQueue` asserts the exact bound, and that another company is still accepted, at any CPU speed. `TestRefusedWriteCanBeSentAgain` covers the refusal |
| Requests that the generator did not send are not errors | Weaker. A run in which nothing was sent had no error, and only errors that were attributed to a company counted | The tests require a successful read and write. Unless a company is exempt, every error must be the generator's "not sent" |
| The two tests of V5 run alone | As strict: same workload, limits and assertions | None |

During the review, at a load average of 150 to 220, `revocation_spam` (under V5) and `read_flood` (under V4) each had one view change and
failed. Neither test was changed. With a high CPU priority both passed 5 of 5 runs. Whether the spam alone can depose a primary with slow
CPUs is not established.
