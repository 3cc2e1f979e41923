# A SecretWatcher's read ignored outages and Close

**Found by** a model tester (gateway-3). With a change pending and no quorum, `Next` reported nothing for 40 s, and outlasted `Close`.

**Cause.** The read used the caller's context alone.

**Fix.** `Watch.RunRead` cancels it when the watch ends or an outage is reported. It ignores a report while a result is in transit, because a large value on a slow link would otherwise start again without end.
`Close` also cancels the login and the start in `Watcher.resumeWatch`; that part has no test. By reading, an outage that begins during that resumption is still not reported.

**Test.** `TestPendingReadOfSecretWatcherEndsWithOutageOrClose`. **Cost.** One goroutine for the duration of each read.
