# An issuer outage without a view change

`TestTwoIssuersAreDownLongerThanACertificateLasts` [once saw no view change](0806-intermittent-tests.md). That run's logs are gone, and 16 runs on four busy cores all passed.

| Hypothesis | Experiment | Result |
|---|---|---|
| The primary renewed its certificates just before the outage | Times in the logs of 10 runs | Not seen. They were expired for 1.9 to 5.2 s, and the view changed after 0.12 to 0.93 s |
| The view changed during the set-up, so replica 0 was not the primary | Pause replica 0 for 1.5 s during the set-up | The same symptom in 3 of 3 runs: no view change and no failed request |

In the second case the cluster is right to keep its primary, and the test is wrong. It now targets the primary and a backup by role, with the same times,
load and expectations. With the same pause, the view then changed in 3 of 3 runs.

The first case remains possible on a slower machine. X.509 rounds 4 s up to as much as 5 s, which leaves 1 s of the outage, and V4's timeout grows with latency.
