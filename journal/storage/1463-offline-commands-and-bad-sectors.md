# Offline commands stopped at a bad sector that a start repairs

**Found by** a model tester, by reading: `volume export` failed on a mirror, and `backup export` on a segment.

**Cause.** Both copied files byte by byte.

**Fix.** `wal.Clone` writes the segments that a start would load, by the same code. Copying the readable pages instead would be unsafe, because zeros in place of an unreadable last frame look like a torn write.
`volume export` omits a `.tmp` file that it cannot read. It still stops at an unreadable segment, since the archive without it could cost the disk. A start repairs that segment.

**Tests.** `TestCloneReadsPastUnreadablePageOfSegment`, `TestExportOmitsOnlyUnreadableTemporaryFiles`.

**Cost.** `volume export` reads each `.tmp` file twice.
