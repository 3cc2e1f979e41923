# Both administrators' passwords were lost after two rollbacks and two interrupted attempts

**Found by** `TestInvariantsHoldWhileOperatorChangesStore/Administrators`, in a CI run with a random seed.

**Symptom.** The rotator never logged in again, and no record held a valid password.

**Cause.** A new attempt drops the pending password of the same user, assuming that the other user can log in.
A rollback of the URL to user a made the rotator change b, the published user. A second rollback made the URL match
the record again, so the rotator ran no login test, changed a, and then dropped a's pending password too.

**Fix.** While the record has a pending or retained password of the published administrator, the rotator always runs
the login tests, starts no attempt unless one succeeds, and keeps the pending password of the user that logged in.

**Test.** `TestAdministratorsSurviveRollbackToReplacedPassword`. Its first version passed without the fix: the fence
uses the record from before the lock, so the loss needs one more interruption.

**Cost.** Further login tests in that state. During a revocation in that state, each attempt that fails after a
successful login retains one more password.
