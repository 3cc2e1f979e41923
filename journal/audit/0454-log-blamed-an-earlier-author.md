# The first write after the upgrade logged an invalid wrap

**Found by** a model tester. The line named the data key's author, who had done nothing wrong.

**Cause.** Wraps of earlier releases are random and cannot be verified, which had the error of a wrap that does not open.

**Fix.** It has its own text, which names both causes.

**Test.** `TestLogCallsOnlyWrapThatDoesNotOpenInvalid`, which fails without the fix.
