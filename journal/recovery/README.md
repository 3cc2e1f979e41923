# Journal: Catch-up and recovery

Replicas that are behind, or that start on an old or empty disk. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0201-right-disks-put-back](0201-right-disks-put-back.md) | Putting the right disks back halted the cluster |
| [0202-unsynced-end-of-a-recovery](0202-unsynced-end-of-a-recovery.md) | A recovered replica was healthy before that was durable |
| [0204-lifted-suspensions-in-a-catch-up](0204-lifted-suspensions-in-a-catch-up.md) | A catch-up stopped at suspensions that had been lifted |
| [0213-pin-of-an-overtaken-transfer](0213-pin-of-an-overtaken-transfer.md) | A transfer that the log overtook pinned a checkpoint |
| [0217-block-fetches-on-slow-links](0217-block-fetches-on-slow-links.md) | A lagging replica flooded its link with block fetches |
| [0218-catch-up-on-slow-links](0218-catch-up-on-slow-links.md) | A catch-up of 40 MiB took minutes on a slow link |
| [0226-rollback-without-a-witness](0226-rollback-without-a-witness.md) | Open: a rollback that nobody witnessed |
| [0280-lost-key-directory](0280-lost-key-directory.md) | `company reissue` failed without `keys/` |
| [0377-copy-with-the-same-inodes](0377-copy-with-the-same-inodes.md) | A file-level copy of an issuer's directory accepted a spent token |
| [0550-transfer-that-outlasts-the-log](0550-transfer-that-outlasts-the-log.md) | A replica fetched snapshots without end |
| [0555-reconnection-ended-a-catch-up](0555-reconnection-ended-a-catch-up.md) | A reconnection discarded a catch-up |
| [0558-second-issuer-vouched-for-an-old-disk](0558-second-issuer-vouched-for-an-old-disk.md) | A second issuer that had been cut off vouched for an old disk |
| [0564-wrong-directories-ended-an-epoch](0564-wrong-directories-ended-an-epoch.md) | Statements from wrong directories ended an epoch, and one lost disk then halted the cluster |
| [0566-wrong-directory-certified-a-checkpoint](0566-wrong-directory-certified-a-checkpoint.md) | A statement from a wrong directory certified a checkpoint |
| [0567-catch-up-under-load-on-a-slow-downlink](0567-catch-up-under-load-on-a-slow-downlink.md) | A replica on a slow downlink fell behind without end |
| [0568-block-requests-before-the-lag-was-known](0568-block-requests-before-the-lag-was-known.md) | A starting replica requested over a hundred single blocks |
| [0741-first-catch-up-request-was-lost](0741-first-catch-up-request-was-lost.md) | A starting replica's first catch-up request could be lost |
| [0803-peer-votes-from-the-wal](0803-peer-votes-from-the-wal.md) | Peers recover each member's highest vote |
| [0804-first-block-was-never-fetched](0804-first-block-was-never-fetched.md) | A replica never fetched the first block |
| [0930-one-fetcher](0930-one-fetcher.md) | One fetcher |
| [1303-withdrawn-checkpoint](1303-withdrawn-checkpoint.md) | Two Byzantine members kept a replica on one checkpoint (`quorum-4`) |
| [1304-confirmations-after-a-snapshot](1304-confirmations-after-a-snapshot.md) | A snapshot made a replica forget the blocks that it had confirmed (`quorum-1`) |
| [1350-reads-from-a-replaced-state](1350-reads-from-a-replaced-state.md) | Reads from a replaced state |
| [1351-lost-newest-index-file](1351-lost-newest-index-file.md) | A lost newest index file |
| [1352-unneeded-keys-after-a-restart](1352-unneeded-keys-after-a-restart.md) | Unneeded keys after a restart |
| [1353-design-for-a-damaged-wal](1353-design-for-a-damaged-wal.md) | A design for a damaged WAL, key file or OWNER |
| [1433-empty-directory-counted-as-voter](1433-empty-directory-counted-as-voter.md) | A replica entered recovery with an intact disk (seed 2770013543) |
| [1434-pacer-and-short-ranges](1434-pacer-and-short-ranges.md) | A catch-up over short epochs never ended (seed 2770005136) |
| [1436-skipped-checkpoint](1436-skipped-checkpoint.md) | A skipped checkpoint counted as stated, and two liars halted the cluster |
| [1437-source-that-outlasts-its-transfer](1437-source-that-outlasts-its-transfer.md) | One liar stopped a snapshot transfer forever |
| [1704-one-timeout-fetched-the-log-twice](1704-one-timeout-fetched-the-log-twice.md) | One late response made a catch-up fetch half of the log twice |
| [1705-designs-for-a-lost-certified-checkpoint](1705-designs-for-a-lost-certified-checkpoint.md) | Designs for a certified checkpoint that restarts lose (open) |
| [1874-certified-checkpoint-after-restarts](1874-certified-checkpoint-after-restarts.md) | Restarts leave nobody who serves the certified checkpoint |
| [1875-installation-before-the-digest-is-synced](1875-installation-before-the-digest-is-synced.md) | A snapshot overwrote a checkpoint whose digest was not synced |
| [1741-pacer-measures-its-own-pauses](1741-pacer-measures-its-own-pauses.md) | A catch-up fetched one large block per second (seed 5000744) |
| [2000-pinned-checkpoints-outlast-a-restart](2000-pinned-checkpoints-outlast-a-restart.md) | Pinned checkpoints outlast a restart |
| [2003-replayed-checkpoint-was-not-remembered](2003-replayed-checkpoint-was-not-remembered.md) | A replayed checkpoint was stated without a durable digest (seed 3000000651) |
| [2009-lagging-voters-neither-voted-nor-fetched](2009-lagging-voters-neither-voted-nor-fetched.md) | Lagging voters of six neither voted nor fetched (`scripts-1`) |
| [2011-statement-lost-with-the-store](2011-statement-lost-with-the-store.md) | A statement was lost with the store and an unsynced record (seed 3000004875, closed by 2201) |
| [2013-checkpoint-reopened-too-late](2013-checkpoint-reopened-too-late.md) | A checkpoint that was reopened too late was stated again (seed 3000009002) |
| [2014-backlog-on-the-transfer-lane](2014-backlog-on-the-transfer-lane.md) | A backlog of the peers' transfer lanes kept a replica behind (seed 3000008575, closed by 2201) |
| [2023-rebuild-refuses-correct-peers](2023-rebuild-refuses-correct-peers.md) | A rebuilding replica of a restored cluster refused correct peers (seed 3200012935, closed by 2201) |
| [2201-one-retention-invariant](2201-one-retention-invariant.md) | One retention invariant, and an echo before a snapshot is installed |
| [2203-replay-cannot-skip-checkpoints](2203-replay-cannot-skip-checkpoints.md) | A replay cannot skip checkpoints, because the digest depends on each (open) |
| [2880-a-replay-waited-for-its-checkpoints](2880-a-replay-waited-for-its-checkpoints.md) | A replay waited for checkpoints that were paced for a voter |
| [2881-a-replaying-replica-suspected-the-primary](2881-a-replaying-replica-suspected-the-primary.md) | A replaying replica suspected a correct primary |
