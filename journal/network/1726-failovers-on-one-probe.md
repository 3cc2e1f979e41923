# One lucky probe repeated a whole result on a slow link

**Found by** a model tester. At 9 to 16 KiB/s, a large result arrived up to seven times.

**Cause.** A channel whose result waited behind another's had no partial message yet, so one probe sufficed to move it. Some probes pass between two fragments. Slow ones never counted, because the next probe replaced them first.

**Fix.** Beside any running transfer, a move needs three probes, and one that is replaced counts with its age.

| KiB/s, 200 KiB, four simulated seeds | Copies before | After |
|---|---|---|
| 8 | 2.4 to 6.0, two without an answer in 150 s | 1.2 |
| 9 to 12 | 2.3 to 3.4 | 1.1 |
| 16 | 1.3 to 2.9 | 1.1 |

**Test.** `TestVerySlowHostLinkCausesNoFailover`, which fails without the fix.

**Cost.** While a Byzantine member sends a long message slowly, a failover takes three probes instead of one.
