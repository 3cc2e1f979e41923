# A search for flaky tests

A model ran test binaries up to 12 at a time on six cores, with `GOMAXPROCS` from 1 to 32. A run is one process: a whole package, or a selection such as the newest tests or one case of the harness.
The counts include the runs before each fix.

| Package | Runs | Failed |
|---|---|---|
| `client` | 37 | 0 |
| `cmd/heptad-harness` | 527 | 11 |
| `internal/agent` | 15 | 1 |
| `internal/clientcore` | 10 | 0 |
| `internal/endtoend` | 6 | 0 |
| `internal/endtoend/delivery` | 4 | 0 |
| `internal/endtoend/governance` | 11 | 0 |
| `internal/endtoend/liars` | 4 | 0 |
| `internal/endtoend/login` | 10 | 0 |
| `internal/endtoend/operations` | 10 | 0 |
| `internal/endtoend/restore` | 6 | 0 |
| `internal/frontend` | 18 | 0 |
| `internal/harness/runner` | 33 | 3 |
| `internal/harness/simulator` | 4 | 0 |
| `internal/replica` | 14 | 0 |
| `internal/transport` | 13 | 0 |
| `peers/cmd/heptad-harness-peers` | 8 | 0 |
| `peers/compatibility` | 8 | 0 |
| `peers/target` | 8 | 0 |
| 49 others | 638 | 0 |

| Method | Result |
|---|---|
| The harness's cases, repeated | [661](0661-races-in-byzantine-cases.md) |
| Suspending the test process for 350 ms about every 600 ms: 3 runs of client, agent, replica and the fast packages | `TestCapacitySearchEndsWithTheSaturationRate` failed all 3 |
| The race detector: one run of 55 packages at 960ca7c, without the simulator, `cmd/heptad-harness` and `internal/endtoend/...` | No report |
| `time.Now` 60 days ahead, through a build overlay: issuer, backup, and the fixture tests of restore | They pass, although the fixtures' reader credentials have expired by then |
| Reading | The runbook tests released a free range of ports and then listened in it again. They now hold it (`ReserveFreePorts`). No failure was seen |

**The saturation tests.** A closed loop counts only answers within its duration, which was 200 ms, and each answer takes 100 ms. The pacer spins on the real clock, so `synctest` cannot run these tests.
Both loops now last 950 ms, with unchanged assertions. They passed 20 of 20 runs with suspensions, and the first fails without `measureSaturation`.

**Not fixed.** `TestAgent/JWTLoginLimit` and `TestAgent/LargePatchBacklog` failed together once, with `GOMAXPROCS=1` on oversubscribed cores, where each took over 30 s instead of 3 to 5 s.
The client refused requests for overload, as documented. Both tests assume that the cluster carries their burst.

`TestBindingAndEpochPrecedeAnswersAndFollowRotation` expected the answers to two frames in order, and failed a CI run and 2 of 360 repetitions. Replies carry their request's ID, so it now accepts either order, and checks both results.

Under `nohup`, four supervisors of `delivery`'s tests once inherited the ignored SIGHUP, and their cleanup hung. Parallel tests had probably raced to install its handler; one call does that now.
A second reader found that it then missed swapped request IDs, so the two frames now have different results.
