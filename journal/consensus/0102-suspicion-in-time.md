# Judging the primary in time

## Problem

The primary was judged by a timeout of at least 200 ms with three additions for bulk loads, a score of late blocks, and two censorship rules,
one of which counted blocks. Each had a counterexample:

| Input | Result |
|---|---|
| A primary alternates padded and timely blocks | Writes waited 38 s, and it was never suspected |
| A primary holds each proposal for 150 ms | Deposed after 0.9 s |
| A liar fills its forward queue, and forwards a write first | The write stayed in that queue, and the correct primary was deposed |
| Two liars state fast disks and never vote | 112 view changes in 60 s |
| A bulk load; three pauses of 85 ms, a minute apart | A correct primary was deposed |

## Design

One clock replaces them. It counts the time for which the primary answers, divided by the timeout, so the thresholds are constants: a request is
forwarded at 20%, is late from 60%, and 40% of late time raises a suspicion. Late time decays at an eighth of the rate at which it accrues.

- **Against peers.** The timeout follows the quorum's stated latency and the commit latency that the replica measures. Time beyond the replica's own missed
  deadlines does not count, so a pause of the whole machine deposes nobody.
- **In time.** While the cluster is busy the clock runs n+1 times slower, and never stops. A primary that censors behind full blocks has 0.8 s.
- **Liars.** The timeout grows only after f+1 views without a commit. A forwarded request waits in the queue of each backup that forwarded it.
- **A lagging primary** goes on proposing while a quorum of others has executed its backlog, up to 32 MiB of cost.

The floor falls from 200 to 100 ms, which the stall target of 150 ms requires. So a primary that alone stops for 100 ms under load is replaced.

## Wrong guesses

- With the timeout free to grow to 10 s, writes resumed over 3 s after 10 s of lost NEW-VIEWs: the new primary's
  blocks were older than the allowed skew, and backups waited out the timeout for them. They now suspect after one base timeout.
- Measuring a quorum's PREPAREs instead of commits would cover views that never commit, but liars can send PREPAREs and withhold COMMITs.
- Commit latencies from a lossy period kept a later view alive for 10 s (seed 5000160). They now expire.
- Statuses alone are no sign of life: on a link of 4 MiB/s they wait behind the whole pipeline. Votes count too.

## Results

In the simulator, with seven replicas and a write every 5 ms, the longest write is under 150 ms after a pause, a power loss, or a delay of
150 ms on each proposal. Two liars beside two disks of 100 ms cause no view change. With disks of 1.5 s the view is stable from the first saved write.

## Limit

A Byzantine primary can keep the cluster busy with its own full blocks or commands, and delay writes by 0.48 s without suspicion. A correct primary
under a flood looks the same to a backup.
