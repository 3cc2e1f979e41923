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

Commit a2430c3 has this harness and the request path of c46f172, apart from correctness fixes. It is the baseline of the gateway and ordering work.
One run of `make bench-consortium BENCH_FLAGS='--fleet-scale 0.2 --omit-gateways'` on 32 cores had 800 hosts, 6,600 op/s and no violation in 4,104,504 operations.
The shares are the worst company's percentage within the deadline. Cores and egress are those of the company with the most.

| Phase | Reads | Writes | First secrets | Watches | Cores | Egress, Mbit/s | Stolen cores |
|---|---|---|---|---|---|---|---|
| `steady` | 87.4 | 77.8 | 91.8 | 96.0 | 1.6 | 120 | 7.6 |
| `read_burst` | 67.7 | 55.4 | 94.1 | 99.0 | 1.7 | 138 | 6.6 |
| `login_burst` | 89.4 | 73.4 | 97.0 | 99.4 | 1.5 | 115 | 8.7 |
| `site_loss` | 96.6 | 88.5 | 98.8 | 99.5 | 1.8 | 89 | 2.7 |
| `gray_failures` | 96.0 | 77.7 | 99.1 | 99.5 | 1.8 | 95 | 1.2 |
| `byzantine` | 95.9 | 65.2 | 99.7 | 99.8 | 1.8 | 78 | 1.0 |
| `mass_rotation` | 81.4 | 73.8 | 91.1 | 94.5 | 1.7 | 110 | 0.7 |
| All | 90.5 | 76.3 | 96.9 | 96.9 | 1.7 | 84 | 2.3 |

**The machine was a limit for half of the run.** The hypervisor took 7 to 9 cores in the first three phases, and other compilers and tests ran in the last 4 minutes.
The generators' lag had a p99 of 196 ms, and the emulator was over 2 ms late for 7.5% of the packets. That is why `steady` is worse than `site_loss`.
Compare shares in `site_loss`, `gray_failures` and `byzantine` only; the costs depend less on this.

| Cost | Baseline |
|---|---|
| CPU per operation | 206 µs at each replica, 1,061 µs at the hosts; the emulator used 4.1 cores |
| Network per operation | 30.6 packets, and 6,926 bytes between companies |
| Read, write p50 / p99 | 46 / 485 ms, 180 / 887 ms |
| Errors | 996 reads, 237 writes, 103 watches and 1 first secret; all but 7 were refusals for overload |

The chart shows two misses that are the product's. Almost no write of org7, the farthest company, is on time while the primary has a slow disk or holds its proposals.
And the primary's company sends about 50 to 70 Mbit/s more than it does otherwise, at 600 to 1,200 writes a second.

The generators were left as they are. In a profile at `--fleet-scale 0.015` on three shared cores, 58% of their samples were in the client library with its system calls, 35% in Go's
scheduler and 7% in the harness's own code. Their cost falls only with the number of packets that a host receives.
