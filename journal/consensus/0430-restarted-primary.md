# After a restart of all replicas, backups waited for a primary that could not propose

**Found by** a model tester (`fixes4-3`). With 150 ms of one-way latency, writes resumed 16 to 20 s after the restart; 508d104 took 15 s.

**Cause.** A restarted primary proposes nothing more in its view (O2). Backups usually suspect it because its connection closed, but those that have restarted too never saw that. A prepared block
made the cluster count as busy, so the timeout ran n+1 times slower.

**Fix.** Such a primary says so in its status, and a backup then suspects it at once.

**Failed attempt.** The primary asked for the next view, and backups suspected any primary that did. The script passed, but three tests failed: a censoring primary echoes its accusers, so it was no longer reported as a censor,
and f members including the primary sufficed for an echo (V1).

**Same mistake elsewhere.** A primary that is recovering, has no key or is about to stop already says so in its status.

**Cost.** One field in `Status`.

**Test.** `TestV4RestartedPrimaryIsSuspectedWithoutTimeout`. Two earlier versions with 150 ms of latency passed without the fix: a simulated replica is synchronized before its first round trip, so its timeout was still 100 ms.
