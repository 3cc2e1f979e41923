# Stored relay tickets emptied a company's bucket

**Found by** a model tester (`liars-10`). Two liars collected tickets and sent them in a burst, which failed another host's direct reads at 12% of the quota.

**Cause.** A relay chooses when a ticket arrives, and relayed and direct requests spent the same bucket. The host also took relayed refusals as final.

**Fix.** Each bucket has a twin for the total. Relayed reads need tokens in both and spend only the total; direct requests spend both and need only their own. So no relay can cause the refusal of a direct request, and the sum stays within the quota.
A host that gets relayed refusals for its rate asks directly.

**Rejected without a run.** A deadline in the ticket needs the clocks of hosts, and any lifetime of several seconds still allows a burst above one second's bucket.

**Cost.** A company can exceed its rate by one more second's burst. Above its quota, its hosts read directly, which takes more CPU.

**Tests.** `TestR8StoredTicketsLeaveRateOfDirectRequests` and `TestR8OnlyDirectRefusalsForRateFailRead` fail without the fix.
