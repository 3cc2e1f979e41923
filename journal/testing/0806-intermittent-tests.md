# Three tests that failed intermittently

| Test | Failed | Cause | Change |
|---|---|---|---|
| `TestFleetOnSeparateMachines` | 2 of 5 runs | A generator entered the first barrier before another had created its namespace, and was denied | Each generator waits for that namespace |
| `TestOneIdentityCannotEraseRecordsOfOthers` | 39 of 40 | The record was kept, but not among the first three lines | The test searches the whole log. No second head has checked that |
| `TestTwoIssuersAreDownLongerThanACertificateLasts` | 1 of 5 | No view changed, and no request failed. Unconfirmed: the primary renewed its certificates just before the outage | [Targets by role](0891-primary-at-the-start-of-a-run.md) |
