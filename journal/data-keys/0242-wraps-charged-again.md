# A repeated first grant was charged again for its wraps

**Found by** a model tester (`client-8`). Ten removals and grants added 80 KB that nothing could free.

**Cause.** An original wrap was charged without a look at the record that it replaced, and it also dropped that record's repairs.

**Fix.** Only the difference is charged, and repairs stay. A repair that equals the original is free. A repair of a real wrap's size is allowed above the quota, because a company needs it after the loss of a key (`operator1-7`).

**Wrong first versions.** A repair that equaled another company's was skipped too, which would have let that company overwrite the only good copy. The exemption had no bound on size, so wraps of 2 KiB could exceed a quota severalfold.

**Cost.** One more lookup per original wrap. Bytes that were charged twice stay charged, since finding them takes a scan of the whole state.

**Tests.** `TestRepeatedFirstGrantKeepsUsageAndRepairs`, `TestRepairIsAllowedAboveQuota`.
