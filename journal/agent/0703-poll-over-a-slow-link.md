# A poll of 1,000 idle tokens took over a minute at a round trip of 100 ms

**Found by** a model tester (clients4-1), as a regression of journal 609. The last of 40 files got a new token 82 and 85 s after the revocation.

**Cause.** A poll ran four checks at a time, which protects a low request quota, whatever the quota was.

**A first version** started with four, and let each successful check admit one more until a read was refused. That reached any quota, so an active workload waited 4 s or got 429 (a model tester, fixes23-3).

**A second version** only derived the concurrency from the quota. On loopback, four checks still drained 20 requests per second, as they always had, and the script of fixes18-3 got 429 for the new token.

**Fix.** A poll of over four tokens reads the quota. It runs one check per 1,000 requests per second, at least 4 and at most 64, and pauses after each so that it uses at most half of the quota.

**Rejected.** Asking about many tokens in one read needs a second pass after a hit, beside the scan that journal 701 had just unified.

**Cost.** One more read per poll. At a low quota a poll takes twice as long, and over a slow link it stays as slow as before. Each agent takes its half by itself, so several can still exhaust a quota together.

**Tests.** `TestPollRaisesItsConcurrencyOnlyAtHighQuota` and `TestPollUsesHalfOfQuota`.
