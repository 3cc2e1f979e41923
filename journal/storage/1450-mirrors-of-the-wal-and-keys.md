# Damage to the WAL, a key file or OWNER cost the whole disk

**Found by** a model tester (`core-1`, and the first release's known issues). One flipped bit in a segment moved `current/` aside at the next start, and nothing looked at the WAL before that start.
Three such replicas of seven needed a restore.

**Cause.** Votes, the lock and the keys had one copy, and no peer can supply them.

## Options

| Design | Result |
|---|---|
| Skip the damage and fetch the lost blocks from peers ([1353](../recovery/1353-design-for-a-damaged-wal.md)) | Not built. It replays a WAL with holes, so every reader of the WAL needs a new safety argument. It cannot repair the last vote, and needs a peer that still has the blocks |
| Correct one bit with the frame's CRC | Not built. It misses a zeroed or unreadable sector |
| A second copy, synced with the first | Not built. Every vote would wait for two syncs |
| A second copy, written after the sync and not synced | **Chosen.** The node gets exactly the records that it synced, or an error. Nothing above package `wal` changes |

## Fix

Each segment, key file and `OWNER` has a mirror; `docs/internals/storage.md` has the rules. A start and a scrub every minute repair either file from the other, and count `disk.damaged_files`, which
`heptad_replica_state_damage_total` includes.

**Safety.** A frame reaches the mirror only after its sync, so the mirror adds no record that was not durable. It can lack frames, so the danger is a shortened log. For an earlier segment the next one's first
index shows the end. If the last segment's final frame comes from the mirror, or a page is unreadable, a sync marker must follow that frame: the segment's own, or the one that `Close` appends to the mirror.

I first meant to accept such a prefix and leave the rest to the issuer's position (C3). That is less safe than before: a mirror can bring a disk up to the last report and still lack later votes.

The objections of a second reader to design 1353:

| Objection | Here |
|---|---|
| A segment's start counts only with its whole preamble | No record is skipped, so nothing depends on a segment's start |
| A stored value could imitate a frame | The reader follows lengths and never searches for a frame to use (`TestRepairIgnoresFrameInsideRecord`) |
| Locked and prepared blocks must be fetched too | They are in the mirror |
| A damaged last frame looks like a torn tail | The mirror has it, so it is repaired, or refused without a marker (`TestDamagedLastFrameWithoutMarkerIsNoTornWrite`) |
| The scrub must log blocks again | It rewrites the same frames, and appends no record |
| `findMinStateSequence` expects blocks before decisions | The order of records is unchanged |
| A second key directory keeps retired keys after a downgrade | The mirrors end in `.tmp`. v0.4.0 erases those of keys at its start, and reuses those of segments as spare files |

**Tests.** `TestClusterOutlastsFlippedBitInMoreThanFaultCountLogs`, `TestClusterOutlastsFlippedBitInKeyAndOwnerFilesOfStoppedReplicas`, `TestRunningReplicaRepairsItsWAL`, `internal/storage/wal/repair_test.go`,
`internal/storage/datadir/mirrored_file_test.go`. Tests that expect a lost disk now damage both copies.

**A regression of the first version.** The reproduction of a failed sync on a thin volume lost three disks again. The scrub at the stop had dropped the failed write's pages from the cache, and ext4 then
reported `EIO` for them. The scrub now drops only synced pages, and `Close` writes its marker after a failure too (`TestUnreadableFrameOfFailedSyncIsDropped`).

## Cost

`BenchmarkWALAppend` on ext4, 4 cores of a loaded machine, three alternating runs:

| Record | Before | After |
|---|---|---|
| 1 KiB | 254 to 262 µs | 244 to 252 µs |
| 1 MiB | 685 to 744 MB/s | 516 to 589 MB/s |

The WAL takes twice the space. A mirror that lives for under 30 s is usually deleted before the kernel writes it. The scrub reads the WAL once a minute. Saving or erasing a key takes twice the syncs.

## Limits

The disk is still lost if both copies lose the same frame, or if the end of the last segment, with its marker, is destroyed after a kill or power cut. In the second case the last vote may be gone.
Damage to the last frame that both the marker and the mirror miss, after a power cut, still looks like a torn write.

## On real processes

Seven replicas under load, on a cluster that v0.4.0 had created, for 154 rounds. Each round stopped or killed three to seven replicas, and either damaged one file on each (a flipped bit, a zeroed page, a truncation or a removal),
or ran v0.4.0 on them for a few seconds. The last segment of a killed replica got only flipped bits. No disk was moved aside, no recovery started, and none of 6,245 writes was lost.

With every fix up to here, `write-capacity` (25,000 puts/s for 5 s, 32 cores) took 215 to 219 s of CPU time, and 216 to 247 s at v0.4.0, in three alternating runs each. Its latency was not recorded.
