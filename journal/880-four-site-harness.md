# The four-site harness

## Problem

Every headline figure came from loopback, with equal hosts in one process that held every data key. The harness could not express sites, company sizes,
logins or a deadline per class.

## Decisions

Only the chosen option of each row was built, so there is no comparison by numbers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Links | TUN devices with one queue per forwarder thread, which wakes every 150 µs | The kernel has no netem. A stream proxy hides loss. One thread per source would put the largest company on one core |
| Clean-up | Namespaces without names, and a parent-death signal for each child. After SIGKILL of a run with 13 namespaces and 21 processes, none remained | `ip netns` leaves mounts behind |
| One machine and several | One code path: a machine runs the processes that match an expression, and files are merged afterwards. Barriers are keys in the cluster | A coordinator needs a second protocol, and checking during the run takes the cores that it measures |
| Targets on several machines | Each samples the primary every 200 ms and uses the last sample | Asking when the fault fires races with the machine that has already applied it |
| Unknown outcomes | The stream keeps only the unknown puts, and counts the gaps between versions | It kept every operation of such a key, and a site loss leaves unknown puts on the hottest keys |
| `slow_disk` | A wrapped file system in `heptad-harness replica` | seccomp or FUSE would slow every sync of the run |
| A new workload's five reads | The first is `first_secret`, and four are reads, although each may need a data key | Without a deadline they would hide cold caches |

The first version of the compaction was wrong: after a conflict, a later read can still reveal the put that made the last version.
`TestStreamVerdictsMatchCheck` found it at seed 79.

## Measurements

These are single runs of `consortium-local.json` without gateways, on 7 cores of a machine that others were using, with BBR. They show that the harness works and what
it costs. **They are not a baseline.** None had a violation.

| `--fleet-scale`, phases | op/s | Generator lag p99 | Steal cores | Cores of hosts, emulator | Packets per operation | Worst share |
|---|---|---|---|---|---|---|
| 0.03, 12 s of `steady` | 990 | 77 ms | 0.40 | 1.4, 0.9 | 44 | 84.2% |
| 0.1, all in 60 s | 3,450 | 7.6 s | 0.06 | 2.2, 1.0 | 34 | 3.0% |

In the first, each company's median read was 4 to 6 ms above its floor. The second saturated the cores.

I guessed 200 µs of client CPU per operation and allowed a process 10,000 op/s. It took 860 to 1,440 µs, and in a profile a quarter was Go's scheduler and
the thread switches under it. The largest company's process fell behind first, so the limit is now 2,000 op/s. The effect of that change is not measured.

## The baseline

Commit 681f2a5 has this harness and the request path of c46f172, apart from correctness fixes. It is the baseline of the gateway and ordering work.
**Its figures have not been measured.** On 32 cores that other tests were also using, `--fleet-scale 0.4` finished its set-up in 71 s and ran 12 s of `steady`. My own timeout of 100 s
ended it during the read-back, so it has no report. Scaling the second row to 32 cores suggests that the generator keeps up to about `--fleet-scale 0.2`. To measure:

```sh
make bench-consortium BENCH_FLAGS='--fleet-scale 0.2'
```
