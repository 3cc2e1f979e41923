# Design journal

Each entry records one decision or bug: the problem, the options, the measurements and the wrong guesses. An entry describes the code as it was
then. [The manual](../docs/README.md) describes today's, and [performance.md](../docs/performance.md) has the current figures.

Entries are numbered across all directories, roughly in the order of writing. To find entry 62, run `ls journal/*/0062-*`.
A label such as `triage-5` or `fixes18-2` identifies a model tester's bug report. The reports are not in the repository.
To add an entry, create `SUBSYSTEM/NNNN-subject.md` with an unused number, and add its row to that directory's `README.md`.

Each heading below leads to a subsystem's full index. The entries under it are its key decisions: read those first.

## [Consensus](consensus/README.md)

Ordering, view changes, log time and signatures.

- [0001](consensus/0001-pbft-variant.md): Which PBFT variant survives frequent key changes
- [0062](consensus/0062-write-path.md): Fewer syncs per write, block spacing and failure detection
- [0162](consensus/0162-verify-once.md): A backup's channel stands in for a request's signature
- [0900](consensus/0900-pacemaker.md): One pacemaker
- [0901](consensus/0901-compact-proposals.md): Compact proposals, and blocks spaced by the round trip

## [Membership and signing keys](membership/README.md)

Epochs, key rotation, suspension and changes of the member list.

- [0043](membership/0043-governance.md): How clients and replicas follow a change of the member list
- [0080](membership/0080-rotation-under-load.md): Rotating all keys without a latency spike
- [0227](membership/0227-hand-over-and-return.md): Open: two halts around a change of the member list
- [0802](membership/0802-interim-keys.md): A revoked last key ends at once
- [0873](membership/0873-epoch-claims-as-vector-clocks.md): Epoch claims as vector clocks

## [Catch-up and recovery](recovery/README.md)

Replicas that are behind, or that start on an old or empty disk.

- [0226](recovery/0226-rollback-without-a-witness.md): Open: a rollback that nobody witnessed
- [0803](recovery/0803-peer-votes-from-the-wal.md): Peers recover each member's highest vote
- [0930](recovery/0930-one-fetcher.md): One fetcher

## [Escrow](escrow/README.md)

Secrets that no company can read alone.

- [2720](escrow/2720-design-and-review.md): The design, and its review on paper

## [State machine](state/README.md)

Execution, quotas, expiry and rules revisions.

- [0004](state/0004-state-records.md): The layout of the state's records
- [0118](state/0118-bounded-work.md): Bounding the work of one request
- [0800](state/0800-integer-rules-revision.md): The rules revision is an integer with named features

## [Storage](storage/README.md)

The WAL, the state store and checkpoints.

- [0003](storage/0003-state-store-and-digest.md): The incremental state digest, and the first store, on Pebble
- [0070](storage/0070-state-store.md): Replacing Pebble with an index in memory and value files
- [0179](storage/0179-checkpoints-by-chunk.md): The cost of a put in execution and checkpoints, a third time
- [0820](storage/0820-scrub-and-repair.md): Scrub and repair (C7)

## [Request path](request-path/README.md)

Reads and writes, through relays and gateways.

- [0002](request-path/0002-read-path.md): Reads from a quorum, without ordering or signatures
- [0023](request-path/0023-relayed-reads.md): Why a read goes through a relay
- [0170](request-path/0170-frames-of-reads-and-writes.md): Frames of reads and writes
- [0940](request-path/0940-channels-through-gateways.md): Channels through gateways
- [0950](request-path/0950-gateway-process.md): The gateway as a process

## [Overload](overload/README.md)

Admission, fairness and isolation between companies.

- [0167](overload/0167-isolation.md): Isolation from a flood: shares of the pipeline, and revocations beyond quotas
- [0174](overload/0174-overload-of-many-hosts.md): An overload of many hosts

## [Watches](watches/README.md)

Subscriptions and snapshots.

- [0040](watches/0040-watches.md): Watches from hints and verified reads
- [0085](watches/0085-cheaper-watches.md): 40,000 watchers beside the full load
- [0840](watches/0840-lagging-watches.md): Lagging watches

## [Network](network/README.md)

Connections, TLS and links between sites.

- [0005](network/0005-transport.md): Sending on thousands of TLS connections without blocking
- [0081](network/0081-reconnect-storms.md): Reconnect storms, resumption tokens and 100,000 sessions
- [0920](network/0920-striped-links.md): Striped links with parity

## [Identity](identity/README.md)

Issuers, certificates, logins and revocation.

- [0010](identity/0010-issuer-and-provisioning.md): The issuer's protocol, and creating a cluster without a dealer
- [0140](identity/0140-jwt-login.md): Login with a platform's JWT
- [0141](identity/0141-several-issuers.md): Several issuers per company
- [0830](identity/0830-admission-at-issuer-and-replicas.md): Admission at the issuer and at the replicas' accept path
- [0951](identity/0951-new-hosts.md): What a new host costs

## [Data keys](data-keys/README.md)

Encryption, wraps and wrapping keys.

- [0117](data-keys/0117-recipients-and-stale-keys.md): Who gets a data key, and when a stale one may be used
- [0372](data-keys/0372-verifiable-wraps.md): A writer could install a data key that others cannot unwrap
- [0862](data-keys/0862-scoped-staleness-and-pruned-data-keys.md): Data key versions filled the owner's quota
- [1040](data-keys/1040-scopes.md): A grant on a prefix or key has its own data key

## [Agent](agent/README.md)

The Vault API and its tokens.

- [0030](agent/0030-vault-agent.md): The agent's identities and tokens
- [0135](agent/0135-agent-isolation.md): Isolating the agent's workloads
- [0136](agent/0136-agent-identities.md): The agent's credential files, logins and health

## [Delivery and import](delivery/README.md)

`exec`, `sync`, import and export.

- [0031](delivery/0031-delivery-and-import.md): Parsing `.env` files, delivery and import
- [0850](delivery/0850-exact-imports.md): An import is exact and complete, or fails
- [0852](delivery/0852-safe-delivery-defaults.md): Variable names, denials and partial quotas

## [Backup and restore](restore/README.md)

Backups, and rebuilding a cluster from them.

- [0042](restore/0042-backup-and-restore.md): Certified backups, and a restore as a new cluster
- [0810](restore/0810-a-restore-fails-closed.md): A restore fails closed
- [2740](restore/2740-a-restore-returns-no-access.md): A restore returns data and no access

## [Audit](audit/README.md)

The logs of changes and reads.

- [0017](audit/0017-audit-and-quotas.md): Audit logs outside the replicated log, and quotas
- [0075](audit/0075-audit-cost.md): The cost of the audit logs
- [0841](audit/0841-classes-of-read-records.md): Classes of read records
- [1260](audit/1260-streaming-reads.md): Streaming and aggregating reads

## [Operations](operations/README.md)

Set-up, health checks and releases.

- [0044](operations/0044-operations.md): Genesis signatures, health checks and shutdown
- [0087](operations/0087-release.md): Release archives and installation
- [1261](operations/1261-alerts-under-faults.md): Every alert under its fault, and gateway latency

## [Performance](performance/README.md)

Measurements of the whole system.

- [0067](performance/0067-missed-targets.md): The profile, limit and attempts of each missed target
- [0124](performance/0124-runtime-settings.md): Settings of the Go runtime
- [0196](performance/0196-figures-after-the-isolation-work.md): Figures after the work on isolation and overload

## [Rotation](rotation/README.md)

Replacing database passwords.

- [1080](rotation/1080-fencing-a-paused-rotator.md): Making the late statement of a paused rotator harmless

## [Testing](testing/README.md)

The simulator, the harness, checkers and fault runs.

- [0008](testing/0008-simulator.md): The deterministic simulator, and the defects that it found
- [0009](testing/0009-directed-tests-and-mutations.md): Scripted schedules, and mutations that test the tests
- [0006](testing/0006-history-checker.md): Checking millions of operations for linearizability
- [0060](testing/0060-independent-check.md): A second checker that shares no code
- [0880](testing/0880-four-site-harness.md): The four-site harness
- [1280](testing/1280-restores-in-the-simulator.md): Restores in the simulator

## [Reviews and structure](reviews/README.md)

Reviews of code, tests and docs, and the layout of the tree.

- [0801](reviews/0801-layered-directories.md): One directory per layer
- [1110](reviews/1110-a-manual-by-reader.md): Organizing the manual by reader and task
