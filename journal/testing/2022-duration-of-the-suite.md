# Two packages of serial tests put CI above 25 minutes

**Found by** a timed run: `.ci/run` took 1,549 s on 32 cores, of which the simulator's package took 470 s and then the harness's 330 s.

| Cause | Fix | Measured on four cores |
|---|---|---|
| Over 380 of the simulator's tests lacked `t.Parallel` | All but `TestLogsReplayOnOtherMachines`, which changes the time zone, now have it. Three loops over seeds are subtests | 268 s for 890 s of CPU time. The longest test takes 32 s, and the serial one 8 s |
| The main end-to-end package is serial too, and took 439 s on two cores | CI runs it in two processes, with one pattern for `-run` and `-skip` | 134 s and 168 s side by side |

No check, seed or workload has changed. The simulator now runs apart from all tests with wall-clock limits, which instead have one more cluster beside them in CI.

**Cost.** The simulator's tests need more memory at once: 17 GB with `-parallel 32`.

**Two cores.** `make test` passed in a fresh clone, without root and with an empty build cache, in 37 min 48 s. No package came near its timeout; the simulator took 460 s.
The run used 62 minutes of CPU time, so no order of its tests could meet the README's 30 minutes. The README now says 40.

**Outside CI.** On four shared cores, `make test-alerts` passed its 11 tests in 16 minutes, and `make mutation-test` killed all 150 mutants in 21 minutes.
