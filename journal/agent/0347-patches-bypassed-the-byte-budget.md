# Patches bypassed the byte budget

A model tester found it (leads-9). 250 small patches of 1 MB objects ran at once; memory grew by about 600 MiB, and most got 429.

**Cause.** A patch reserved only the size of recent reads, and never extended that.

**Fix.** It extends its reservation once it has read the value. Otherwise it drops the value, leaves the key's lock, whose waiters hold reservations,
waits and reads again. A patch with a large body reserves the largest value at once, so it never waits while it holds that body. All 250 succeed, and
memory grows by 194 MiB.

**Cost.** A patch that had to wait reads twice.

**Test.** `TestAgent/LargePatchBacklog`.
