# A poll of 1,000 idle tokens took over a minute at a round trip of 100 ms

**Found by** a model tester (clients4-1), as a regression of journal 609. The last of 40 files got a new token 82 and 85 s after the revocation.

**Cause.** A poll ran four checks at a time, which protects a low request quota, whatever the quota was.

**Fix.** It starts with four, and each successful check admits one more until a read is refused. The concurrency thus doubles with each round trip. In one run of the tester's script, the last file followed after 13 s.

**Rejected.** Asking about many tokens in one read needs a second pass after a hit, beside the scan that journal 701 had just unified.

**Cost.** The same reads arrive sooner. Checks that need no read also raise the concurrency, so a later poll can start with a burst that a low quota refuses; it then repeats those reads one at a time.

**Test.** `TestPollRaisesItsConcurrencyUntilItIsRefused`, which fails with a fixed concurrency and with one that ignores refusals. The script of fixes18-3, at a low quota, still passes.
