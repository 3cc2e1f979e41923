# Released files of earlier checkpoints stayed on a full disk (`fix7-2`)

Found by a model tester of 2000, whose regression it is. I had noted that cost, and had called it temporary.

**Cause.** The release only ended a pin. The removal belonged to the writer, which was waiting for the very space that those files held.

**Fix.** Files that only earlier versions need never become live again, so the writer no longer knows them. The last release removes them in the background.

**Rejected, by reading.** Removing unpinned files in the retry loop of a write. In the middle of a commit, a value file that it has just completed belongs to no version yet, and would be deleted.

**A second mistake,** from another model tester's reading. A start dropped the value files after the last live one, which I had taken for staged garbage. In a small state, the sweep moves an installed snapshot into the older file of the commits, so they can be a pinned checkpoint's. All are kept now.

**Tests.** `TestReleasedEarlierFilesAreRemovedWhileWriteWaits` and `TestInstalledVersionInFileAfterAllLiveOnesIsKept`.

**Cost.** The files, and those of an interrupted transfer, still stay until q members state the replica's checkpoint or a later one.
