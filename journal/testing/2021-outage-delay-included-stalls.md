# A stall of the test's process counted toward a watch's delay

**Found by** a model developer. `TestWatchReportsOutageWithinTenSeconds` measured wall-clock time against a limit of 15 s. With its process stopped for 12 s, it failed with 18.9 s.

**Fix.** The test moved from `client` to `connpool`, whose cluster in memory runs on the clock of `synctest`. It keeps its 128 hosts, its fault and both limits, and measures 10.4 to 10.5 s as before. The known issue stays open.

`client.Watcher` only converts the pool's error. `TestR6RateLimitedPeriodicReadDoesNotEndWatch` and `TestPendingReadOfSecretWatcherEndsWithOutageOrClose` cover that.

**Cost.** None. It takes about 2 s instead of over 10.
