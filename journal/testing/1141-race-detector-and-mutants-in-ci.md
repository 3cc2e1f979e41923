# The race detector, the mutants, the independent check and line limits in CI

**Problem.** These checks ran only on request. CI takes about 12 minutes on 32 cores and must stay under 20.
All times below are single runs on those cores, at a load average of 30 to 180 from other work.

## The mutants had decayed

Six of them did not fail as expected, although every edit still applied. The last three began when gateways became the only path.

| Mutant | Cause | Repair |
|---|---|---|
| `frame_used_without_limit` | Its text had come to match another function | It edits the limit again |
| `new_block_with_original_rules_prepared` | The violation's text had changed | The new text |
| `wiped_replica_votes_at_once` | Peers keep a replica's votes across restarts, which also stops it. The first guess, an idle cluster, was wrong | It disables both defenses |
| `not_found_without_last_change` | The test waited 100 ms, and the false read needed longer | It waits 1 s |
| `read_accepted_on_q_minus_1` | The test's only read stayed undecided with the defect too, even after 1 s | Four reads; the second one detects it |
| `block_of_another_epoch_stored` | Its directed test detects it, but the random search first does in seed 207, and ran 150 | 250 seeds, and CI relies on the directed test |

## What CI runs

| Target | Wall time | CPU time | Left out |
|---|---|---|---|
| `test-race` | 142 s, 6 packages at once; `kvstore` takes 107 s | 8 min | Packages that start clusters (`client`, `agent`, `replica`, `csi`, the gateway server, `monitoring`, end-to-end tests, the harness), most of `cli`, `state` (328 s), the simulator, and the other modules |
| `mutation-test-short` | 108 s, 4 mutants at once | 12 min | The runs without a mutation, which are in `make test`; two second detectors that depend on chance |
| `independent-check` | 169 s and 231 s, with builds | 16 and 12 min | Nothing. Each run has a new seed and real processes, so it can find a rare bug in an unrelated change |

The race detector on all packages was rejected. Its slowdown overloads clusters: `TestAgent/LargePatchBacklog`, `TestAgent/LargeReadBacklog` and
`TestWritesBeyondCapacityAreRefusedWithoutEffect` failed without a race. `RACE_PACKAGES` selects such packages for a search.

One such search reported no race in `client`, `state`, the servers, and the end-to-end tests of gateways, login and the rotator's command
engine. Nor did the main end-to-end package, which had a failed test and was stopped at the search's time limit. The others were not run.

A server that a test kills cannot report a race through its exit status. So `test-race` collects the reports in files.
A temporary test, which passed although its child process had a race, failed the target.

## Line limits

5,133 of 202,779 lines exceed 120 columns, so the limits apply only to the lines that differ from `LINT_BASE_COMMIT`.

| Option for the base | Result |
|---|---|
| The merge base with main, or the previous commit | CI runs on main after many commits, so it would check nothing or only the last |
| A file that lists today's violations | Needs no history, but has thousands of entries |
| A fixed commit | Chosen. A shallow clone without it uses its oldest commit, so at depth 1 only uncommitted lines are checked |

Complexity is reported at a function's first line, so an old function can still grow unless its signature changes.
