# The cost of a mass expiry of leases

**Target.** 10,000 leases that expire at once delay no other call.

**Cause.** No call waited for a lock or a queue of the agent. `perf` showed PostgreSQL at 0.2 to 0.3 cores during the drops, against 0.07 for the probes alone, and the reaper's backend was also seen waiting for the disk.
Each drop had three commits and a dozen round trips. Three of its queries read `pg_stat_activity`, which joins all roles. The reaper did that for half of the time, for five minutes, beside the other calls' commits.

**Fix.** For PostgreSQL, the 64 users of a batch take each step together: one transaction disables them, one runs the revocation statements, and one drops them. Each has a `lock_timeout` of 250 ms.
After any error, and for a user that is absent, owns objects or has failed before, the drop of single users decides as before. The sessions come from `pg_stat_get_activity`, and the pause after a batch is at least 250 ms.

**Result.** `BenchmarkMassExpiry` with PostgreSQL 15, seven replicas, the agent and the probes on four cores, at load averages of 100 to 150. One run each; median and 99th percentile in ms.

| Version | Phase | Read | Write | A lease and its revocation | PostgreSQL's cores |
|---|---|---|---|---|---|
| Single drops | Before | 5.6, 40 | 38, 177 | 145, 475 | 0.07 |
| | During, 293 s | 5.3, 57 | 34, 268 | 135, 975 | 0.20 to 0.32 |
| | After | 4.4, 18 | 29, 73 | 117, 208 | 0.07 |
| Batches | Before | 4.2, 18 | 26, 82 | 101, 253 | 0.05 |
| | During, 58 s | 5.6, 27 | 36, 115 | 139, 346 | 0.08 to 0.12 |
| | After | 6.6, 34 | 45, 290 | 173, 632 | 0.08 |

The users are gone five times sooner, and cost the database about 2 CPU seconds in place of 55. Every latency during the drops now lies between those of the two idle phases.
That does not show an effect of zero: those phases differ by a factor of 1.6 at the median, through other load on the machine, and compilers shared the cores of the first run. The two changes were not measured separately.

**Rejected.** A pause of four times the batch's duration for all engines. It halved the rate of single drops, and MySQL's users can log in until their drop. MySQL and MariaDB are unchanged, and were not measured.
