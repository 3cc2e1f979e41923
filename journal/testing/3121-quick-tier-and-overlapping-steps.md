# The quick tier took 15 minutes, and CI 28

**Aims.** `make test` in 8 minutes on two cores with an empty build cache, which is 960 CPU seconds, and `.ci/run` in 25 minutes on 32.

## The quick tier

With a partly filled cache it took 1,015 CPU seconds, of which about 600 in tests and the rest in the compiler, the linker and vet. Single runs on a shared machine:

| Package | CPU seconds |
|---|---|
| `client` | 100 |
| `state` | 74 |
| `network/connpool` | 49 |
| `core/assembler` | 42 |
| `cli/backup` | 39 |
| `server/replica` | 38 |
| `storage/kvstore` | 19 |

Their slowest tests compare with a model over many seeds, or simulate a fleet, so they are faster only with fewer cases. No test was made faster.
These packages and the harness's moved to `make test-slow`, which `make test-long` and CI run. `make test` also omits vet, which `make lint` runs. The gains were not measured apart.

**Result.** Without root and with an empty cache: 8 min 6 s and 897 CPU seconds, beside other work. That run still had `storage/kvstore` (21 s), and the earlier request path's cores (49 s).
The cost is that the quick tier no longer has the client's or the state machine's own tests.

## CI

From the harness's tests to the end of the race detector's, 810 s, the machine was mostly below a quarter busy. The agent's race tests alone took 284 of their step's 290 s.

| Before | Now |
|---|---|
| The harness (340 s) beside the client's race tests | Also beside the agent's |
| Peers (60 s) and databases (120 s) on all cores, and then the race tests (290 s) | Both on four cores of their own, beside the remaining race tests |

Every overlapping test binary has its own cores, and only one of them uses the disk. I expect that to save 220 to 290 s, which is computed from one run's log and not measured.
On two cores the peers and the databases passed, in 7 minutes with their installation and compilation.

**Rejected.** All race tests beside the harness would save no more, and would keep 20 cores busy beside the tests that assert which timer fires. The mutants beside the simulator would save little, because both use most cores.
