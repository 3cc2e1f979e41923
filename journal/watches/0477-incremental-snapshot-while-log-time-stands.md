# An incremental snapshot kept an expired key while log time stood

A model tester found it (fixes9-2), as a remainder of [437](../state/0437-expired-values-after-an-outage.md).

**Cause.** Replicas refuse a read that shows a value which has expired by their clock. An update without changes reads only the change log, which shows no value.

**Fix.** If its point is over 5 s behind the client's clock, an incremental snapshot first lists the prefix, so that the refusal applies. Refusing the point itself would have stopped every watch.

**Cost.** One list of the names per update in an idle cluster, or with a clock that is 5 s ahead of the primary's. A client whose clock is behind skips the check for that long.

**Test.** `TestO8IncrementalSnapshotNeedsListWhileLogTimeStands` fails without the fix.

The tester's script still fails in its second and third round. There `Get` returns the expired value too, because a block counts as recent for two view timeouts, which the first stall has raised.
With that allowance removed for one run, the script passed.
