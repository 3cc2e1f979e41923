# A mirror that could not be opened ended every start

**Found by** a model tester (`diskfix-16`), with one flipped bit in an ext4 inode. A failed write to a mirror also stopped a running replica.

**Cause.** Only the errors of reads were classified as damage.

**Fix.** In packages `wal` and `datadir`, `absorbDamage` handles a damage report from any operation on a dispensable copy: it raises the alarm, and the replica goes on as if the file were missing.

**Two traps.** A mirror that cannot be removed may hold the marker of a `Close`, and be readable after `fsck`. It would then hide later frames, so the WAL appends nothing more to that segment. The frame of a failed append can still follow
the marker, but the node sends no vote before its start's segment is synced. And a retired key whose one copy cannot be removed looked like a key with both copies damaged, which would have cost the disk. It counts as missing.

**Tests.** `TestWALWorksBesideMirrorWithDamagedInode`, `TestMarkerOfUnremovableMirrorHidesNoLaterRecord`, `TestCopyWithDamagedInodeFailsNoStartOrErasure`.

**Open.** A segment with a damaged inode still ends the start (`TestSegmentWithDamagedInodeIsReplaced`), and so do two such copies of a key or `OWNER`. The segment could be read from its mirror, but never truncated: the next start would
find a gap and move the disk aside, which is worse than waiting for `fsck`. `volume export` also stops at any damaged inode, because `os.Root` looks up every entry of a directory that it lists.
