# Any denial of a key's metadata dropped its events

A model tester suspected it from the code. It was not reproduced.

**Cause.** The agent omitted a key's events after every `ErrDenied`, also that of a certificate or of a grant that was given again a moment later.

**Fix.** After a denial it reads the permission. It omits the events only if a quorum reports none, repeats the read if there is one, and otherwise closes the subscription.

**Test.** `TestChangeIsOmittedOnlyWithoutReadPermission`, with a scripted session, because the race lies between two reads.

**Cost.** One read per key whose access has ended.
