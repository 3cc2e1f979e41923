# Journal: Testing

The simulator, the harness, checkers and fault runs. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0006-history-checker](0006-history-checker.md) | Checking millions of operations for linearizability |
| [0007-end-to-end-failures](0007-end-to-end-failures.md) | Showing that the tests on real processes can fail |
| [0008-simulator](0008-simulator.md) | The deterministic simulator, and the defects that it found |
| [0009-directed-tests-and-mutations](0009-directed-tests-and-mutations.md) | Scripted schedules, and mutations that test the tests |
| [0015-separate-machines](0015-separate-machines.md) | Power loss and clock skew on separate machines |
| [0021-byzantine-replicas-and-clients](0021-byzantine-replicas-and-clients.md) | Lying replicas and misbehaving clients on a real cluster |
| [0022-fault-proxy](0022-fault-proxy.md) | A network attacker that holds retired keys |
| [0050-peer-targets](0050-peer-targets.md) | Driving etcd and Vault with the same generator |
| [0060-independent-check](0060-independent-check.md) | A second checker that shares no code |
| [0066-independent-check-on-separate-machines](0066-independent-check-on-separate-machines.md) | The promises under power loss, partitions and Byzantine replicas |
| [0068-soak](0068-soak.md) | 90 minutes at the normal rate with random faults |
| [0082-generator-overhead](0082-generator-overhead.md) | The load generator's own cost |
| [0084-streaming-checker](0084-streaming-checker.md) | Checking a soak in bounded memory |
| [0145-generator-cost](0145-generator-cost.md) | A generator that is not the limit in an overload |
| [0153-request-path-in-the-simulator](0153-request-path-in-the-simulator.md) | The real request path in the simulator |
| [0155-mutants-of-the-request-path](0155-mutants-of-the-request-path.md) | Mutants of the request path |
| [0156-client-tests-for-frames](0156-client-tests-for-frames.md) | Testing the client's frames |
| [0157-tests-of-the-second-request-path](0157-tests-of-the-second-request-path.md) | Tests of the replica's side of the second request path |
| [0169-slow-disks-power-loss-and-partitions](0169-slow-disks-power-loss-and-partitions.md) | Slow disks, power loss and partitions on separate machines |
| [0190-independent-check-of-the-second-request-path](0190-independent-check-of-the-second-request-path.md) | The independent check of the second request path, on separate machines |
| [0228-faults-back-in-the-simulator](0228-faults-back-in-the-simulator.md) | Faults that had been removed from the simulator's mix |
| [0229-tests-that-depended-on-chance](0229-tests-that-depended-on-chance.md) | Two tests depended on chance |
| [0285-limited-links-in-the-harness](0285-limited-links-in-the-harness.md) | Limited links in the harness |
| [0414-weakened-replay-test](0414-weakened-replay-test.md) | The replay test of released WALs no longer checked the export |
| [0501-tests-that-had-not-been-seen-to-fail](0501-tests-that-had-not-been-seen-to-fail.md) | Tests that had not been seen to fail |
| [0571-soak-after-the-fixes](0571-soak-after-the-fixes.md) | Thirty minutes of random faults after the fixes |
| [0660-allocation-count-of-read-buffers](0660-allocation-count-of-read-buffers.md) | A test counted one allocation of the runtime |
| [0661-races-in-byzantine-cases](0661-races-in-byzantine-cases.md) | The harness's Byzantine cases depended on races |
| [0662-search-for-flaky-tests](0662-search-for-flaky-tests.md) | A search for flaky tests |
| [0745-split-script-depends-on-timing](0745-split-script-depends-on-timing.md) | The script of known-1 depends on where the split falls |
| [0806-intermittent-tests](0806-intermittent-tests.md) | Three tests that failed intermittently |
| [0880-four-site-harness](0880-four-site-harness.md) | The four-site harness |
| [0890-outdated-history-model](0890-outdated-history-model.md) | A history checker's outdated model |
| [0891-primary-at-the-start-of-a-run](0891-primary-at-the-start-of-a-run.md) | An issuer outage without a view change |
| [1141-race-detector-and-mutants-in-ci](1141-race-detector-and-mutants-in-ci.md) | The race detector, the mutants, the independent check and line limits in CI |
| [1142-client-errors-in-every-seed](1142-client-errors-in-every-seed.md) | Client errors in every seed |
| [1280-restores-in-the-simulator](1280-restores-in-the-simulator.md) | Restores in the simulator |
| [1281-late-reads-after-a-stall](1281-late-reads-after-a-stall.md) | Late reads after a stall |
| [1282-pacing-of-short-log-responses](1282-pacing-of-short-log-responses.md) | Pacing of short log responses |
| [1247-reproductions-before-the-release](1247-reproductions-before-the-release.md) | The testers' reproductions before the release |
| [1435-receipt-with-an-install-after-a-delete](1435-receipt-with-an-install-after-a-delete.md) | The independent checker rejected a correct receipt |
| [1750-an-expected-failure-accepted-any-failure](1750-an-expected-failure-accepted-any-failure.md) | An expected failure accepted any failure |
| [1752-gaps-in-the-simulators-checks](1752-gaps-in-the-simulators-checks.md) | Client errors beside one stepped clock, and reads during a repair |
| [1753-growth-toward-a-budget-in-the-soak](1753-growth-toward-a-budget-in-the-soak.md) | The soak took growth toward a budget for a leak |
| [1754-races-fuzzing-and-runbooks-in-ci](1754-races-fuzzing-and-runbooks-in-ci.md) | CI omitted the servers' races, the fuzzers and the random runbooks |
| [1871-answers-of-v0.4.0](1871-answers-of-v0.4.0.md) | No fixture held v0.4.0's answers to queries |
| [1872-guards-without-a-test](1872-guards-without-a-test.md) | Guards of the safety rules that no test needed |
| [1873-lies-and-checks-of-the-simulator](1873-lies-and-checks-of-the-simulator.md) | The simulator lacked the lies and checks of v0.4.0's halts |
| [1709-handshakes-of-starved-hosts](1709-handshakes-of-starved-hosts.md) | `TestKeysRotateUnderLoadWithoutErrorOrReconnect` fails on a starved machine |
| [1712-prefetches-in-a-frame-of-key-checks](1712-prefetches-in-a-frame-of-key-checks.md) | `TestS4TransactionChecksEachKeyInOneFrame` failed once in a full run |
| [1713-mutant-survived-fewer-frames](1713-mutant-survived-fewer-frames.md) | The mutant `read_accepted_on_f_plus_1` survived after a change of the hosts' frames |
| [2020-rotation-test-counted-initial-handshakes](2020-rotation-test-counted-initial-handshakes.md) | The rotation test counted handshakes that no rotation had caused |
| [2021-outage-delay-included-stalls](2021-outage-delay-included-stalls.md) | A stall of the test's process counted toward a watch's delay |
| [2022-duration-of-the-suite](2022-duration-of-the-suite.md) | Two packages of serial tests put CI above 25 minutes |
| [2018-cutoff-test-raced-with-a-renewal](2018-cutoff-test-raced-with-a-renewal.md) | A test of the cutoff raced with its own renewal |
| [2200-fixtures-of-v0.5.0](2200-fixtures-of-v0.5.0.md) | Fixtures of v0.5.0 |
| [2500-independent-requests-in-the-simulator](2500-independent-requests-in-the-simulator.md) | What the first seeds with independent requests found |
| [2407-ci-on-a-starved-machine](2407-ci-on-a-starved-machine.md) | CI ran hundreds of clusters at once on a machine that had lost most of its cores |
| [2970-catalogues-of-faults-and-attacks](2970-catalogues-of-faults-and-attacks.md) | The faults of other BFT systems and the attacks on independent requests, with their tests |
| [2990-assertions-that-had-been-loosened](2990-assertions-that-had-been-loosened.md) | Fault tests that had been changed to pass, and what their restored assertions show |
| [3120-a-forgery-that-no-host-can-prove](3120-a-forgery-that-no-host-can-prove.md) | The test of lying members expected a proof that no host can have |
| [3121-quick-tier-and-overlapping-steps](3121-quick-tier-and-overlapping-steps.md) | The quick tier took 15 minutes, and CI 28 |
| [3122-bytes-and-work-per-company](3122-bytes-and-work-per-company.md) | Bytes and work per company |
| [3150-final-check-of-independent-requests](3150-final-check-of-independent-requests.md) | A recorded check of shared results, omitted members and refusals beside Byzantine members, and the earlier reproductions |
| [3170-review-after-the-deletion-of-streams](3170-review-after-the-deletion-of-streams.md) | Two known issues that went only with their tests, a loosened limit, and an undercharged response |
| [3171-the-checks-of-the-release](3171-the-checks-of-the-release.md) | The last checks, and the simulator seeds that still fail |
