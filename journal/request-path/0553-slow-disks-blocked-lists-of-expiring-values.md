# Slow disks blocked the lists of expiring values

**Found by** a model tester (`fixes9-1`), as a regression of [437](../state/0437-expired-values-after-an-outage.md). With syncs of 2 s, puts were saved, but lists of a prefix in which one value expired per second failed.

**Cause.** A block counted as recent for 5 s from its PREPARE, and these commits took longer.

**Fix.** It counts for 5 s plus twice its own commit time, up to two timeouts. The timeouts alone were too long: they stay high for a while after disks have hung, and `fixes9-2` then read expired values in its later rounds.
Counting a block that was prepared after the read's frame arrived would be exact, but a refused read returns in a new frame.

**Cost.** When disks hang, the timeout is 10 s, so a block that executes after a hang of under 25 s counts as recent.

**Test.** `TestO8SlowDisksBlockNoReadOfExpiringValue`.
