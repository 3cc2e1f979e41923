# `backup export` refused a suspended member's disk beside damaged data from which it had recovered

**Found by** a model tester (fixes23-2), as a regression of journal 720. Journal 620 had accepted the same refusal for `approve`.

**Cause.** Only the file of the epoch's active key proved a recovery, and a suspension removes that key.

**Fix.** For a member without an active key, the generation proves it. The suspension has added one, so the moved data must hold keys, all readable, from before the generation below that.
A copy that was merely suspended, or moved data from after the suspension, does not pass.

**Limit** (from the code). The commands still stop, and name the directory, if the moved data holds an uninstalled key, or if the recovery is itself in a later `corrupt-N/`.
The proof assumes that a replica erases its keys before it has executed two further generations.

**Cost.** None. **Test.** `TestSuspendedMemberHasRecoveredIfItInstalledKeysAfterMove`, which fails without the fix.
