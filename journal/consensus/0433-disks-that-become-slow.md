# Open: disks that become slow cost a correct primary its view

**Admitted** as part of K6. Its parts about load and slow links are fixed (O9). What remains: two members state fast disks and do not vote, and two others' syncs suddenly take 1.5 s. The write is saved, after some view changes.

**No fix exists that keeps V4's bound.** Until the slow syncs end, a backup sees three members that voted, two that state slow disks and two silent ones. It sees the same if the two that state slow disks are liars, and the two silent ones
are correct but cannot use this primary. There a view change is the repair. To wait in the first case is to let f liars set the timeout, up to 10 s for every failed primary, which the q-th smallest latency exists to prevent.

The harm is bounded: the timeout grows after f+1 views, and a minute of writes then saw at most one more view change. No write is lost, and reads are unaffected.

**Test.** `TestDisksThatBecomeSlowDeposeNoPrimary` is expected to fail.
