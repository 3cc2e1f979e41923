# `restore apply` waited without end if the disk filled while its store opened

**Found by** a model tester (fixes6-3), with one free block.

**Cause.** The fix of journal 284 polled the store only after `Open`, which writes too.

**Fix.** Offline commands open their store with `IsTemporary`, under which no write waits. The polling is gone. It costs nothing.

**Test.** `TestOfflineCommandFailsOnFullDisk`, which now also fills the disk before `Open`. The tester's script passes.
