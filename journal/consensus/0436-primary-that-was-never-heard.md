# After a restart, backups waited long for a primary that stayed down

**Found by** a model tester (`core2-2`). With 150 ms of one-way latency, all replicas were killed and only the backups started. Writes resumed after 14 to 19 s.

**Cause.** The rule for a silent primary needed an earlier status, and no connection had closed. A prepared block made the cluster count as busy, so the remaining rule took eight timeouts.

**Fix.** Silence also counts without a status, from the time at which the replica may vote or the binding ended. Such a primary gets one base timeout. The tester's suggestion alone would give it the four timeouts
that cover a full block on a slow link, about 10 s here.

**Cost.** A backup whose link from the primary comes up a timeout later than a quorum's raises a suspicion, which it withdraws.

**Test.** `TestV4PrimaryThatStaysDownAfterRestartOfAllIsSuspected`: the view changes after 3.0 s, and after 10.7 s without the fix. The script took 5.3 s.
