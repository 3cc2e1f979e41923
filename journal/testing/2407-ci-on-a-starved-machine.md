# CI on a starved machine

**Problem.** Four runs of `.ci/run` failed, each in other tests. In the last, ten tests of `server/replica` timed out at once, some in a TLS handshake on loopback.
The machine has 32 virtual cores, and its host withheld up to 65% of them. `go test` sizes everything by the 32: that many packages at once, that many parallel tests in each, and that many threads in each of a cluster's 14 processes.
It also linked about a hundred test binaries onto the disk on which those clusters sync.

**Change.** No test, limit or seed has changed. `.ci/run` compiles the tests first. The steps that start many clusters then run with `GOMAXPROCS=8`, which also bounds the packages and the parallel tests, and keep their files in memory if there is room.
The race detector no longer runs beside the upgrade, Kubernetes, runbook and migration tests. The harness's tests, the databases, the peers and the independent check still use the disk and all cores.

**Evidence.** One run with ten packages, eight parallel tests and four threads, beside other work with a load average of 200 to 400 and 60 to 65% steal: 101 packages finished before I stopped it, and four tests failed.
Two needed over a minute for a large write or deletion, and two were bursts against the agent. That is not a controlled comparison.

**Rejected.** Repeating failed tests would hide real races. Longer timeouts would loosen the tests that assert a bound.
