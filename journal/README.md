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
