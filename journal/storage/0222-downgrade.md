# Going back to an earlier release lost writes

**Found** by a model tester (`operator1-1`). v0.1.0 replayed newer blocks under its own rules and undid a saved write, or took them for corruption on all seven disks.

**Cause.** Blocks had a new rules revision, but no file had a new version.

**Fix.** The owner file's version is the rules revision. A replica raises it before its first record, so both earlier releases stop with a version error, and so will this one at the next revision.
Offline commands leave it unchanged.

**Cost.** The only way back is a restore of a backup from before the upgrade. The first start needs one free block on the disk.

**Test.** `TestReplicaMakesEarlierReleasesRefuseItsDirectory`.
