# Outcomes and the change log counted toward no quota (`triage-12`)

Found by two model testers. One grew the state by 1.5 MB with refused revocations under quotas of 384 KiB. The other reached 497 MiB in 45 s under 4 MiB, by deleting and undeleting keys with long names.

**Cause.** The first growth was outcomes: a refused write needs one too, or a later copy could succeed. The second was the change log, which stores each key's name for 10 minutes. Only the request and work rates limited them.

**Fix.** Under rules revision 4, two token buckets per company and role bound these bytes by the storage quota per 10 minutes. A saved write beyond its bucket becomes a recorded `CODE_RATE_LIMITED`, unless it withdraws access.
A refusal beyond its bucket is not recorded, so the client reports an unknown outcome, which is true.

**Rejected.**

- Charging the bytes as work: that bucket holds one second, which would throttle a small company's bulk import.
- One bucket for both: with a floor low enough for refusals, ordinary writes under a small quota would end with unknown outcomes.
- Counting stored bytes, as for tombstones: the timers remove whole blocks of all companies' entries.

**Tests.** `TestOutcomesAreBoundedByStorageQuota`, which was an expected failure, and `TestChangeLogIsBoundedByStorageQuota`.

**Cost.** Nothing is refused at the default quota below 27 MB/s of key names. Until the switch of the rules, the old bounds apply.
