# Design journal

Each file records one decision: the problem, the options, the measurements and the wrong guesses. A file describes the code as it was
then. [The docs](../README.md#documentation) describe today's, and [performance.md](../docs/performance.md) has the current figures.

| File | Subject |
|---|---|
| [01-pbft-variant](01-pbft-variant.md) | Which PBFT variant survives frequent key changes |
| [02-read-path](02-read-path.md) | Reads from a quorum, without ordering or signatures |
| [03-state-store-and-digest](03-state-store-and-digest.md) | The incremental state digest, and the first store, on Pebble |
| [04-state-records](04-state-records.md) | The layout of the state's records |
| [05-transport](05-transport.md) | Sending on thousands of TLS connections without blocking |
| [06-history-checker](06-history-checker.md) | Checking millions of operations for linearizability |
| [07-end-to-end-failures](07-end-to-end-failures.md) | Showing that the tests on real processes can fail |
| [08-simulator](08-simulator.md) | The deterministic simulator, and the defects that it found |
| [09-directed-tests-and-mutations](09-directed-tests-and-mutations.md) | Scripted schedules, and mutations that test the tests |
| [10-issuer-and-provisioning](10-issuer-and-provisioning.md) | The issuer's protocol, and creating a cluster without a dealer |
| [15-separate-machines](15-separate-machines.md) | Power loss and clock skew on separate machines |
| [16-full-size-runs](16-full-size-runs.md) | The first full-size runs on separate machines |
| [17-audit-and-quotas](17-audit-and-quotas.md) | Audit logs outside the replicated log, and quotas |
| [21-byzantine-replicas-and-clients](21-byzantine-replicas-and-clients.md) | Lying replicas and misbehaving clients on a real cluster |
| [22-fault-proxy](22-fault-proxy.md) | A network attacker that holds retired keys |
| [23-relayed-reads](23-relayed-reads.md) | Why a read goes through a relay |
| [24-baseline](24-baseline.md) | The figures before the speed work |
| [30-vault-agent](30-vault-agent.md) | The agent's identities and tokens |
| [31-delivery-and-import](31-delivery-and-import.md) | Parsing `.env` files, delivery and import |
| [40-watches](40-watches.md) | Watches from hints and verified reads |
| [41-client-and-cli-latency](41-client-and-cli-latency.md) | The latency of each client and CLI operation |
| [42-backup-and-restore](42-backup-and-restore.md) | Certified backups, and a restore as a new cluster |
| [43-governance](43-governance.md) | How clients and replicas follow a change of the member list |
| [44-operations](44-operations.md) | Genesis signatures, health checks and shutdown |
| [50-peer-targets](50-peer-targets.md) | Driving etcd and Vault with the same generator |
| [60-independent-check](60-independent-check.md) | A second checker that shares no code |
| [61-signature-verification](61-signature-verification.md) | Single, expanded and batched signature verification |
| [62-write-path](62-write-path.md) | Fewer syncs per write, block spacing and failure detection |
| [63-review-of-the-speed-work](63-review-of-the-speed-work.md) | A review of the speed work against the promises |
| [64-final-figures](64-final-figures.md) | Every target on an idle machine, and the comparison with earlier commits |
| [65-maintainer-read](65-maintainer-read.md) | Repeated and dead code after the speed work, and errors in the docs |
| [66-independent-check-on-separate-machines](66-independent-check-on-separate-machines.md) | The promises under power loss, partitions and Byzantine replicas |
| [67-missed-targets](67-missed-targets.md) | The profile, limit and attempts of each missed target |
| [68-soak](68-soak.md) | 90 minutes at the normal rate with random faults |
| [70-state-store](70-state-store.md) | Replacing Pebble with an index in memory and value files |
| [73-overlay-and-checkpoints](73-overlay-and-checkpoints.md) | The cost of a put: overlay, packed records and checkpoints |
| [74-read-evaluation](74-read-evaluation.md) | The cost of evaluating a read |
| [75-audit-cost](75-audit-cost.md) | The cost of the audit logs |
| [76-cheaper-relayed-reads](76-cheaper-relayed-reads.md) | Batching in the relay, and avoiding second rounds |
| [77-read-latency](77-read-latency.md) | The tail latency and capacity of reads |
| [78-read-faults-and-overload](78-read-faults-and-overload.md) | Reads under faults, under overload and across sites |
| [79-cost-per-message](79-cost-per-message.md) | System calls per message, and the heap settings |
| [80-rotation-under-load](80-rotation-under-load.md) | Rotating all keys without a latency spike |
| [81-reconnect-storms](81-reconnect-storms.md) | Reconnect storms, resumption tokens and 100,000 sessions |
| [82-generator-overhead](82-generator-overhead.md) | The load generator's own cost |
| [83-peer-settings](83-peer-settings.md) | Tuning etcd, and the transport floor |
| [84-streaming-checker](84-streaming-checker.md) | Checking a soak in bounded memory |
| [85-cheaper-watches](85-cheaper-watches.md) | 40,000 watchers beside the full load |
| [86-agent-and-feature-timing](86-agent-and-feature-timing.md) | The agent against Vault, and the slowest commands |
| [87-release](87-release.md) | Release archives and installation |
| [88-wide-area-network](88-wide-area-network.md) | Four sites |
| [89-separate-machine-runs](89-separate-machine-runs.md) | The speed work on separate machines |
| [100-blocks-that-cannot-execute](100-blocks-that-cannot-execute.md) | Blocks that cannot execute, and the cost of a member's messages |
| [101-clock-steps](101-clock-steps.md) | A step of all clocks |
| [102-suspicion-in-time](102-suspicion-in-time.md) | Judging the primary in time |
| [103-scheduling-by-cost](103-scheduling-by-cost.md) | Scheduling writes by cost |
| [104-cost-of-a-block](104-cost-of-a-block.md) | The cost of a block, and of an idle cluster |
| [110-execution-and-the-wall-clock](110-execution-and-the-wall-clock.md) | Execution that read the wall clock |
| [111-cost-of-a-chain](111-cost-of-a-chain.md) | The cost of a chain, and what a CA may certify |
| [112-renewal-lineage](112-renewal-lineage.md) | Revoking a certificate together with its renewals |
| [115-one-point-of-a-prefix](115-one-point-of-a-prefix.md) | Reading a prefix at one point |
| [116-expiry-and-restored-versions](116-expiry-and-restored-versions.md) | Expiry, expired keys, and version numbers after a restore |
| [117-recipients-and-stale-keys](117-recipients-and-stale-keys.md) | Who gets a data key, and when a stale one may be used |
| [118-bounded-work](118-bounded-work.md) | Bounding the work of one request |
| [119-put-permission-and-workload-list](119-put-permission-and-workload-list.md) | The put permission and the workload list |
| [120-audit-entries-on-a-full-disk](120-audit-entries-on-a-full-disk.md) | Audit entries on a full disk |
| [121-erasure-time](121-erasure-time.md) | A stated time for erasure |
| [122-execution-and-checkpoint-cost](122-execution-and-checkpoint-cost.md) | The cost of a put in execution and checkpoints, again |
| [123-checkpoint-pace](123-checkpoint-pace.md) | The pace of a checkpoint |
| [124-runtime-settings](124-runtime-settings.md) | Settings of the Go runtime |
| [125-restore-time](125-restore-time.md) | The time to restore a wiped replica |
| [130-ambiguous-imports](130-ambiguous-imports.md) | Ambiguous imports |
| [131-process-groups](131-process-groups.md) | Process groups and names in `exec` |
| [132-long-running-commands](132-long-running-commands.md) | Keeping long-running commands current |
| [135-agent-isolation](135-agent-isolation.md) | Isolating the agent's workloads |
| [136-agent-identities](136-agent-identities.md) | The agent's credential files, logins and health |
| [140-jwt-login](140-jwt-login.md) | Login with a platform's JWT |
| [141-several-issuers](141-several-issuers.md) | Several issuers per company |
| [142-damaged-issuer-files](142-damaged-issuer-files.md) | Damage to the issuer's files |
| [143-replacing-files-and-redaction](143-replacing-files-and-redaction.md) | Replacing a credential file, and redaction |
| [145-generator-cost](145-generator-cost.md) | A generator that is not the limit in an overload |
| [146-overload-and-isolation-baseline](146-overload-and-isolation-baseline.md) | Overload and isolation as benchmarks, and the results of v0.1.0 |
| [150-bounded-decoding](150-bounded-decoding.md) | One bound on the decoded size of a message |
| [151-tls-key-usage](151-tls-key-usage.md) | Ending a connection at its key's usage limit |
| [153-request-path-in-the-simulator](153-request-path-in-the-simulator.md) | The real request path in the simulator |
| [154-simulated-overload](154-simulated-overload.md) | Overload as a seeded test |
| [155-mutants-of-the-request-path](155-mutants-of-the-request-path.md) | Mutants of the request path |
| [156-client-tests-for-frames](156-client-tests-for-frames.md) | Testing the client's frames |
| [157-tests-of-the-second-request-path](157-tests-of-the-second-request-path.md) | Tests of the replica's side of the second request path |
| [158-naming-the-liar](158-naming-the-liar.md) | Naming a lying member |
| [160-second-review](160-second-review.md) | A second review of execution, peer messages and revocation |
| [161-review-of-the-request-path](161-review-of-the-request-path.md) | A review of the request path |
| [162-verify-once](162-verify-once.md) | A backup's channel stands in for a request's signature |
| [163-commit-signatures-and-block-spacing](163-commit-signatures-and-block-spacing.md) | COMMIT signatures and the spacing of blocks: both unchanged |
| [164-review-of-verify-once](164-review-of-verify-once.md) | A review of authentication by channel and of the reconnecting fleet |
| [165-review-of-costs](165-review-of-costs.md) | A review of what one workload or company can cost the others |
| [166-review-of-changed-fault-tests](166-review-of-changed-fault-tests.md) | Review of the changed fault tests, and the causes of flaky ones |
| [167-isolation](167-isolation.md) | Isolation from a flood: shares of the pipeline, and revocations beyond quotas |
| [168-a-shorter-manual](168-a-shorter-manual.md) | A shorter manual |
| [169-slow-disks-power-loss-and-partitions](169-slow-disks-power-loss-and-partitions.md) | Slow disks, power loss and partitions on separate machines |
| [170-frames-of-reads-and-writes](170-frames-of-reads-and-writes.md) | Frames of reads and writes |
| [171-reconnecting-fleet](171-reconnecting-fleet.md) | A fleet that reconnects into an overload |
| [172-figures-of-the-new-request-path](172-figures-of-the-new-request-path.md) | Figures of the new request path |
| [173-poller-and-relay-batches](173-poller-and-relay-batches.md) | One poller for client connections, and batches in the relay |
| [174-overload-of-many-hosts](174-overload-of-many-hosts.md) | An overload of many hosts |
| [175-watchers-of-a-busy-key](175-watchers-of-a-busy-key.md) | Watchers of a busy key |
| [176-tail-at-the-normal-load](176-tail-at-the-normal-load.md) | Why reads at the normal load are slower than in v0.1.0 |
| [178-page-faults](178-page-faults.md) | Page faults, and the dips of a saturated run |
| [179-checkpoints-by-chunk](179-checkpoints-by-chunk.md) | The cost of a put in execution and checkpoints, a third time |
| [180-parallel-staging](180-parallel-staging.md) | The time to restore a wiped replica, again |
| [182-many-hosts-with-large-writes](182-many-hosts-with-large-writes.md) | Many hosts with large writes |
| [183-filling-frames-of-writes](183-filling-frames-of-writes.md) | Filling frames of writes |
| [184-writes-of-every-size-and-interface](184-writes-of-every-size-and-interface.md) | Writes of every size and interface |
| [186-writes-through-a-relay](186-writes-through-a-relay.md) | Writes to every replica, or through a relay |
| [187-credits-and-rotating-relays](187-credits-and-rotating-relays.md) | Credits from the replicas, and a rotating relay |
| [188-executed-with-commit](188-executed-with-commit.md) | EXECUTED after the decision, or with COMMIT |
| [189-four-sites-and-lone-requests](189-four-sites-and-lone-requests.md) | Spacing frames on a wide-area network, and lone requests against v0.1.0 |
| [190-independent-check-of-the-second-request-path](190-independent-check-of-the-second-request-path.md) | The independent check of the second request path, on separate machines |
| [191-thirty-minutes-on-eight-cores](191-thirty-minutes-on-eight-cores.md) | Thirty minutes without a fault, on 8 cores |
| [192-review-of-isolation](192-review-of-isolation.md) | A review of the shares of the pipeline, the timeout and free revocations |
| [193-floods-without-the-client-library](193-floods-without-the-client-library.md) | Floods without the client library: budgets of time, and paced reading |
| [194-review-of-the-poller-and-blocked-writes](194-review-of-the-poller-and-blocked-writes.md) | A review of the poller, blocked writes and repeated watch pages |
| [195-review-of-execution-and-storage](195-review-of-execution-and-storage.md) | A review of the faster execution, checkpoints and staging |
| [196-figures-after-the-isolation-work](196-figures-after-the-isolation-work.md) | Figures after the work on isolation and overload |

## Bugs

Each file has one bug: who found it, its cause, the attempts, the fix, its cost and its test.

| File | Subject |
|---|---|
| [200-frame-of-a-failed-sync](200-frame-of-a-failed-sync.md) | A restart took the frame of a failed sync for durable |
| [201-right-disks-put-back](201-right-disks-put-back.md) | Putting the right disks back halted the cluster |
| [202-unsynced-end-of-a-recovery](202-unsynced-end-of-a-recovery.md) | A recovered replica was healthy before that was durable |
| [203-list-without-a-committed-block](203-list-without-a-committed-block.md) | Replicas never caught up on a member list without a committed block |
| [204-lifted-suspensions-in-a-catch-up](204-lifted-suspensions-in-a-catch-up.md) | A catch-up stopped at suspensions that had been lifted |
| [205-health-from-progress](205-health-from-progress.md) | Health checks passed for replicas with hung disks |
| [206-overdue-writes](206-overdue-writes.md) | A write took effect long after its two minutes |
| [207-full-audit-spool](207-full-audit-spool.md) | A full disk did not show while checkpoints waited for the audit spool |
| [208-votes-beyond-execution](208-votes-beyond-execution.md) | With full disks, replicas stopped executing at different blocks |
| [209-certificates-on-a-full-disk](209-certificates-on-a-full-disk.md) | With f+1 full disks, reads stopped when the certificates expired |
| [210-requests-of-a-suspended-member](210-requests-of-a-suspended-member.md) | A suspended member had requests ordered |
| [211-lapse-reports](211-lapse-reports.md) | A removed member made every replica renew its channel keys |
| [212-proof-under-a-retired-key](212-proof-under-a-retired-key.md) | A retired key put a proof of equivocation on a correct member |
| [213-pin-of-an-overtaken-transfer](213-pin-of-an-overtaken-transfer.md) | A transfer that the log overtook pinned a checkpoint |
| [214-read-errors](214-read-errors.md) | A bad sector made every start fail |
| [215-rotation-before-a-ca-expires](215-rotation-before-a-ca-expires.md) | A replica rotated continuously in its CA's last interval |
| [216-large-proposals-on-slow-links](216-large-proposals-on-slow-links.md) | One large put stalled all writes on slow links |
| [217-block-fetches-on-slow-links](217-block-fetches-on-slow-links.md) | A lagging replica flooded its link with block fetches |
| [218-catch-up-on-slow-links](218-catch-up-on-slow-links.md) | A catch-up of 40 MiB took minutes on a slow link |
| [219-every-signature-is-verified](219-every-signature-is-verified.md) | A client could save a write under an invalid signature |
| [220-deadline-of-a-frame](220-deadline-of-a-frame.md) | A backup dropped a frame at the deadline of its first write |
| [221-erasure-across-restarts](221-erasure-across-restarts.md) | Restarts postponed erasure |
| [222-downgrade](222-downgrade.md) | Going back to an earlier release lost writes |
| [223-lock-without-its-block](223-lock-without-its-block.md) | A replica could reply for a block that was not on its disk |
| [224-signatures-of-a-block](224-signatures-of-a-block.md) | A lying backup deposed correct primaries with costly signatures |
| [225-descriptors-of-unbound-peers](225-descriptors-of-unbound-peers.md) | Idle connections took the WAL's descriptors |
| [226-rollback-without-a-witness](226-rollback-without-a-witness.md) | Open: a rollback that nobody witnessed |
| [227-hand-over-and-return](227-hand-over-and-return.md) | Open: two halts around a change of the member list |
| [228-faults-back-in-the-simulator](228-faults-back-in-the-simulator.md) | Faults that had been removed from the simulator's mix |
| [229-tests-that-depended-on-chance](229-tests-that-depended-on-chance.md) | Two tests depended on chance |
| [230-rules-revision-2](230-rules-revision-2.md) | Execution rules revision 2 |
| [231-oversized-change-record](231-oversized-change-record.md) | One burst of undeletes broke backups and snapshot transfers |
| [232-kind-of-an-expiry](232-kind-of-an-expiry.md) | A patch inherited a default deadline from v0.1.0 |
| [233-certificate-that-predates-its-root](233-certificate-that-predates-its-root.md) | One member could void every receipt that it signed |
| [234-long-clock-steps](234-long-clock-steps.md) | A long step of the clocks had permanent effects |
| [235-blocked-grants-after-removal](235-blocked-grants-after-removal.md) | A blocked company kept its grants through its removal |
| [236-replaced-key-after-return](236-replaced-key-after-return.md) | A company's return reinstated a replaced wrapping key |
| [237-wrapping-key-of-a-replaced-issuer](237-wrapping-key-of-a-replaced-issuer.md) | New data keys went to the wrapping key of a revoked issuer |
| [238-renewals-of-the-first-release](238-renewals-of-the-first-release.md) | A certificate that v0.1.0 renewed outlived its origin's revocation |
| [239-signing-keys-of-a-revoked-ca](239-signing-keys-of-a-revoked-ca.md) | Signing keys of a revoked CA kept completing quorums |
| [240-pending-suspensions](240-pending-suspensions.md) | An approval of a suspension could not be seen or withdrawn |
| [241-last-key](241-last-key.md) | Revoking a member's last key stays deferred |
| [242-wraps-charged-again](242-wraps-charged-again.md) | A repeated first grant was charged again for its wraps |
| [243-identities-of-the-first-release](243-identities-of-the-first-release.md) | `workload list` omitted the identities of v0.1.0 |
| [244-watches-after-an-outage](244-watches-after-an-outage.md) | A long outage ended watches that had missed nothing |
| [245-quota-and-separate-install](245-quota-and-separate-install.md) | The quota refused a transaction that freed bytes |
| [246-small-deviations](246-small-deviations.md) | Six small deviations from the documented results |
| [247-four-mebibytes](247-four-mebibytes.md) | `GetMany` refused values that totaled 4 MiB |
| [248-cofactorless-receipts](248-cofactorless-receipts.md) | One liar made receipts that standard libraries refused |
| [249-limits-that-stay](249-limits-that-stay.md) | Versions after a restore, and records outside the quotas |
| [250-stalled-log-time](250-stalled-log-time.md) | A primary that held log time back failed requests |
| [251-false-clock-step](251-false-clock-step.md) | One block of a liar delayed expiries for watchers |
| [252-delete-of-an-expired-version](252-delete-of-an-expired-version.md) | A delete that changed nothing moved a key's `updated_at` |
| [253-replaced-key-after-a-new-root](253-replaced-key-after-a-new-root.md) | A new root reinstated a replaced wrapping key |
| [260-export-of-locked-blocks](260-export-of-locked-blocks.md) | Two survivors confirmed blocks that never committed |
| [261-overwritten-recovery-key](261-overwritten-recovery-key.md) | A new root's files replaced the only recovery key |
| [262-keys-of-a-sent-approval](262-keys-of-a-sent-approval.md) | A failed approval destroyed the keys of the one that was sent |
| [263-genesis-record-above-the-file-limit](263-genesis-record-above-the-file-limit.md) | A restore wrote a genesis file that no process could load |
| [264-wrapping-keys-after-a-restore](264-wrapping-keys-after-a-restore.md) | A restore brought back an obsolete wrapping key |
| [265-output-that-replaces-a-key](265-output-that-replaces-a-key.md) | `restore plan` and `restore approve` replaced any file |
| [266-removed-company-after-a-restore](266-removed-company-after-a-restore.md) | A restore brought back a removed company |
| [267-withdrawals-of-trust-after-a-restore](267-withdrawals-of-trust-after-a-restore.md) | A restore lifted a suspension |
| [268-revocations-that-no-approver-knows](268-revocations-that-no-approver-knows.md) | Open: a restore loses what no approver knows |
| [269-false-withdrawals-by-one-approver](269-false-withdrawals-by-one-approver.md) | Open: one approver can list false withdrawals |
| [270-revoked-proposed-root-after-a-restore](270-revoked-proposed-root-after-a-restore.md) | A restore brought back a thief's revocation of the new root |
| [271-recovery-wraps-after-a-restore](271-recovery-wraps-after-a-restore.md) | A restore undid the rewrap to a new recovery key |
| [272-audit-exports-after-a-restore](272-audit-exports-after-a-restore.md) | A restore made audit exports look forged |
| [273-endless-read-log](273-endless-read-log.md) | One liar kept `audit reads` running for ever |
| [274-slow-liars-in-an-audit](274-slow-liars-in-an-audit.md) | Two slow liars made `audit` fail |
| [275-mount-points-in-a-restore](275-mount-points-in-a-restore.md) | `restore apply` failed on a mount point |
| [276-restart-marker-of-a-quiet-company](276-restart-marker-of-a-quiet-company.md) | A crash lost a read without a marker |
| [277-backup-and-audit-on-a-slow-link](277-backup-and-audit-on-a-slow-link.md) | A backup and an audit never finished at 2 Mbit/s |
| [278-deleted-read-records](278-deleted-read-records.md) | Deleted read records looked like no reads |
| [279-expiry-of-a-second-plan](279-expiry-of-a-second-plan.md) | The plan of a second restore expired early |
| [280-lost-key-directory](280-lost-key-directory.md) | `company reissue` failed without `keys/` |
| [281-trust-file-of-an-intermediate-cluster](281-trust-file-of-an-intermediate-cluster.md) | An intermediate cluster's trust file timed out |
| [282-return-after-a-restore](282-return-after-a-restore.md) | A company that was out during a restore could not return |
| [283-added-issuer-after-a-restore](283-added-issuer-after-a-restore.md) | An added issuer blocked its replica after a restore |
| [284-offline-commands-on-a-full-disk](284-offline-commands-on-a-full-disk.md) | Offline commands waited for ever on a full disk |
| [285-limited-links-in-the-harness](285-limited-links-in-the-harness.md) | Limited links in the harness |
| [286-review-of-changed-fault-tests](286-review-of-changed-fault-tests.md) | Review of fault tests that had changed without a second reader |
| [287-contradictions-in-the-documents](287-contradictions-in-the-documents.md) | Statements that contradicted each other |
| [288-damaged-key-kept-by-install-files](288-damaged-key-kept-by-install-files.md) | `install-files` kept a damaged wrapping key |
| [289-wrapping-key-of-a-removed-company](289-wrapping-key-of-a-removed-company.md) | A restore discarded a removed company's latest wrapping key |
| [290-future-floors](290-future-floors.md) | Two liars that answer as of future blocks made reads time out |
| [291-false-hints](291-false-hints.md) | A watch remembered false hints for ever |
| [292-retained-replies](292-retained-replies.md) | One liar made a client retain 8 MiB per session |
| [293-uncounted-completion](293-uncounted-completion.md) | A canceled member check corrupted the client |
| [294-settle-timeout-before-send](294-settle-timeout-before-send.md) | With SettleTimeout, a canceled write was sent after the outage |
| [295-unsent-write-of-revoked-signer](295-unsent-write-of-revoked-signer.md) | Queued writes of a revoked workload matched no documented error |
| [296-large-result-on-slow-link](296-large-result-on-slow-link.md) | A large value could never be read over a slow link |
| [297-large-write-on-slow-link](297-large-write-on-slow-link.md) | A large put never got its receipt over a slow uplink |
| [298-slow-replies](298-slow-replies.md) | No get completed once replies took more than 1.1 s |
| [299-repeated-tickets](299-repeated-tickets.md) | A lying relay multiplied a company's request rate |
| [300-stored-tickets](300-stored-tickets.md) | Stored relay tickets emptied a company's bucket |
| [301-skipped-reads](301-skipped-reads.md) | One session's large reads starved the others on its host |
| [302-expired-sessions-at-reconnect](302-expired-sessions-at-reconnect.md) | A host with 16 expired watching sessions could not reconnect |
| [303-watches-under-request-quota](303-watches-under-request-quota.md) | Watches stopped under a request quota that they did not exceed |
| [304-renewal-ends-watch](304-renewal-ends-watch.md) | A renewal could end a watch with ErrDenied |
| [305-member-list-for-idle-clients](305-member-list-for-idle-clients.md) | A connected client never learned a new member list |
| [306-calls-after-member-list-change](306-calls-after-member-list-change.md) | The first status after a change of members reported healthy replicas as unreachable |
| [307-revoked-client-during-shortage](307-revoked-client-during-shortage.md) | A revoked client got "no quorum" instead of "denied" |
| [308-prefetch-beside-silent-member](308-prefetch-beside-silent-member.md) | Prefetch failed beside one silent replica |
| [309-blocked-jobs-and-writes](309-blocked-jobs-and-writes.md) | A blocked job or write stalled other clients |
| [310-refusals-of-a-load-that-fits](310-refusals-of-a-load-that-fits.md) | Hosts refuse a load that the cluster can carry |
| [311-floods-without-a-share](311-floods-without-a-share.md) | Floods of handshakes and keepalives had no share |
| [312-watchers-in-an-overload](312-watchers-in-an-overload.md) | Watchers lagged beside an overload of lists |
| [313-reads-during-a-split](313-reads-during-a-split.md) | With replicas split 3 to 4, the last written keys cannot be read |
| [314-refusals-in-an-outage](314-refusals-in-an-outage.md) | An outage after an overload refused requests |
| [330-import-destroyed-a-native-version](330-import-destroyed-a-native-version.md) | A repeated Vault import destroyed a version that it had not written |
| [331-patch-inherited-an-imported-expiry](331-patch-inherited-an-imported-expiry.md) | A patch inherited an imported expiry |
| [332-import-kept-an-outdated-expiry](332-import-kept-an-outdated-expiry.md) | A repeated Vault import kept an outdated expiry |
| [333-renewal-overwrote-another-identity](333-renewal-overwrote-another-identity.md) | A renewal overwrote another identity's credential |
| [334-field-of-a-json-file](334-field-of-a-json-file.md) | `kv get --field` read the Vault wrapper |
| [335-control-escapes-in-env-files](335-control-escapes-in-env-files.md) | `kv import` stored control characters for paths and passwords |
| [336-sync-trusted-modification-times](336-sync-trusted-modification-times.md) | `sync` trusted sizes and modification times |
| [337-nested-restart-left-its-command](337-nested-restart-left-its-command.md) | A nested `exec --restart` left its command running |
| [338-one-unreadable-value-stopped-sync](338-one-unreadable-value-stopped-sync.md) | One unreadable value stopped `sync` |
| [339-agent-closed-before-answering](339-agent-closed-before-answering.md) | The agent closed connections before their writes had an outcome |
| [340-incremental-snapshot-kept-expired-keys](340-incremental-snapshot-kept-expired-keys.md) | An incremental snapshot kept expired keys |
| [341-recreated-subdirectory-kept-tokens](341-recreated-subdirectory-kept-tokens.md) | A recreated subdirectory kept its tokens |
| [342-interpreted-variable-names](342-interpreted-variable-names.md) | `exec` cannot know every interpreted name |
| [343-snapshot-beside-a-writer](343-snapshot-beside-a-writer.md) | A snapshot failed beside a writer on a slow link |
| [344-data-keys-one-at-a-time](344-data-keys-one-at-a-time.md) | A multi-get fetched its data keys one at a time |
| [345-leaked-connections-locked-the-agent](345-leaked-connections-locked-the-agent.md) | Leaked connections locked everyone out of the agent |
| [346-logins-shared-one-queue](346-logins-shared-one-queue.md) | All logins shared one queue |
| [347-patches-bypassed-the-byte-budget](347-patches-bypassed-the-byte-budget.md) | Patches bypassed the byte budget |
| [348-restart-into-an-oversized-environment](348-restart-into-an-oversized-environment.md) | `exec --restart` stopped its command for an environment that cannot start |
| [349-login-failed-during-a-restore](349-login-failed-during-a-restore.md) | With `jwt_file`, long-running commands exited during a restore |
| [350-sync-denied-after-an-outage](350-sync-denied-after-an-outage.md) | With `jwt_file`, `sync` exited as denied after an outage |
| [351-import-after-a-restore](351-import-after-a-restore.md) | After a restore, a Vault import changed version numbers |
| [352-chain-without-its-ca](352-chain-without-its-ca.md) | A chain without its CA replaced a working credential |
| [353-exec-discarded-a-signal](353-exec-discarded-a-signal.md) | `exec` discarded a signal |
| [354-unlisted-differences-from-vault](354-unlisted-differences-from-vault.md) | Unlisted differences from Vault |
| [355-sync-left-directories-and-names](355-sync-left-directories-and-names.md) | `sync` left an empty directory, and kept an overlong name |
| [356-restart-without-any-secret](356-restart-without-any-secret.md) | `exec --restart` restarted without any secret |
| [357-imports-exceeded-the-work-limit](357-imports-exceeded-the-work-limit.md) | Imports exceeded the work limit on keys with large metadata |
| [358-vault-escapes-exceeded-the-size-limit](358-vault-escapes-exceeded-the-size-limit.md) | Vault's escapes made a value too large |
| [359-renewed-file-lost-its-permissions](359-renewed-file-lost-its-permissions.md) | The agent renewed a file into one that it refused |
| [360-failed-renewals-were-silent](360-failed-renewals-were-silent.md) | Failed renewals were silent |
| [361-login-used-a-leafs-first-chain](361-login-used-a-leafs-first-chain.md) | Certificate login used a leaf's first chain |
| [362-eighth-renewal-ended-a-token](362-eighth-renewal-ended-a-token.md) | The eighth renewal ended a certificate login's token |
| [363-signals-were-not-forwarded](363-signals-were-not-forwarded.md) | `exec --restart` forwarded only seven signals |
| [364-octal-flags-and-past-expiries](364-octal-flags-and-past-expiries.md) | Flags read 010 as octal, and a transaction took a past expiry |
| [365-field-value-has-two-readings](365-field-value-has-two-readings.md) | `--field value` of a JSON file has two readings |
| [366-import-overwrote-settings](366-import-overwrote-settings.md) | A repeated Vault import overwrote settings, and pruned a native version |
| [367-renewal-overwrote-a-new-enrollment](367-renewal-overwrote-a-new-enrollment.md) | A renewal overwrote a new enrollment of the same workload |
| [368-snapshot-timeout-on-a-slow-link](368-snapshot-timeout-on-a-slow-link.md) | A snapshot's requests timed out behind one another |
| [369-snapshot-beside-changing-keys](369-snapshot-beside-changing-keys.md) | A snapshot never ended beside a writer of random keys |
| [370-origin-id-from-the-cluster](370-origin-id-from-the-cluster.md) | A hand-edited trust file saved unreadable values |
| [371-rollback-after-destroy](371-rollback-after-destroy.md) | A rollback brought back a destroyed value |
| [372-verifiable-wraps](372-verifiable-wraps.md) | A writer could install a data key that others cannot unwrap |
| [373-wraps-follow-their-grant](373-wraps-follow-their-grant.md) | The company of a rejected first grant could decrypt |
| [374-grant-beside-a-publication](374-grant-beside-a-publication.md) | A first grant used a wrapping key that had just been replaced |
| [375-revoked-enrollment-credential](375-revoked-enrollment-credential.md) | A revoked enrollment credential still obtained signing keys |
| [376-tokens-from-a-stolen-store](376-tokens-from-a-stolen-store.md) | A copy of a replaced issuer's data directory yielded tokens |
| [377-copy-with-the-same-inodes](377-copy-with-the-same-inodes.md) | A file-level copy of an issuer's directory accepted a spent token |
| [378-tokens-spent-in-the-log](378-tokens-spent-in-the-log.md) | A clone or snapshot of an issuer's disk accepted a token once more |
| [379-subject-decided-the-revocation](379-subject-decided-the-revocation.md) | An external certificate's subject decided what was revoked |
| [380-removed-jwt-key](380-removed-jwt-key.md) | One failed load kept a removed JWT key valid |
| [381-providers-with-one-issuer-text](381-providers-with-one-issuer-text.md) | Two providers with one `issuer` text yielded each other's workloads |
| [382-claims-in-another-case](382-claims-in-another-case.md) | An expired JWT logged in with a claim `Exp` |
| [383-revoked-issuer-collects-secrets](383-revoked-issuer-collects-secrets.md) | A revoked issuer CA could collect tokens and JWTs |
| [384-dropped-issuer-connections](384-dropped-issuer-connections.md) | A second of dropped traffic blocked issuer calls for 30 s |
| [385-rewrap-timeout](385-rewrap-timeout.md) | `company rewrap` timed out and made no progress |
| [386-close-of-many-sessions](386-close-of-many-sessions.md) | `Client.Close` waited for each session in turn |
| [387-calls-from-callbacks](387-calls-from-callbacks.md) | `Close` and `SetCredential` deadlocked in callbacks |
| [388-login-after-a-refusal](388-login-after-a-refusal.md) | A login session stayed denied after its CA was revoked |
| [389-revoked-issuer-was-ready](389-revoked-issuer-was-ready.md) | An issuer under a revoked CA was ready and denied its callers |
| [390-start-with-an-issuer-down](390-start-with-an-issuer-down.md) | A replica does not start while its second issuer stays down |
| [391-unusable-wrapping-key](391-unusable-wrapping-key.md) | A grantee's wrapping key stopped the owner's writes |
| [392-readiness-before-the-key-check](392-readiness-before-the-key-check.md) | An issuer without the published wrapping key was ready for five minutes |
| [393-signers-of-the-first-release](393-signers-of-the-first-release.md) | Receipts and backups of v0.1.0 were refused |
| [394-issuer-of-the-previous-cluster](394-issuer-of-the-previous-cluster.md) | An issuer with the previous genesis record kept its replica from starting |
| [395-withdrawals-of-trust](395-withdrawals-of-trust.md) | Every way to withdraw trust, against everything that could outlive or undo it |
| [396-login-while-the-issuer-is-down](396-login-while-the-issuer-is-down.md) | A login that expired during an issuer's outage ended `sync` |
| [410-rewrap-to-a-replaced-key](410-rewrap-to-a-replaced-key.md) | The upgrade's rewrap used a replaced wrapping key |
| [411-going-back-lost-revocations](411-going-back-lost-revocations.md) | The way back from the upgrade lost revocations |
| [412-full-disk-while-a-temporary-store-opens](412-full-disk-while-a-temporary-store-opens.md) | `restore apply` waited without end if the disk filled while its store opened |
| [413-audit-directory-outlived-a-restore](413-audit-directory-outlived-a-restore.md) | A separate audit directory kept the previous cluster's reads |
| [414-weakened-replay-test](414-weakened-replay-test.md) | The replay test of released WALs no longer checked the export |
| [415-install-files-failed-halfway](415-install-files-failed-halfway.md) | `install-files` renamed the host's wrapping key and then failed |
| [416-reissue-with-a-damaged-wrapping-key](416-reissue-with-a-damaged-wrapping-key.md) | A damaged wrapping key file stopped `company reissue` |
| [417-appended-key-file-hid-the-current-key](417-appended-key-file-hid-the-current-key.md) | After an append to the key file, `rewrap` refused the current wrapping key |
| [418-damaged-key-file-of-a-new-root](418-damaged-key-file-of-a-new-root.md) | `company reissue` left a new root's damaged key file in place |
| [420-eviction-of-active-connections](420-eviction-of-active-connections.md) | At its connection limit the agent closed active connections |
| [421-stalled-logins-hold-connections](421-stalled-logins-hold-connections.md) | Stalled logins held all of the agent's connections |
| [430-restarted-primary](430-restarted-primary.md) | After a restart of all replicas, backups waited for a primary that could not propose |
| [431-cost-of-the-fixes](431-cost-of-the-fixes.md) | What this round's fixes cost |
| [432-liars-with-slow-disks-after-an-outage](432-liars-with-slow-disks-after-an-outage.md) | Liars that state slow disks prolonged an outage |
| [433-disks-that-become-slow](433-disks-that-become-slow.md) | Open: disks that become slow cost a correct primary its view |
| [434-keys-erased-by-a-reversible-expiry](434-keys-erased-by-a-reversible-expiry.md) | Correcting a clock step halted the cluster for good |
| [435-undelete-after-a-clock-step](435-undelete-after-a-clock-step.md) | An undelete after a clock step removed an expiry that was still ahead |
| [436-primary-that-was-never-heard](436-primary-that-was-never-heard.md) | After a restart, backups waited long for a primary that stayed down |
| [437-expired-values-after-an-outage](437-expired-values-after-an-outage.md) | Reads returned values that had expired during an outage |
| [438-hung-primary-after-slow-disks](438-hung-primary-after-slow-disks.md) | After a period of slow disks, a primary whose disk hung stopped all writes for minutes |
| [439-read-as-of-a-state-before-an-overdue-write](439-read-as-of-a-state-before-an-overdue-write.md) | A held read still missed an overdue write |
| [440-revoked-issuer-collected-jwts](440-revoked-issuer-collected-jwts.md) | A revoked issuer CA could collect JWTs |
| [441-rewrap-to-a-grantees-reinstated-key](441-rewrap-to-a-grantees-reinstated-key.md) | `rewrap` gave earlier data keys to a grantee's reinstated wrapping key |
| [442-order-of-unmarked-wrapping-keys](442-order-of-unmarked-wrapping-keys.md) | The order of a key file could make a replaced wrapping key current |
| [443-forged-claims-filled-login-queues](443-forged-claims-filled-login-queues.md) | Forged claims could get the agent's logins refused |
| [444-exit-status-of-a-partial-rewrap](444-exit-status-of-a-partial-rewrap.md) | A partial `company rewrap` exited as if it had changed nothing |
| [445-unusable-key-set-kept-a-removed-key](445-unusable-key-set-kept-a-removed-key.md) | A removed JWT key kept logging in if the remaining keys were unusable |
| [446-renewal-during-a-clock-step](446-renewal-during-a-clock-step.md) | A workload that renewed while the clocks were ahead was denied afterward |
| [447-one-provider-shortened-anothers-timeout](447-one-provider-shortened-anothers-timeout.md) | One provider's stalled logins made the agent refuse another's |
| [448-two-limits-read-again](448-two-limits-read-again.md) | Two open limits, read again |
| [449-next-certificate-revived-tokens](449-next-certificate-revived-tokens.md) | A workload's next certificate revived the tokens of its revoked one |
| [450-file-returned-to-own-renewal](450-file-returned-to-own-renewal.md) | The agent ignored a credential file that returned to its own renewal |
| [451-sync-started-without-a-quorum](451-sync-started-without-a-quorum.md) | With `jwt_file`, a `sync` that started without a quorum exited |
| [452-custom-claims-refused-a-valid-jwt](452-custom-claims-refused-a-valid-jwt.md) | A custom claim `Iss`, `Aud` or `Exp` got a valid JWT refused |
| [453-mounts-of-a-removed-company](453-mounts-of-a-removed-company.md) | The agent lost the mounts of a removed company |
| [454-log-blamed-an-earlier-author](454-log-blamed-an-earlier-author.md) | The first write after the upgrade logged an invalid wrap |
| [455-later-logins-over-a-slow-link](455-later-logins-over-a-slow-link.md) | Over a round trip of 1 s, a session never logged in again |
| [456-revocation-ended-a-new-login](456-revocation-ended-a-new-login.md) | The verdict on a revoked certificate ended a login with its successor |
| [457-forged-logins-stalled-a-queue](457-forged-logins-stalled-a-queue.md) | Forged logins stalled the agent's queue by waiting for a key load |
| [458-status-with-a-future-certificate](458-status-with-a-future-certificate.md) | `status` never replaced a certificate from the future |
| [459-late-revocation-ends-file-tokens](459-late-revocation-ends-file-tokens.md) | File tokens outlived a revocation that the agent had missed |
| [460-unmarked-key-of-a-removed-company](460-unmarked-key-of-a-removed-company.md) | The upgrade did not mark a removed company's wrapping key |
| [461-issuer-checks-were-paced](461-issuer-checks-were-paced.md) | A neighbor's flood delayed the connection of an agent that logs in |
| [462-first-grant-timed-out](462-first-grant-timed-out.md) | A first grant had one timeout for all data key versions |
| [463-silent-issuer-stopped-reloads](463-silent-issuer-stopped-reloads.md) | Renewals at a silent issuer stopped the agent's reloads |
| [464-agent-started-without-a-quorum](464-agent-started-without-a-quorum.md) | With `jwt_file`, an agent that started in an outage exited |
| [470-pinned-snapshots](470-pinned-snapshots.md) | Replicas keep a snapshot's state for its reader |
| [471-subscription-floods](471-subscription-floods.md) | Floods of subscription changes and unmarked lists were not paced |
| [472-transfer-hid-an-outage](472-transfer-hid-an-outage.md) | A transfer hid an outage from a snapshot's timeout |
| [473-sync-once-with-an-unreadable-key](473-sync-once-with-an-unreadable-key.md) | `sync --once` kept a purged file while another key was unreadable |
| [474-import-status-after-a-canceled-batch](474-import-status-after-a-canceled-batch.md) | A failed import exited as if nothing was saved |
| [475-transfers-under-a-request-quota](475-transfers-under-a-request-quota.md) | An export spent the request quota and then failed |
| [476-steady-load-below-half-a-second](476-steady-load-below-half-a-second.md) | Hosts refused a steady load at 150 ms, and for good after a surge |
| [477-incremental-snapshot-while-log-time-stands](477-incremental-snapshot-while-log-time-stands.md) | An incremental snapshot kept an expired key while log time stood |
| [480-transfer-beside-faulty-members](480-transfer-beside-faulty-members.md) | A result that was arriving counted as an outage |
| [481-handshake-that-a-proxy-lost](481-handshake-that-a-proxy-lost.md) | Service resumed 10 s after a repair |
| [482-loop-refused-beside-a-shed-session](482-loop-refused-beside-a-shed-session.md) | A loop's read was refused beside a session that was shed |
| [483-snapshots-beside-restarts](483-snapshots-beside-restarts.md) | Snapshots took five times as long beside restarts |
| [484-export-under-a-low-request-quota](484-export-under-a-low-request-quota.md) | An idle company's export failed at 100 requests per second |
| [500-review-of-changed-tests](500-review-of-changed-tests.md) | Review of the tests that the fixes changed |
| [501-tests-that-had-not-been-seen-to-fail](501-tests-that-had-not-been-seen-to-fail.md) | Tests that had not been seen to fail |
| [502-documents-against-known-issues](502-documents-against-known-issues.md) | Documents that contradicted each other or a known issue |
| [520-unmarked-audit-directory](520-unmarked-audit-directory.md) | Audit logs that an earlier release wrote outlived a restore, or were archived whole |
| [521-false-revocations-beyond-denial](521-false-revocations-beyond-denial.md) | A false revocation could disable a company for good, or bring back a stolen key |
| [522-withdrawals-on-a-disk-that-did-not-approve](522-withdrawals-on-a-disk-that-did-not-approve.md) | A restore lost withdrawals that a surviving disk held |
| [523-replay-hid-spooled-entries](523-replay-hid-spooled-entries.md) | A partial replay hid spooled audit entries |
| [524-going-back-after-a-new-root](524-going-back-after-a-new-root.md) | Going back left a new root's wrapping key off the issuer |
| [550-transfer-that-outlasts-the-log](550-transfer-that-outlasts-the-log.md) | A replica fetched snapshots without end |
| [551-install-files-omitted-key-sets](551-install-files-omitted-key-sets.md) | A rebuilt issuer lacked its `jwks_file` |
| [552-apply-passed-a-disk-that-it-had-not-checked](552-apply-passed-a-disk-that-it-had-not-checked.md) | `restore apply` passed a disk that it had not checked |
| [553-slow-disks-blocked-lists-of-expiring-values](553-slow-disks-blocked-lists-of-expiring-values.md) | Slow disks blocked the lists of expiring values |
| [554-apply-refused-a-lagging-disk](554-apply-refused-a-lagging-disk.md) | `restore apply` refused a disk with a block that had been lifted |
| [555-reconnection-ended-a-catch-up](555-reconnection-ended-a-catch-up.md) | A reconnection discarded a catch-up |
| [556-hung-disk-was-no-absence](556-hung-disk-was-no-absence.md) |  |
| [557-bulk-read-beside-a-silent-liar](557-bulk-read-beside-a-silent-liar.md) | A bulk read stayed unanswered after a repair |
| [558-second-issuer-vouched-for-an-old-disk](558-second-issuer-vouched-for-an-old-disk.md) | A second issuer that had been cut off vouched for an old disk |
| [559-statuses-that-caused-statuses](559-statuses-that-caused-statuses.md) | Slow statuses caused more statuses |
| [560-change-condition-before-the-expiry-timer](560-change-condition-before-the-expiry-timer.md) | A change condition passed although the key had expired |
| [561-outage-restarted-a-transfer](561-outage-restarted-a-transfer.md) | An outage of over 5 s restarted a snapshot transfer |
| [562-resent-votes-filled-a-link](562-resent-votes-filled-a-link.md) | Resent votes kept a replica on a slow link from catching up |
| [563-key-from-a-clock-one-minute-ahead](563-key-from-a-clock-one-minute-ahead.md) | Clients refused a key for 30 s after a small clock correction |
| [564-wrong-directories-ended-an-epoch](564-wrong-directories-ended-an-epoch.md) | Statements from wrong directories ended an epoch, and one lost disk then halted the cluster |
| [565-right-disks-repeat-failed-views](565-right-disks-repeat-failed-views.md) | Disks that were put back repeated the failed views |
| [566-wrong-directory-certified-a-checkpoint](566-wrong-directory-certified-a-checkpoint.md) | A statement from a wrong directory certified a checkpoint |
| [567-catch-up-under-load-on-a-slow-downlink](567-catch-up-under-load-on-a-slow-downlink.md) | A replica on a slow downlink fell behind without end |
| [568-block-requests-before-the-lag-was-known](568-block-requests-before-the-lag-was-known.md) | A starting replica requested over a hundred single blocks |
| [569-restart-on-full-disks](569-restart-on-full-disks.md) | Open: replicas that restart on full disks answer no read |
| [570-recovery-beside-moved-data-without-keys](570-recovery-beside-moved-data-without-keys.md) | Open: a recovery is not recognized beside moved data without keys |
| [571-soak-after-the-fixes](571-soak-after-the-fixes.md) | Thirty minutes of random faults after the fixes |
| [600-file-tokens-keep-verified-fingerprints](600-file-tokens-keep-verified-fingerprints.md) | File tokens outlived a new root, an untraced series and their 65th certificate |
| [601-forged-jwts-and-new-key](601-forged-jwts-and-new-key.md) | Forged JWTs could get a login under a provider's new key refused |
| [602-restore-denied-logins](602-restore-denied-logins.md) | With `jwt_file`, a restore ended `sync` and `kv watch` as "denied" |
| [603-wraps-under-a-request-quota](603-wraps-under-a-request-quota.md) | Under a request quota, a first grant and `rewrap` failed at every run |
| [604-rewrap-completed-a-grant-without-wraps](604-rewrap-completed-a-grant-without-wraps.md) | A rewrap with a wrong recovery key completed an interrupted first grant |
| [605-rewrap-did-not-report-saved-wraps](605-rewrap-did-not-report-saved-wraps.md) | `company rewrap` did not say that it had saved wraps before an error |
| [606-restore-dropped-workloads-with-invalid-files](606-restore-dropped-workloads-with-invalid-files.md) | At a restore, the agent dropped a workload whose credential file was invalid |
| [607-watch-exited-at-a-new-root](607-watch-exited-at-a-new-root.md) | With `jwt_file`, `kv watch` exited while its company's root was replaced |
| [608-stale-second-issuer-denied-its-replica](608-stale-second-issuer-denied-its-replica.md) | A second issuer with the files from before `reissue` kept its replica from starting |
| [609-token-file-kept-an-ended-token](609-token-file-kept-an-ended-token.md) | The token file kept a token that had ended |
| [615-revoke-of-unlisted-name](615-revoke-of-unlisted-name.md) | `workload revoke` called an enrolled name "never seen" |
| [616-open-identity-remainders](616-open-identity-remainders.md) | Three remainders of identity fixes stay open |
| [620-restore-ignored-data-that-was-moved-aside](620-restore-ignored-data-that-was-moved-aside.md) | A restore ignored data that the replica had moved aside |
| [621-abandoned-locks-hid-withdrawals-from-apply](621-abandoned-locks-hid-withdrawals-from-apply.md) | Abandoned locked blocks hid withdrawals from `restore apply` |
| [622-audit-of-reads-renewed-through-status](622-audit-of-reads-renewed-through-status.md) | The audit of reads renewed its certificate through a status call |
| [623-open-false-revocations-in-a-restore](623-open-false-revocations-in-a-restore.md) | Open: false revocations in a restore, second attempt |
| [624-killed-command-left-a-copy-of-the-state](624-killed-command-left-a-copy-of-the-state.md) | A killed offline command left a copy of the state for good |
| [625-wrong-bound-for-the-end-of-the-old-cluster](625-wrong-bound-for-the-end-of-the-old-cluster.md) | The manual understated how long the old cluster can run after a restore |
| [626-copied-trust-file-named-its-sender](626-copied-trust-file-named-its-sender.md) | A copied trust file named its sender, and JWT logins failed |
| [627-restore-applied-an-abandoned-revocation](627-restore-applied-an-abandoned-revocation.md) | A restore applied a revocation that had never committed |
| [628-one-approver-silenced-apply](628-one-approver-silenced-apply.md) | One approver could make `restore apply` pass a disk with a removed grant |
| [629-interrupted-enter-could-not-be-repeated](629-interrupted-enter-could-not-be-repeated.md) | An interrupted `company enter` could not be repeated |
| [630-moved-company-returned-at-its-first-addresses](630-moved-company-returned-at-its-first-addresses.md) | A company that had moved returned at its first addresses |
| [631-restore-purged-temporary-keys-at-once](631-restore-purged-temporary-keys-at-once.md) | A restore purged expired temporary keys at once |
| [632-enter-kept-the-previous-clusters-data](632-enter-kept-the-previous-clusters-data.md) | `company enter` kept the previous cluster's data |
| [640-slow-member-beside-liars](640-slow-member-beside-liars.md) | Reads never completed beside f liars and a slow member |
| [641-loop-refused-beside-a-flood](641-loop-refused-beside-a-flood.md) | A loop was refused beside a session that filled the frames |
| [642-list-under-a-request-quota](642-list-under-a-request-quota.md) | A long list failed at every run under a request quota |
| [643-refusals-that-outlast-a-flood](643-refusals-that-outlast-a-flood.md) | A large loop stayed refused after a flood had ended |
| [644-relays-without-a-needed-ticket](644-relays-without-a-needed-ticket.md) | Every relay was late beside a silent member |
| [645-replies-slower-than-the-history](645-replies-slower-than-the-history.md) | Open: a changing key beside replies that take over 2 s |
| [660-allocation-count-of-read-buffers](660-allocation-count-of-read-buffers.md) | A test counted one allocation of the runtime |
| [661-races-in-byzantine-cases](661-races-in-byzantine-cases.md) | The harness's Byzantine cases depended on races |
| [662-search-for-flaky-tests](662-search-for-flaky-tests.md) | A search for flaky tests |
| [680-review-of-changed-tests](680-review-of-changed-tests.md) | Review of the tests that changed since 960ca7c |
| [700-briefly-missing-jwt-file](700-briefly-missing-jwt-file.md) | `sync` and `kv watch` exited if their `jwt_file` was briefly missing |
| [701-poll-of-long-lineages](701-poll-of-long-lineages.md) | The poll skipped an idle token that had outlasted over 64 certificates |
| [702-found-key-after-two-losses](702-found-key-after-two-losses.md) | A found wrapping key was current if its replacement was lost too |
| [703-poll-over-a-slow-link](703-poll-over-a-slow-link.md) | A poll of 1,000 idle tokens took over a minute at a round trip of 100 ms |
| [704-first-grant-in-an-overload](704-first-grant-in-an-overload.md) | A first grant in an overload: already fixed |
| [705-child-of-revoked-token-after-restore](705-child-of-revoked-token-after-restore.md) | After a restore, the child of a revoked token worked again |
| [706-native-version-in-a-put-response](706-native-version-in-a-put-response.md) | The agent answered a put with another write's version number |
| [707-late-apply-with-a-current-trust-file](707-late-apply-with-a-current-trust-file.md) | A company that missed a removal and a restore could not apply by the documented step |
| [708-issuer-directory-that-holds-keys](708-issuer-directory-that-holds-keys.md) | `restore apply` archived the company's directory if that was the issuer's `data_directory` |
| [709-gaps-in-the-restore-runbook](709-gaps-in-the-restore-runbook.md) | Two gaps in the runbook's restore |
| [710-suspended-member-beside-moved-data](710-suspended-member-beside-moved-data.md) | `backup export` refused a suspended member's disk beside damaged data from which it had recovered |
| [711-empty-jwt-file-at-a-restore](711-empty-jwt-file-at-a-restore.md) | `sync` and `kv watch` exited if their `jwt_file` was empty during a restore |
| [712-bursts-of-a-starved-agent](712-bursts-of-a-starved-agent.md) | Two tests of the agent failed with 429 on oversubscribed cores |
| [713-write-beside-a-slow-needed-member](713-write-beside-a-slow-needed-member.md) | A put never got its receipt while the quorum needed a member with a round trip over 3 s |
| [714-mass-renewal-at-agent](714-mass-renewal-at-agent.md) | A renewal of 1,000 certificate files stalled a renewed workload's requests |
| [720-export-passed-over-damaged-data](720-export-passed-over-damaged-data.md) | `backup export` passed over damaged data that was later than its result |
| [721-refused-source-in-known-23](721-refused-source-in-known-23.md) | No bug: `approve` refused the source of `known-23` |
| [722-killed-writes-left-keys-in-temporary-files](722-killed-writes-left-keys-in-temporary-files.md) | A killed write left a private key in a hidden file for good |
| [723-later-approvers-refute-no-lock](723-later-approvers-refute-no-lock.md) | Open: f+1 later approvers cannot refute a locked revocation |
| [740-exec-lost-a-caught-signal](740-exec-lost-a-caught-signal.md) | `exec` lost a signal that another thread had caught |
| [741-first-catch-up-request-was-lost](741-first-catch-up-request-was-lost.md) | A starting replica's first catch-up request could be lost |
| [742-false-alarm-about-a-replaced-member](742-false-alarm-about-a-replaced-member.md) | `status` called a replaced member's keys overdue |
| [743-expired-sessions-starved-a-valid-one](743-expired-sessions-starved-a-valid-one.md) | Expired sessions starved a valid one |
| [744-refusals-beside-large-writes](744-refusals-beside-large-writes.md) | Open: a small loop stays refused beside another session's large writes |
| [745-split-script-depends-on-timing](745-split-script-depends-on-timing.md) | The script of known-1 depends on where the split falls |
| [746-sync-on-a-long-round-trip](746-sync-on-a-long-round-trip.md) | `sync` on a round trip of 1.5 s |
| [747-import-spent-its-own-quota](747-import-spent-its-own-quota.md) | `kv import` spent a low request quota itself |
| [800-integer-rules-revision](800-integer-rules-revision.md) | The rules revision is an integer with named features |
| [801-layered-directories](801-layered-directories.md) | One directory per layer |
| [802-interim-keys](802-interim-keys.md) | A revoked last key ends at once |
| [803-peer-votes-from-the-wal](803-peer-votes-from-the-wal.md) | Peers recover each member's highest vote |
| [804-first-block-was-never-fetched](804-first-block-was-never-fetched.md) | A replica never fetched the first block |
| [805-unfinished-drafts](805-unfinished-drafts.md) | Unfinished drafts |
| [806-intermittent-tests](806-intermittent-tests.md) | Three tests that failed intermittently |
| [810-a-restore-fails-closed](810-a-restore-fails-closed.md) | A restore fails closed |
| [820-scrub-and-repair](820-scrub-and-repair.md) | Scrub and repair (C7) |
| [830-admission-at-issuer-and-replicas](830-admission-at-issuer-and-replicas.md) | Admission at the issuer and at the replicas' accept path |
| [831-safe-identity-defaults](831-safe-identity-defaults.md) | Safe defaults for logins and certificates |
| [840-lagging-watches](840-lagging-watches.md) | Lagging watches |
| [841-classes-of-read-records](841-classes-of-read-records.md) | Classes of read records |
| [850-exact-imports](850-exact-imports.md) | An import is exact and complete, or fails |
| [851-agent-versions-and-conditions](851-agent-versions-and-conditions.md) | The agent's version numbers and conditions |
| [852-safe-delivery-defaults](852-safe-delivery-defaults.md) | Variable names, denials and partial quotas |
| [860-a-removed-owner-is-no-recipient](860-a-removed-owner-is-no-recipient.md) | New values were still encrypted to a removed company |
| [861-a-bound-on-revocations](861-a-bound-on-revocations.md) | Revocations grew the state without a bound |
| [862-scoped-staleness-and-pruned-data-keys](862-scoped-staleness-and-pruned-data-keys.md) | Data key versions filled the owner's quota |
| [863-unknown-origins-fail-closed](863-unknown-origins-fail-closed.md) | Unknown origins fail closed |
| [870-fixtures-of-v0.3.0](870-fixtures-of-v0.3.0.md) | Fixtures of v0.3.0 |
| [871-epoch-chains-and-pruning](871-epoch-chains-and-pruning.md) | Epoch chains in files, and pruning of epochs |
| [872-epoch-claims-second-attempt](872-epoch-claims-second-attempt.md) | Epoch claims: the second attempt |
| [873-epoch-claims-as-vector-clocks](873-epoch-claims-as-vector-clocks.md) | Epoch claims as vector clocks |
| [880-four-site-harness](880-four-site-harness.md) | The four-site harness |
| [940-channels-through-gateways](940-channels-through-gateways.md) | Channels through gateways |
| [941-first-runs-through-gateways](941-first-runs-through-gateways.md) | First runs through gateways |
| [890-outdated-history-model](890-outdated-history-model.md) | A history checker's outdated model |
| [891-primary-at-the-start-of-a-run](891-primary-at-the-start-of-a-run.md) | An issuer outage without a view change |
| [900-pacemaker](900-pacemaker.md) | One pacemaker |
| [901-compact-proposals](901-compact-proposals.md) | Compact proposals, and blocks spaced by the round trip |
| [902-signature-batches](902-signature-batches.md) | Signatures in batches across hosts |
| [930-one-fetcher](930-one-fetcher.md) | One fetcher |
| [920-striped-links](920-striped-links.md) | Striped links with parity |
| [960-updates-of-open-reads](960-updates-of-open-reads.md) | A key that is being written is read in one round trip |
| [931-spread-checkpoints](931-spread-checkpoints.md) | Spread checkpoints |
| [932-summaries-in-the-index](932-summaries-in-the-index.md) | Summaries in the index |
| [950-gateway-process](950-gateway-process.md) | The gateway as a process |
| [951-new-hosts](951-new-hosts.md) | What a new host costs |
| [952-dials-and-logs](952-dials-and-logs.md) | Dials and logs that outlast their surroundings |
| [961-checks-of-idle-watches](961-checks-of-idle-watches.md) | Checks of idle watches, and pacing by load |
| [955-failover-by-probes](955-failover-by-probes.md) | Failover by probes |
