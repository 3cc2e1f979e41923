# Both request paths in an overload

## Question

Does the new request path (`-tags exchange`) beat the default one in an overload? That is the condition for making it the default.
T12 expects, at three times the saturation, 90% of it within 500 ms, then 99% on time 2 s later, and no view change.

## Answer

**Not yet. It is faster from 16 hosts, but from 1,000 its writes do worse, and it does not refuse the excess.** No surge run of either build passed. One, the new path's third from 16 hosts, met every bound but had an incomplete check.

- **From 16 hosts it wins.** It answers 38,000 to 49,000 op/s on time during the surge, against 19,000 to 25,000. Both builds pass during the surge. Afterward, only one run, of the new path, had 99% of writes on time.
- **From 1,000 hosts it answers more reads within 500 ms, and fewer writes, in every round.** Writes had 3 to 75% of their saturation, against 91 to 119%, and fewer were on time afterward.
  The hypervisor disturbed these runs, and the new path's first two the most. Its third run had little steal and still lost on writes, but it had a view change, as did the default build's third.
- **It refused at most 4 requests in a surge,** where the default build refused 50 to 63%. From 16 hosts, 449,000 to 473,000 requests timed out, and over half were never sent, because the generator had reached its limit of outstanding requests or lag.
  So the cluster received less than the intended load, which favors the new path. All six of its surge runs ended with `incomplete_check`, since under half of the requests were answered. No run had another violation.

## Method

The default build of 37a01a8b and the tagged build of eb3eed1e, which have the same product code, ran alternately on an otherwise idle machine with 32 cores: three rounds, without a warm-up. The tag also applied to the harness.
One series ran `surge.1000-hosts` and then `writes.1-mib` in each run. A second series, on a new machine, ran `surge.16-hosts` and then `mixed` from 2,000 hosts.
The virtual CPUs' wait for their host covers both cases of a run, which took 97 to 132 s. Steal is the mean during a case's phases.

```sh
GOFLAGS='-buildvcs=false -tags=exchange' go build -o bin/ ./cmd/heptad ./cmd/heptad-harness    # Or without the tag
bin/heptad-harness suite workloads/suites/overload.json --cases '^surge.1000-hosts$' \
    -- --heptad-binary bin/heptad --replica-cores 1 --read-back-sample 10000
```

The saturation suite had three cores per replica, and `mixed` had `--patch '{"host_count":2000,"session_count":4000}'`.
The surge is 30 s at three times the run's own saturation, so the faster build is offered more. The phase `after` starts 2 s later, at half the saturation. On time means within 100 ms.

## The surge from 1,000 hosts

| Build, round | Saturation, op/s | Surge: within 500 ms, % of saturation, reads / writes | The same in op/s | Surge: on time, op/s (% of saturation) | After: on time, reads / writes, % | View changes | Wait, s | Steal, cores |
|---|---|---|---|---|---|---|---|---|
| Default, 1 | 12,465 | 51.9 / 91.4 | 5,885 / 1,036 | 632 (5.1) | 38.9 / 4.7 | 0 | 335 | 5.8 |
| Default, 2 | 13,831 | 68.1 / 112.5 | 8,565 / 1,415 | 1,077 (7.8) | 95.6 / 94.3 | 0 | 324 | 1.6 |
| Default, 3 | 18,689 | 76.7 / 119.1 | 13,025 / 2,023 | 1,989 (10.6) | 98.8 / 97.9 | 1 | 264 | 0.01 |
| New, 1 | 15,522 | 45.8 / 3.4 | 6,466 / 47 | 225 (1.4) | 63.4 / 1.0 | 0 | 941 | 12.6 |
| New, 2 | 21,019 | 80.8 / 39.1 | 15,432 / 747 | 4,321 (20.6) | 98.9 / 58.2 | 0 | 700 | 8.2 |
| New, 3 | 22,403 | 116.1 / 74.9 | 23,647 / 1,525 | 14,154 (63.2) | 100 / 90.9 | 1 | 62 | 0.4 |

The cause of the two view changes is not known. This series should be repeated on a machine without steal.

## The surge from 16 hosts

| Build, round | Saturation, op/s | Surge: within 500 ms, % of saturation, reads / writes | The same in op/s | Surge: on time, op/s (% of saturation) | After: on time, reads / writes, % | View changes | Wait, s | Steal, cores |
|---|---|---|---|---|---|---|---|---|
| Default, 1 | 47,300 | 113.0 / 143.3 | 48,604 / 6,161 | 18,996 (40.2) | 99.98 / 98.6 | 0 | 3 | 0.01 |
| Default, 2 | 54,066 | 107.4 / 127.8 | 52,789 / 6,282 | 22,231 (41.1) | 99.7 / 89.0 | 0 | 11 | 0.01 |
| Default, 3 | 53,627 | 124.2 / 164.2 | 60,541 / 8,007 | 25,427 (47.4) | 100 / 98.8 | 0 | 1 | 0.00 |
| New, 1 | 67,093 | 103.1 / 116.0 | 62,864 / 7,078 | 37,551 (56.0) | 100 / 98.3 | 0 | 3 | 0.00 |
| New, 2 | 68,878 | 106.1 / 115.5 | 66,464 / 7,232 | 41,581 (60.4) | 100 / 94.6 | 0 | 23 | 0.00 |
| New, 3 | 68,663 | 116.8 / 131.0 | 72,912 / 8,179 | 49,316 (71.8) | 100 / 100 | 0 | 2 | 0.00 |

Shares above 100% mean that the surge had more throughput than the closed loops that measured the saturation.

### What happened to the excess

| Thousand requests, in three rounds | Default | New |
|---|---|---|
| 1,000 hosts: errors in the surge | 711, 744, 997 | 1,105, 1,306, 1,123 |
| Of those, definite refusals | 705, 742, 992 | 0 (4, 0 and 1 requests) |
| 16 hosts: errors in the surge | 2,402, 2,925, 2,474 | 3,875, 3,913, 3,677 |
| Of those, definite refusals | 2,339, 2,828, 2,415 | 0, 0, 0 |
| Not sent by the generator | 63, 97, 59 | 3,316, 3,358, 3,123 |
| Timeouts with "5 of 7 must match; the gateway reports an overload" | Not among the two most frequent errors | 473, 466, 449 |

The errors' messages were not recorded from 1,000 hosts.

## Saturation

| In three rounds | Default | New |
|---|---|---|
| `mixed` from 2,000 hosts, op/s | 54,902, 52,283, 59,266 | 84,142, 79,184, 93,683 |
| A replica's CPU time per operation, µs | 51.5, 53.4, 47.0 | 32.9, 34.0, 30.1 |
| Steal during the closed loop, cores | 0.1, 0.4, 0.0 | 0.1, 0.9, 0.0 |
| `writes.1-mib`, op/s | 69, 69, 99 | 59, 56, 71 |
| Network per write, MB | 15.2, 15.2, 15.1 | 9.6, 9.6, 8.7 |
| Steal during the closed loop, cores | 1.8, 4.6, 0.0 | 4.7, 8.6, 2.8 |

**From 2,000 hosts the new path has 1.5 to 1.6 times the throughput.** With 1 MiB values it had 14 to 28% less, but more steal in every round, so that comparison is inconclusive. None of these runs had a violation or a view change.
