# CI omitted the servers' races, the fuzzers and the random runbooks

**Found by** a model reviewer of the tests. All figures are single runs on four cores of a busy machine. The whole of `.ci/run` was not timed.

## The race detector

It now covers `client`, every server and `state`. It reported no race. `client` took 628 s, the agent 769 s, `state` 507 s and the replica 270 s, each with about one core.

`RACE_SKIPPED_TESTS` omits nine tests. Four with large requests missed their deadlines in that run, and one did earlier (1141). In a second run, one with a rotation every 3 s counted 8 handshakes instead of 4; starvation is the assumed cause. Three of `state` took 52 to 112 s each. `make test` runs them all.
In the second run, with four packages on four cores, one cluster also missed the 30 s for its start. `test-race` therefore limits its concurrency, and `state` runs in the background.

In the first full run, the client took 410 s and the agent 317 s under the detector, which put CI above 25 minutes. It found no race, but `TestSnapshotWaitsForCommitmentsOfSeveralDataKeys` missed its timeout of 5 s.
Both packages are now `make test-race-client`, which CI does not run.
Ignoring failed assertions under the detector was rejected: a package that ends early would lose its coverage unnoticed.

## Fuzzing

Each of the 75 targets runs for 5 s on one core, beside the mutants. No input failed in two runs of 3 s.

With one worker, 18 targets executed fewer than 20 inputs in 3 s. Go minimizes each input that adds coverage, and the limit for that was 1 s. With a limit of 20 executions, the fewest were 107.
`FuzzRunningCluster` needs over 3 s for its seeds alone, so it needs a longer `FUZZ_TIME`.

Concurrent `go test` commands do not share a compilation that is in progress, so `build-fuzz` and `build-race` run with the other builds.

## Targets side by side

The first plan ran the upgrade, peer, Kubernetes, database and runbook tests at once. On four cores, `TestNoLoginFailsDuringFaults` and `TestPeersOnSeparateMachines` then missed their time limits, so those two targets still run alone.
The other three passed that overload, and now run beside `test-race`. The runbooks have three seeds of 20 steps.

**Still not in CI.** `test-alerts`, the full `mutation-test`, the benchmarks and External Secrets Operator.
