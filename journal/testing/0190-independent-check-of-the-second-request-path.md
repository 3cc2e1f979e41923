# The independent check of the second request path, on separate machines

The method is that of [66](0066-independent-check-on-separate-machines.md): seven machines of 4 cores, a recorder of 8, rotation every 10 s, a revocation every 2 s and a
checkpoint every 2 MB. Clocks were within 72 ms of the recorder's, and `--clock-error` was 150 ms. The model that ran it had written three small changes of
the product (6a65734, ea90612, a78f43b), none to an acceptance rule.

**No promise was violated at 661427d.** Later commits are not covered.

| Schedule | Faults |
|---|---|
| Power, 64 workloads | 12 power losses of all seven and one of three. One hits starting replicas, and one outlasts the certificates. Eight follow a SIGSTOP, on disks of 500 IOPS with packets delayed by 15 ms. Two replicas forge replies at the end |
| Byzantine, 64 workloads | Each of the nine modes on two replicas. Power loss of the other five while two deny writes, and while two answer stale reads, with a first quorum that includes both. A split of 3 and 4, a one-way partition, three wipes, and a power loss just after one |
| Heavy, 400 workloads | Two power losses of all seven and one of two; stale reads, equivocation and forged replies |

| Commit | Schedule | Seed | Answered reads and lists | Saved writes | Result |
|---|---|---|---|---|---|
| b341600 | Power | 13771237460981293654 | 193,851 | 95,524 | All held |
| 661427d | Byzantine | 2529037321890737399 | 274,965 | 133,499 | No violation; one corruption was undetected, below |
| 661427d | Heavy | 17295638996983857250 | 382,501 | 180,418 | All held |

"All held" means 25 checks, and that the checker detected each of its 62 corruptions of that history. Old disks and packet loss were not repeated.

## Failures

- The corruption "no answer after the last outage" moves that outage's end by an hour. The later split then counted as interrupting it, so nothing was
  required. An interval that has already ended no longer interrupts, which excuses less than before. All held on the same history afterwards. No second reader has checked that change.
- A trial run of the scripts had no violation, but failed because it lacked the outage of over 10 s that one corruption needs.
