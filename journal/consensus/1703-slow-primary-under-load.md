# A primary with a slow disk was not replaced under load (row 10)

A known issue of v0.4.0. Under load every deadline is n+1 work timeouts long, so a primary whose syncs took 100 ms stayed, and distant companies' writes were late.

**Fix.** While a forwarded small request waits, a backup also counts it as late if the primary's disk latency exceeds 100 ms and eight times a quorum's. Load slows the backups' disks and execution too, so it does not raise that ratio.
The lateness accrues on the same slow clock as before: 320 ms among seven voters.

**Rejected.** The unscaled limit of 40% of the timeout, which is 3.2 times a quorum's latency and 40 ms. In the logs of 1701, a correct primary under a flood reported up to 65 ms.

**Test.** `TestSaturatedBackupsReplacePrimaryWithSlowDisk`, which was an expected failure. The flood of 1701 raised no suspicion in 6 runs with this change.

**Cost.** Under load, a primary whose own disk alone stalls for a quarter of a second can now be replaced.
