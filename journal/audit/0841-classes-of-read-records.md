# Classes of read records

**Problem.** In `triage-5`, a workload without a grant displaced every read record of its company, without an alarm.

| Option | Result |
|---|---|
| A budget for denials alone | An identity with a grant could still erase the log |
| A stream of files per identity | Not built: tens of thousands of open files |
| An hourly allowance per identity, and budgets for denied and excess records | Chosen. The record format is unchanged, and earlier files are regular records |

`triage-5` passes. `TestReadsThatTheBudgetDeletedAreMarked` relied on one reader erasing its own first record, and now uses many readers.

**Not done.** Repeated reads are not aggregated, and the retention under the normal load was not measured. Many identities together can still displace regular records.
Excess records can be displaced by another reader of the same partition. The buffers in memory are shared, so a reader that fills them drops others' new records,
with a gap marker and an alarm. What was exported is kept in memory, so the alarm can be false after a restart.
