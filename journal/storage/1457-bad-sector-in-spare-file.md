# A bad sector in a spare WAL file ended every start

**Found by** a model tester (`diskfix-11`).

**Cause.** Every start opens a segment in the oldest spare. ext4 reads a page before it writes a part of it, so the write failed, and the spare stayed first in the list.

**Fix.** `writeSpare` reports and discards a spare whose open or write gives a damage report, and takes the next one or a new file. No acknowledged record is in a spare. A failed sync still stops the replica, but discards the spare too.
Deleting the spares at a start was rejected, because they are the only space that a start has on a full disk.

**Tests.** `TestDamagedSpareIsReportedAndSkipped`. `TestWALHandlesFailureOfEveryOperation` expected `ErrFatal` for each `EIO`. It now expects success and one report for exactly the operations on a mirror,
and for the opens and writes of a reused spare. It still checks the disk after a power cut in every case.

**Limit.** An append that meets a bad sector later in the segment stops the replica once. The next start repairs the segment.
