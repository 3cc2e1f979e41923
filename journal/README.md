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
