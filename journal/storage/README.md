# Journal: Storage

The WAL, the state store and checkpoints. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0003-state-store-and-digest](0003-state-store-and-digest.md) | The incremental state digest, and the first store, on Pebble |
| [0070-state-store](0070-state-store.md) | Replacing Pebble with an index in memory and value files |
| [0073-overlay-and-checkpoints](0073-overlay-and-checkpoints.md) | The cost of a put: overlay, packed records and checkpoints |
| [0074-read-evaluation](0074-read-evaluation.md) | The cost of evaluating a read |
| [0121-erasure-time](0121-erasure-time.md) | A stated time for erasure |
| [0122-execution-and-checkpoint-cost](0122-execution-and-checkpoint-cost.md) | The cost of a put in execution and checkpoints, again |
| [0123-checkpoint-pace](0123-checkpoint-pace.md) | The pace of a checkpoint |
| [0178-page-faults](0178-page-faults.md) | Page faults, and the dips of a saturated run |
| [0179-checkpoints-by-chunk](0179-checkpoints-by-chunk.md) | The cost of a put in execution and checkpoints, a third time |
| [0180-parallel-staging](0180-parallel-staging.md) | The time to restore a wiped replica, again |
| [0200-frame-of-a-failed-sync](0200-frame-of-a-failed-sync.md) | A restart took the frame of a failed sync for durable |
| [0214-read-errors](0214-read-errors.md) | A bad sector made every start fail |
| [0221-erasure-across-restarts](0221-erasure-across-restarts.md) | Restarts postponed erasure |
| [0222-downgrade](0222-downgrade.md) | Going back to an earlier release lost writes |
| [0412-full-disk-while-a-temporary-store-opens](0412-full-disk-while-a-temporary-store-opens.md) | `restore apply` waited without end if the disk filled while its store opened |
| [0569-restart-on-full-disks](0569-restart-on-full-disks.md) | Open: replicas that restart on full disks answer no read |
| [0820-scrub-and-repair](0820-scrub-and-repair.md) | Scrub and repair (C7) |
| [0931-spread-checkpoints](0931-spread-checkpoints.md) | Spread checkpoints |
| [0932-summaries-in-the-index](0932-summaries-in-the-index.md) | Summaries in the index |
| [1022-cold-reads-and-disk-use](1022-cold-reads-and-disk-use.md) | Cold reads and disk use |
| [1244-scrub-of-key-files](1244-scrub-of-key-files.md) | Damage to the WAL, key files and `OWNER` |
| [1450-mirrors-of-the-wal-and-keys](1450-mirrors-of-the-wal-and-keys.md) | Damage to the WAL, a key file or OWNER cost the whole disk |
| [1451-retries-for-every-unreadable-value](1451-retries-for-every-unreadable-value.md) | The repair of an unreadable range took 0.8 s per value |
| [1452-reopening-reset-counters-and-needed-the-issuer](1452-reopening-reset-counters-and-needed-the-issuer.md) | A reopening reset the damage counters, and needed the issuer |
| [1454-read-errors-of-the-file-system](1454-read-errors-of-the-file-system.md) | Only EIO counted as damage |
| [1455-two-checkpoints-with-one-sequence](1455-two-checkpoints-with-one-sequence.md) | A replaced checkpoint stayed pinned beside its replacement |
| [1574-replica-under-another-user-id](1574-replica-under-another-user-id.md) | A replica did not start under another user ID |
| [1456-bad-sector-after-power-cut](1456-bad-sector-after-power-cut.md) | After a power cut, any bad sector in the active segment cost the disk |
| [1457-bad-sector-in-spare-file](1457-bad-sector-in-spare-file.md) | A bad sector in a spare WAL file ended every start |
| [1458-bad-sector-in-retired-key](1458-bad-sector-in-retired-key.md) | A bad sector in a retired key's file ended every start |
| [1459-mirror-with-damaged-inode](1459-mirror-with-damaged-inode.md) | A mirror that could not be opened ended every start |
| [1460-retired-key-in-free-block](1460-retired-key-in-free-block.md) | A full disk left a signing key in a free block |
| [1461-false-damage-alarms](1461-false-damage-alarms.md) | Intact disks raised the damage alarm |
| [1462-damaged-segment-on-full-disk](1462-damaged-segment-on-full-disk.md) | A damaged segment on a full disk ended every start |
| [1463-offline-commands-and-bad-sectors](1463-offline-commands-and-bad-sectors.md) | Offline commands stopped at a bad sector that a start repairs |
| [1464-reserve-for-restart-on-full-disk](1464-reserve-for-restart-on-full-disk.md) | Open: a reserved segment does not make a restart on full disks readable |
| [1870-key-file-with-another-key](1870-key-file-with-another-key.md) | The scrub overwrote the only intact copy of a key |
| [2010-released-files-stayed-on-a-full-disk](2010-released-files-stayed-on-a-full-disk.md) | Released files of earlier checkpoints stayed on a full disk (`fix7-2`) |
| [3041-checkpoints-limited-the-write-rate](3041-checkpoints-limited-the-write-rate.md) | A checkpoint that waits for its predecessor runs at full speed |
