# Open: disks that are put back repeat the failed views

**Found by** the simulator (seed 2000008212, the only failure in 12,464). Three members came back at an earlier view than the two other correct ones, beside two silent liars.

**Cause.** A replica skips views only if f+1 members ask for a later one (V1). So the three advance by one view per timeout until they reach the others.

**Not attempted, for lack of time.** Views could stand while a quorum needs recovering members, or a member that is behind could use the shortest timeout while q members ask for a later view than its own.

**Test.** `TestRightDisksRejoinLatestViewBesideStoppedMember` is expected to fail.
