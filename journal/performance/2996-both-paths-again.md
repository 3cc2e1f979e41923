# Both request paths again

## Question

After the changes of [2820](../request-path/2820-refusing-the-excess.md), does the new request path (`-tags exchange`) beat the default one on one commit, also in an overload? That is the condition for making it the default.
This repeats [2409](2409-both-paths-in-an-overload.md), with little steal.

## Answer

**Not in every measure. From 1,000 or 2,000 hosts it has more throughput, also in an overload. From 16 hosts it answers fewer reads. In every overload it has more timeouts, and almost no write on time.**
**Neither build meets T12, T4 or T5.** No run had a violation, so the incomplete checks of 2409 are gone.

| The new path | Measure | New | Default |
|---|---|---|---|
| Wins | `mixed` from 2,000 hosts, thousand op/s | 79 to 88 | 42 to 55 |
| Wins | Surge from 1,000 hosts: reads within 500 ms, thousand op/s | 35 to 38 | 10 to 19 |
| Wins | Surge: writes within 500 ms, thousand op/s, from 1,000; from 16 | 3.0 to 3.6; 8.4 to 9.9 | 1.7 to 2.6; 7.0 to 7.2 |
| Wins | Surge from 1,000 hosts: reads on time, thousand op/s | 17 to 19 | 0.7 to 2.7 |
| Wins | Surge: median time to an error, mostly a refusal, ms | 38 to 180 | 1,200 to 3,600 |
| Wins | `writes.1-mib`: CPU time of a replica; of the generator, ms | 17 to 20; 7 to 8 | 21 to 23; 38 to 45 |
| Loses | `mixed` from 16 hosts, thousand op/s | 132 to 170 | 178 to 187 |
| Loses | Surge from 16 hosts: reads within 500 ms; on time, thousand op/s | 46 to 49; 18 to 20 | 57 to 64; 21 to 30 |
| Loses | Surge: writes on time, op/s | 1 to 67 | 213 to 1,398 |
| Loses | Surge: timeouts, thousands | 317 to 420 | 0 to 15 |
| Loses | Surge from 16 hosts: writes with an unknown outcome | 75,000 to 82,000 | 0 |
| Loses | Writes on time after a surge, at half of the build's own saturation, % | 38 to 79 | 93 to 99 |
| Inconclusive | Writes on time after an equal surge from 1,000 hosts, % | 95.5 to 99.9 | 93.4 to 98.5 |
| Inconclusive | Reads on time after a surge, % | 92.9 to 99.95 | 97.2 to 100 |
| Inconclusive | `writes`, thousand op/s; `writes.1-mib`, op/s | 52 to 70; 74 to 84 | 61 to 69; 73 to 82 |
| Inconclusive | Runs from 1,000 hosts with a view change | 3 of 6 | 2 of 6 |

A win or loss means that the ranges of the three rounds do not overlap.

| Target | New | Default |
|---|---|---|
| T12: at three times the saturation, 90% of it within 500 ms; 99% on time 2 s later; no view change | **Missed in all 6 runs.** Two met the first bound, both from 1,000 hosts. None met the second. One had view changes | **Missed in all 6 runs.** Three met the first bound, all from 16 hosts. None met the second |
| T4: 3 times etcd's saturation from 16 hosts | **Missed:** 1.51, 1.64, 1.63 | **Missed:** 2.10, 1.88, 1.79 |
| T4: 2 times from 2,000 hosts | **Missed:** 1.52, 1.56, 1.51 | **Missed:** 0.78, 0.83, 0.96 |
| T5: 2.5 times etcd's with writes of 64 bytes | **Missed:** 1.56, 1.65, 1.63 | **Missed:** 1.93, 1.42, 1.71 |

## Method

Both builds are of 1312acda, and the tag also applied to the harness. Each of three series ran on a new, otherwise idle virtual machine with 32 cores (AMD EPYC): three alternating rounds, the default build first, without a warm-up. Every run is listed.

```sh
export GOFLAGS='-buildvcs=false -tags=exchange'    # Or without the tag
go build -o bin/ ./cmd/heptad ./cmd/heptad-harness && go -C comparisons build -o ../bin/ ./cmd/...

# Series 1, and then with 16-hosts.
bin/heptad-harness suite workloads/suites/overload.json --cases '^surge.1000-hosts$' \
    -- --heptad-binary bin/heptad --replica-cores 1 --read-back-sample 10000

# Series 2. Then mixed, writes and writes.1-mib, without --patch and --etcd-clients.
bin/heptad-harness-peers suite workloads/suites/saturation.json --cases '^mixed$' --targets heptad,etcd \
    --patch '{"host_count":2000,"session_count":4000}' \
    -- --heptad-binary bin/heptad --replica-cores 3 --read-back-sample 10000 --etcd-clients 2000

# Series 3 is series 1 with this suite.
jq 'del(.base.saturation, .base.phases[1].expect) | .base.phases[].rate *= 20000
    | .base.phases += [.base.phases[3] + {name: "later", duration: "10s"}] | .cases = ["surge.1000-hosts"]' \
    workloads/suites/overload.json > equal.json
```

etcd 3.7.4 ran once per round, directly after the new path's run of the case. The default build's ratios use the same runs of etcd. On time means within 100 ms. Pairs are reads / writes.

## Series 1: three times each build's own saturation

The surge lasts 30 s, and the faster build is offered more. The phase `after` starts 2 s later, at half the saturation, and lasts 5 s.

| Hosts, build, round | Saturation, op/s | Surge: within 500 ms, % of saturation | The same in op/s | Surge: on time, op/s | After: on time, % | View changes | Steal in the surge, cores |
|---|---|---|---|---|---|---|---|
| 1,000, default, 1 | 18,248 | **61.0** / 101.3 | 10,123 / 1,681 | 735 / 213 | **98.07** / **98.46** | 0 | 0.68 |
| 1,000, default, 2 | 23,741 | **87.0** / 121.3 | 18,766 / 2,619 | 2,680 / 872 | **97.23** / **98.79** | 0 | 0.01 |
| 1,000, default, 3 | 19,010 | **78.3** / 119.3 | 13,525 / 2,061 | 1,155 / 724 | **98.89** / 99.13 | 0 | 0.03 |
| 1,000, new, 1 | 38,348 | 110.2 / 102.5 | 38,428 / 3,574 | 18,716 / 2 | 99.95 / **68.96** | 0 | 0.01 |
| 1,000, new, 2 | 35,292 | 111.6 / 92.4 | 35,815 / 2,964 | 17,459 / 1 | **95.82** / **57.32** | 0 | 0.03 |
| 1,000, new, 3 | 38,997 | 99.5 / **86.6** | 35,280 / 3,069 | 16,564 / 1 | **98.48** / **46.43** | **2** | 0.02 |
| 16, default, 1 | 71,437 | 98.9 / 111.3 | 64,240 / 7,228 | 30,427 / 694 | 100 / **93.28** | 0 | 0.00 |
| 16, default, 2 | 64,291 | 104.2 / 120.5 | 60,913 / 7,043 | 28,307 / 908 | 99.99 / **96.59** | 0 | 0.01 |
| 16, default, 3 | 49,194 | 127.4 / 161.4 | 56,983 / 7,217 | 20,984 / 1,398 | 99.96 / **97.87** | 0 | 0.00 |
| 16, new, 1 | 76,976 | **70.1** / 142.2 | 49,022 / 9,949 | 18,839 / 39 | 99.93 / **78.83** | 0 | 0.00 |
| 16, new, 2 | 72,345 | **70.4** / 127.2 | 46,326 / 8,369 | 18,213 / 15 | **92.89** / **38.07** | 0 | 0.01 |
| 16, new, 3 | 71,058 | **76.1** / 151.6 | 49,131 / 9,794 | 20,005 / 67 | **98.95** / **74.92** | 0 | 0.00 |

Bold figures are failed verdicts. Shares above 100% mean that a class had more throughput than in the closed loops that measured the saturation.
Before the surge, at the rate of `after`, the new path had at least 99.2% of its writes on time. So the late writes afterward are an effect of the surge. Their p99 was 0.5 to 2.2 s from 1,000 hosts, and 0.2 to 0.6 s from 16; the default build's was 0.10 to 0.13 s.

| In three rounds | 1,000, default | 1,000, new | 16, default | 16, new |
|---|---|---|---|---|
| Errors in the surge, thousands | 1,074, 1,283, 1,035 | 2,103, 1,933, 2,269 | 4,190, 3,589, 2,288 | 5,019, 4,741, 4,493 |
| Of those, definite refusals | 1,059, 1,268, 1,029 | 1,785, 1,616, 1,946 | 4,072, 3,482, 2,288 | 4,000, 3,380, 3,643 |
| Not sent by the generator | 0, 13, 0 | 0, 0, 0 | 118, 106, 0 | 641, 941, 450 |
| Timeouts | 15, 2, 6 | 318, 317, 323 | 0, 0, 0 | 379, 420, 399 |
| Median time to an error, ms | 3,586, 3,521, 3,521 | 39, 38, 38 | 1,182, 1,339, 1,843 | 174, 161, 180 |
| Writes with an unknown outcome, whole run | 2, 1, 1 | 494, 914, 1,101 | 0, 0, 0 | 81,661, 76,101, 75,431 |

The timeouts are all remaining errors. They include up to 13,000 per run whose message the report omits, because it keeps only the first 20 distinct ones.

**Against 2409, the new path now refuses 71 to 86% of its excess instead of none, and its writes from 1,000 hosts keep 87 to 103% instead of 3 to 75%. But from 16 hosts it became worse.**
It had 63,000 to 73,000 reads a second within 500 ms, and 95 to 100% of the writes on time afterward. The default build's reads did not fall. The machine and other commits differ too, so this does not prove that the changes of 2820 are the cause.

## Series 2: saturation

| Case | Store | Saturation, op/s | A replica's CPU time per operation, µs | The generator's | Steal, cores |
|---|---|---|---|---|---|
| `mixed`, 2,000 hosts | Default | 44,888, 41,899, 54,963 | 60.8, 66.8, 51.2 | 233, 254, 196 | 0.73, 0.11, 0.07 |
| | New | 87,630, 78,698, 86,242 | 31.7, 34.9, 32.0 | 116, 134, 119 | 0.09, 0.11, 0.20 |
| | etcd | 57,581, 50,597, 57,136 | 41.1, 47.5, 41.3 | 172, 202, 177 | 0.21, 0.24, 0.07 |
| `mixed`, 16 hosts | Default | 184,082, 178,302, 187,204 | 14.7, 15.2, 14.6 | 41, 42, 40 | 0.42, 0.12, 0.14 |
| | New | 132,444, 155,848, 170,379 | 20.2, 17.7, 16.1 | 41, 38, 32 | 1.38, 0.08, 0.04 |
| | etcd | 87,616, 94,926, 104,459 | 25.7, 24.3, 22.2 | 83, 78, 70 | 0.35, 0.04, 0.07 |
| `writes` | Default | 64,726, 60,643, 69,348 | 37.7, 39.4, 36.0 | 73, 73, 70 | 0.53, 0.10, 0.05 |
| | New | 52,415, 70,143, 66,241 | 48.0, 36.9, 39.1 | 78, 54, 60 | 0.73, 0.02, 0.05 |
| | etcd | 33,527, 42,637, 40,579 | 64.3, 52.1, 53.7 | 130, 103, 109 | 0.06, 0.02, 0.10 |
| `writes.1-mib` | Default | 78, 73, 82 | 21,689, 23,429, 20,588 | 39,936, 45,276, 38,140 | 0.08, 0.03, 0.02 |
| | New | 74, 83, 84 | 19,572, 16,690, 16,724 | 7,823, 7,069, 7,126 | 0.02, 0.03, 0.02 |

From 2,000 hosts the new path has 1.95, 1.88 and 1.57 times the default's throughput. From 16 it has 0.72, 0.87 and 0.91 times, and only the first of those runs had much steal.
It sends fewer bytes in every case: 4.3 kB against 6.8 per small write, and 8.6 MB against 15.1 per write of 1 MiB.

No run had a view change, and none of Heptad's had an error. etcd's runs of `writes` had 18,205, 27,022 and 14,799 errors, none of them in the phase at half the saturation. Their messages were not recorded, and they may have lowered its saturation.

## Series 3: an equal surge from 1,000 hosts

In series 1 the new path recovers under about twice the load. Here both builds get 60,000 op/s for 30 s, and 10,000 before and afterward.
That is about 3 times the default build's saturation and 1.6 times the new path's, so it compares the builds and does not test T12.

| Build, round | Surge: within 500 ms, op/s | On time, op/s | Refusals; timeouts, thousands | On time after 0 to 2 s, % | 2 to 7 s | 7 to 17 s | View changes | Steal in the surge, cores |
|---|---|---|---|---|---|---|---|---|
| Default, 1 | 8,437 / 1,500 | 698 / 211 | 1,234; 25, and 41 not sent | 59.4 / 64.3 | 92.2 / 93.7 | 99.8 / 99.6 | 1 | 1.35 |
| Default, 2 | 14,704 / 2,162 | 1,330 / 522 | 1,064; 7 | 44.2 / 62.0 | 94.4 / 98.5 | 99.8 / 99.96 | 0 | 0.02 |
| Default, 3 | 15,716 / 2,188 | 1,508 / 736 | 1,062; 2 | 79.2 / 83.3 | 98.0 / 93.4 | 100 / 100 | 1 | 0.02 |
| New, 1 | 38,645 / 3,358 | 24,060 / 2 | 281; 193 | 99.4 / 93.8 | 99.3 / 95.7 | 100 / 100 | 1 | 0.01 |
| New, 2 | 34,884 / 2,985 | 20,919 / 1 | 404; 189 | 99.4 / 93.9 | 100 / 99.9 | 100 / 100 | 0 | 0.01 |
| New, 3 | 38,988 / 3,373 | 24,141 / 2 | 282; 183 | 99.5 / 97.1 | 99.8 / 95.5 | 100 / 99.8 | 2 | 0.01 |

**At an equal load the new path recovers sooner.** So its loss after the surge from 1,000 hosts in series 1 depends on the higher load. That does not explain the loss from 16 hosts, where the saturations of the first two rounds differ by only 8 and 13%.
Its timeouts remain, and its median write takes 376 to 442 ms during the surge.

## What remains

- A surge leaves 180,000 to 420,000 requests to time out after 10 s. Whether they cause the late writes afterward was not tested.
- From 16 hosts, writes get more than their share of a surge and reads less, and the writes with an unknown outcome are 13% of those of the surge.
- From 16 hosts, an operation of `mixed` costs a replica 10 to 17% more CPU time in the two rounds with little steal. It was not profiled.
- Both builds have view changes from 1,000 hosts with one core per replica, also without steal. Their times and causes were not recorded.
