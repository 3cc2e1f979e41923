# A bad sector made every start fail

**Found** by a model tester (`storage-5`). `EIO` on a WAL segment was not classed as damage, so the replica never recovered.

**Fix.** One function reads the WAL, the index, keys and values. It repeats an `EIO` five times over 0.8 s, and then returns `ErrCorrupt`. If the whole volume has failed, the
move aside fails too. If a longer transient error does start a recovery, the files stay in `corrupt-N/`.

**Cost.** A read of a bad sector takes 0.8 s before the replica stops.

**Test.** `TestOnlyLastingReadErrorIsCorruption`.
