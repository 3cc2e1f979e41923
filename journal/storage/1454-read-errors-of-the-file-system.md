# Only EIO counted as damage

**Found by** a model tester, by reading. No real file system was made to show it.

**Cause.** ext4 and XFS report a failed metadata checksum as `EBADMSG`, and an invalid structure as `EUCLEAN`. `diskfile.ReadAt` passed both on as ordinary errors, which end the replica at every start.

**Fix.** It treats them like `EIO`, so the file is repaired.

**Test.** `TestFileSystemReportOfDamageIsUnreadable`.

**Not changed.** An error from `open` or `stat` still ends the start. A file whose inode cannot be looked up cannot be replaced or removed either, so the file system needs its own repair first.
