# A bad sector in a retired key's file ended every start

**Found by** a model tester (`diskfix-12`). The other copy of the key stayed on the disk.

**Cause.** The zeros covered a part of a page, which ext4 must read first. Each start repeated that write.

**Fix.** `absorbDamage` turns a damage report for one copy into an alarm. After such a report the zeros are written as whole pages, and the file is unlinked. The other copy is erased in any case, and each scrub repeats an erasure
that could not rename or unlink its file. A failed sync of the directory stays fatal. Whole pages are not the first attempt, because on a full disk with 1 KiB blocks they would need space.

**Tests.** `TestKeyWithBadSectorsIsErasedAndReported`, `TestScrubRepeatsErasureThatDamageHasPrevented`, `TestFailedDirectorySyncOfErasureIsFatal`.

**Cost.** The alarm follows at the next scrub, within a minute.
