# Correcting a clock step halted the cluster for good

**Found by** a model tester (`fixes8-1`), on real processes with stepped clocks. Seven companies corrected a step of one hour in turn, 3 s apart. More than f replicas then entered recovery, because keys that were in force were not on their disks.

**Cause.** A replica erased a key that it had not installed yet once log time had passed its expiry. But log time can go backward (O8), and goes back and forth while the primaries' clocks disagree. The erased pair became valid again,
and its INSTALL-KEYS was ordered. The simulator missed it because it corrected all clocks at once.

**Fix.** An expiry erases nothing. A key goes when the member's generation has reached it, after which no command can install it. A pair that no command has named goes when the next is created, so
a wrong clock at the issuer piles up no keys.

**Rejected.** Dropping the pending pair with its keys: any member may hold the command.

**A mistake in the fix.** The first version also erased an unnamed pair that was in force, as when a second process with the same keys has installed it. The replica then crashed (simulator seed 920002237). No key in force is erased now.

**Same mistake elsewhere.** Outside execution, `node`, `replica`, `auditlog` and `frontend` use log time only for status, for W7 and to decide when to rotate. None of those removes anything.

**Cost.** A submitted pair that expires stays on the disk until the member's next keys.

**Tests.** `TestClocksThatAreCorrectedInTurnLoseNoKey` steps the clocks by -1 to 24 hours, and corrects them in a random order, with restarts. Its third seed fails without the fix. `TestKeysThatAreNeverSubmittedDoNotPileUp`.
