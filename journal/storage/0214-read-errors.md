# A bad sector made every start fail

**Found** by a model tester (`storage-5`). `EIO` on a WAL segment was not classed as damage, so the replica never recovered.

**Fix.** One function reads the WAL, the index, keys and values. It repeats an `EIO` five times over 0.8 s, and then returns `ErrCorrupt`. If the whole volume has failed, the
move aside fails too.

**That caused a worse bug,** which a model tester found (`fixes3-3`): a transient error of a second at three replicas moved three intact disks aside, and halted the cluster. No delay tells the two
apart, so the move is now reversible. Data that was moved for read errors is marked. A recovering replica puts it back at its start if every file is readable again, and stops for that
if its recovery makes no progress. C3 still catches a disk that has become old meanwhile.

The marker was first written after the move. A model tester made that write fail too (`fixes4-1`), which left intact data unmarked for good. It now precedes the move, and a failure moves nothing.
The same tester saw a later recovery put such data back long after it had been replaced, so the end of a recovery now removes the marker.

**Cost.** A read of a bad sector takes 0.8 s before the replica stops.

**Tests.** `TestOnlyLastingReadErrorIsCorruption`, `TestDisksResumeOnceTheirReadErrorsEnd`, `TestUnreadableDiskStaysInPlaceIfItCannotBeMarked`, `TestFinishedRecoveryOutdatesUnreadableDisk`,
`TestReadErrorAfterOpenMarksStoreAsUnreadable`.
