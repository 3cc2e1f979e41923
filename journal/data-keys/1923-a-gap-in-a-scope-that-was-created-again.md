# `access diff` reported a gap in a scope that was created again

**Found by** a model tester (fix3-21).

**Symptom.** Under protocol version 1, a prefix was deleted, another company got a grant on the namespace, and the prefix was granted again. `access diff` then reported that company's grant.

**Cause.** The new scope lists its predecessor's retained data keys, and its creation sent no wraps to the recipients that it inherits.

**Fix.** `prepareScopes` sends them to each recipient that lacks one, for a scope without a grant. Those recipients may read the whole scope, and the next `access apply` sent the same wraps. A failure is a warning, so that it prevents no removal.

**Failed attempt.** I first selected the recipients by `IsIncomplete`, which is never set before a scope has installed its own data key.

**Test.** `TestScopeThatIsCreatedAgainHasNoGap` fails without the fix.

**Cost.** One more read per granted prefix or key, and a list of versions for a new one with inherited recipients in a namespace that has had a deletion.
