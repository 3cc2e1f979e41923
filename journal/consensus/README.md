# Journal: Consensus

Ordering, view changes, log time and signatures. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0001-pbft-variant](0001-pbft-variant.md) | Which PBFT variant survives frequent key changes |
| [0061-signature-verification](0061-signature-verification.md) | Single, expanded and batched signature verification |
| [0062-write-path](0062-write-path.md) | Fewer syncs per write, block spacing and failure detection |
| [0100-blocks-that-cannot-execute](0100-blocks-that-cannot-execute.md) | Blocks that cannot execute, and the cost of a member's messages |
| [0101-clock-steps](0101-clock-steps.md) | A step of all clocks |
| [0102-suspicion-in-time](0102-suspicion-in-time.md) | Judging the primary in time |
| [0103-scheduling-by-cost](0103-scheduling-by-cost.md) | Scheduling writes by cost |
| [0104-cost-of-a-block](0104-cost-of-a-block.md) | The cost of a block, and of an idle cluster |
| [0110-execution-and-the-wall-clock](0110-execution-and-the-wall-clock.md) | Execution that read the wall clock |
| [0162-verify-once](0162-verify-once.md) | A backup's channel stands in for a request's signature |
| [0163-commit-signatures-and-block-spacing](0163-commit-signatures-and-block-spacing.md) | COMMIT signatures and the spacing of blocks: both unchanged |
| [0188-executed-with-commit](0188-executed-with-commit.md) | EXECUTED after the decision, or with COMMIT |
| [0206-overdue-writes](0206-overdue-writes.md) | A write took effect long after its two minutes |
| [0208-votes-beyond-execution](0208-votes-beyond-execution.md) | With full disks, replicas stopped executing at different blocks |
| [0211-lapse-reports](0211-lapse-reports.md) | A removed member made every replica renew its channel keys |
| [0212-proof-under-a-retired-key](0212-proof-under-a-retired-key.md) | A retired key put a proof of equivocation on a correct member |
| [0216-large-proposals-on-slow-links](0216-large-proposals-on-slow-links.md) | One large put stalled all writes on slow links |
| [0219-every-signature-is-verified](0219-every-signature-is-verified.md) | A client could save a write under an invalid signature |
| [0223-lock-without-its-block](0223-lock-without-its-block.md) | A replica could reply for a block that was not on its disk |
| [0224-signatures-of-a-block](0224-signatures-of-a-block.md) | A lying backup deposed correct primaries with costly signatures |
| [0234-long-clock-steps](0234-long-clock-steps.md) | A long step of the clocks had permanent effects |
| [0248-cofactorless-receipts](0248-cofactorless-receipts.md) | One liar made receipts that standard libraries refused |
| [0250-stalled-log-time](0250-stalled-log-time.md) | A primary that held log time back failed requests |
| [0251-false-clock-step](0251-false-clock-step.md) | One block of a liar delayed expiries for watchers |
| [0430-restarted-primary](0430-restarted-primary.md) | After a restart of all replicas, backups waited for a primary that could not propose |
| [0432-liars-with-slow-disks-after-an-outage](0432-liars-with-slow-disks-after-an-outage.md) | Liars that state slow disks prolonged an outage |
| [0433-disks-that-become-slow](0433-disks-that-become-slow.md) | Open: disks that become slow cost a correct primary its view |
| [0436-primary-that-was-never-heard](0436-primary-that-was-never-heard.md) | After a restart, backups waited long for a primary that stayed down |
| [0438-hung-primary-after-slow-disks](0438-hung-primary-after-slow-disks.md) | After a period of slow disks, a primary whose disk hung stopped all writes for minutes |
| [0556-hung-disk-was-no-absence](0556-hung-disk-was-no-absence.md) |  |
| [0559-statuses-that-caused-statuses](0559-statuses-that-caused-statuses.md) | Slow statuses caused more statuses |
| [0562-resent-votes-filled-a-link](0562-resent-votes-filled-a-link.md) | Resent votes kept a replica on a slow link from catching up |
| [0565-right-disks-repeat-failed-views](0565-right-disks-repeat-failed-views.md) | Disks that were put back repeated the failed views |
| [0900-pacemaker](0900-pacemaker.md) | One pacemaker |
| [0901-compact-proposals](0901-compact-proposals.md) | Compact proposals, and blocks spaced by the round trip |
| [0902-signature-batches](0902-signature-batches.md) | Signatures in batches across hosts |
| [1211-forwarding-digests](1211-forwarding-digests.md) | Forwarding digests, and requests that arrive at different times |
| [1212-faults-on-four-sites](1212-faults-on-four-sites.md) | Single faults on four sites |
| [1300-proposal-before-its-sync](1300-proposal-before-its-sync.md) | A write took effect after a read showed that it had not (`quorum-2`) |
| [1301-padded-blocks](1301-padded-blocks.md) | One Byzantine primary halted the cluster with padded blocks (`quorum-3`) |
| [1370-epoch-record-above-the-clients-limit](1370-epoch-record-above-the-clients-limit.md) | An epoch record above the client's limit |
| [1442-fetch-restarted-at-a-liar](1442-fetch-restarted-at-a-liar.md) | Each view asked the same liar for a locked block |
| [1700-copies-on-a-shared-link](1700-copies-on-a-shared-link.md) | One large put deposed a correct primary on a slow link (`design-1`) |
| [1701-fetch-held-by-a-finished-transfer](1701-fetch-held-by-a-finished-transfer.md) | One identity's flood of writes deposed correct primaries (`listed-5`) |
| [1703-slow-primary-under-load](1703-slow-primary-under-load.md) | A primary with a slow disk was not replaced under load (row 10) |
| [2408-a-slow-primary-caused-its-own-excuse](2408-a-slow-primary-caused-its-own-excuse.md) | The requests that a Byzantine primary delayed counted as a load; the shortest round trip never expired |
| [3040-the-primary-sent-every-body](3040-the-primary-sent-every-body.md) | Late admissions at busy backups switched compact proposals off, and filled the link of the primary |
