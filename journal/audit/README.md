# Journal: Audit

The logs of changes and reads. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0017-audit-and-quotas](0017-audit-and-quotas.md) | Audit logs outside the replicated log, and quotas |
| [0075-audit-cost](0075-audit-cost.md) | The cost of the audit logs |
| [0120-audit-entries-on-a-full-disk](0120-audit-entries-on-a-full-disk.md) | Audit entries on a full disk |
| [0207-full-audit-spool](0207-full-audit-spool.md) | A full disk did not show while checkpoints waited for the audit spool |
| [0272-audit-exports-after-a-restore](0272-audit-exports-after-a-restore.md) | A restore made audit exports look forged |
| [0273-endless-read-log](0273-endless-read-log.md) | One liar kept `audit reads` running for ever |
| [0274-slow-liars-in-an-audit](0274-slow-liars-in-an-audit.md) | Two slow liars made `audit` fail |
| [0276-restart-marker-of-a-quiet-company](0276-restart-marker-of-a-quiet-company.md) | A crash lost a read without a marker |
| [0278-deleted-read-records](0278-deleted-read-records.md) | Deleted read records looked like no reads |
| [0413-audit-directory-outlived-a-restore](0413-audit-directory-outlived-a-restore.md) | A separate audit directory kept the previous cluster's reads |
| [0454-log-blamed-an-earlier-author](0454-log-blamed-an-earlier-author.md) | The first write after the upgrade logged an invalid wrap |
| [0520-unmarked-audit-directory](0520-unmarked-audit-directory.md) | Audit logs that an earlier release wrote outlived a restore, or were archived whole |
| [0523-replay-hid-spooled-entries](0523-replay-hid-spooled-entries.md) | A partial replay hid spooled audit entries |
| [0622-audit-of-reads-renewed-through-status](0622-audit-of-reads-renewed-through-status.md) | The audit of reads renewed its certificate through a status call |
| [0841-classes-of-read-records](0841-classes-of-read-records.md) | Classes of read records |
| [1260-streaming-reads](1260-streaming-reads.md) | Streaming and aggregating reads |
| [1530-gap-before-first-change](1530-gap-before-first-change.md) | `audit --follow` skipped lost changes before its first one (`upgrade-8`) |
| [1532-gap-of-reads-after-restart](1532-gap-of-reads-after-restart.md) | A follower got no `gap` for reads that were deleted before a replica's restart |
| [1635-one-reader-dropped-others-records](1635-one-reader-dropped-others-records.md) | One workload without a grant made replicas drop another company's read records |
| [1636-many-readers-erased-an-owners-log](1636-many-readers-erased-an-owners-log.md) | Many readers of one company erased another company's read records |
| [1637-losses-without-a-gap](1637-losses-without-a-gap.md) | Read records could be missing without a `gap` |
| [1638-denied-write-of-an-unlisted-member](1638-denied-write-of-an-unlisted-member.md) | The denied write of a member that was not listed yet had no record |
| [1640-denied-grants-had-no-record](1640-denied-grants-had-no-record.md) | A denied grant, unblock or deletion left no record |
| [1641-two-limits-of-read-records](1641-two-limits-of-read-records.md) | A second reading of two known issues of read records |
| [1582-denial-ignored-the-timeout](1582-denial-ignored-the-timeout.md) | The record of a denial ignored the timeout |
| [1583-open-bugs-of-reloads-and-records](1583-open-bugs-of-reloads-and-records.md) | Four open bugs of reloads and audit records |
| [1905-denied-commands-had-no-record](1905-denied-commands-had-no-record.md) | A denied `access apply`, `company rewrap` or `kv restore` left no record |
| [1906-gap-of-a-full-disk](1906-gap-of-a-full-disk.md) | Reads that a full disk had dropped left no `gap` after a restart |
| [1910-caveats-of-audit-records](1910-caveats-of-audit-records.md) | Which caveats of the audit logs break the brief |
| [1711-denied-apply-with-an-expired-grant](1711-denied-apply-with-an-expired-grant.md) | A denied `access apply` left no record if its first grant had expired (`fix6-23`) |
| [2043-merged-count-cannot-be-exact](2043-merged-count-cannot-be-exact.md) | No follower can compute an exact `count` from the read logs |
| [2341-reads-with-an-id](2341-reads-with-an-id.md) | A record with an ID for each read, so that merged counts are exact |
| [2530-equal-requests-of-two-hosts](2530-equal-requests-of-two-hosts.md) | Reads by two processes of one identity had equal IDs |
