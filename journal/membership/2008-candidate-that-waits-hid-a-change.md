# A candidate that waits made the approvers skip their check (`fix7-1`)

Found by a model tester of 2001, within ten minutes: a stale read and a forked log.

**Cause.** Each guard relied on the other. The approvers' baseline had every candidate promoted, so removing the voter that a waiting candidate replaces looked harmless, and so did a further addition.
The candidate looked only at the lists since its own addition, because I had assumed that its approvers had checked the earlier ones.

**Fix.** A client checks a change with all candidates promoted and with none. A candidate checks every list since the last one without any candidate.

**Rejected, by reading.** Comparing the current list with the result of all promotions. That refuses the removal of a stopped voter, which is the documented way out of the wait.
Checking every list since genesis would count a voter that is down now as lagging on each of them.

**Tests.** `TestM9RemovalOfReplacedVoterIsCheckedWhileCandidateWaits` and `TestM9LaterCandidateWaitsBesideOneThatWaits` fail without the fix.

**Cost.** An approval beside a candidate can fetch the statuses twice.
