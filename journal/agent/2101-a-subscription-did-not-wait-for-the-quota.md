# An event subscription returned 429 under a low request quota

**Found by** a model tester (client4-3). Entry 2040 had already fixed the same report's `LIST` and `SCAN`.

**Symptom.** At 50 or 100 requests per second, a subscription got 429 on an idle cluster. A running one's polls for new access failed in the same way.

**Cause.** A poll lists the namespaces and grants of all companies at once. Each list counts as 64 requests, and neither the lists nor the starts of watches waited for the quota.

**Fix.** Every read of a poll goes through `feedReader.runRead`, which repeats refused reads in turn. Each list has its own timeout, because all of them together can take longer than one. The watches start afterwards and share one timeout.

**Test.** `TestFeedWaitsForRequestQuota` fails without the fix. The tester's subscription at 50 requests per second starts and receives its events.

**Cost.** A poll takes at least 128 requests per company, so under a low quota it delays the start and the discovery of new access, and the company's other reads can get 429 meanwhile.
The first watch starts only after the last list.
