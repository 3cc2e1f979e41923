# Disks that were put back repeated the failed views

**Found by** the simulator (seed 2000008212, the only failure in 12,464). Three members came back at an earlier view than the two other correct ones, beside two silent liars.

**Cause.** The members on the wrong directories echoed each request for a view, and so completed the quorum for entering it, although no view could commit without their votes. Their right disks knew none of those views.
A replica skips views only if f+1 members ask for a later one (V1), so the three advanced by one view per timeout until they reached the others.

**Fix.** As for an epoch ([564](../recovery/0564-wrong-directories-ended-an-epoch.md)), other members in recovery do not count toward entering a view. A view that commits needs q voters outside recovery, and those suffice to enter it.
A recovering member still counts its own echo. That puts it at most one view ahead, because it suspects no primary.

| Other option, not built | Why not |
|---|---|
| Suspect at once if fewer than q members are left in the view | Two liars and one broken link would depose every primary |
| Do not lengthen the timeout for such a view | The time to catch up would still grow with the outage |

**Cost.** None found: it withholds only views that cannot commit.

**Test.** `TestRightDisksRejoinLatestViewBesideStoppedMember` failed before. The seed passes.
A model tester showed the same on real processes with one wrong directory beside two stopped members (`fixes21-2`): service took 88 and 108 s after an outage of a minute.
