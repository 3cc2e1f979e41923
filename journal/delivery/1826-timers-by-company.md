# One company's expiries delayed every company's in the change log (`soak-5`)

Found by a model tester. 1531 has the symptom, and the part that needs no new rules.

**Cause.** All timers were in one table, ordered by time. A backlog also held back the removal of outcomes, change records and other companies' tombstones, and made every company's incremental snapshots read all keys.

**Fix.** Under revision 4, each member has a table for the timers of its keys and scopes. The companies with due timers divide one budget equally, and pass on what they do not use. The shared table keeps its own budget.
Earlier timers are not moved: they fire where they are, and a cancellation deletes both possible keys.

**Rejected.** Moving due timers from the shared table into queues by company. A move costs a third of a plain expiry, so a backlog of millions would still delay the others.

**Tests.** `TestExpiryIsDeliveredBesideBacklogOfAnotherCompany` on real processes, and `company_timers_test.go`.

**Cost.** A block can spend 24,000 units on timers instead of 12,000, if both budgets are used. Each cancellation writes a second deletion. The head record has one more cursor per company.

**Still open.** Timers from before the switch share their table. A workload's backlog still delays its own company's expiries, and after an outage of over two minutes, the timers that remove data pass through one shared table.

**Known issue,** listed after a review. `TestExpiryIsLoggedBesideBacklogOfSameCompany` shows the delay within one company. No fix was tried.
