# A partial `company rewrap` exited as if it had changed nothing

**Found by** a model that read the code. With a missing namespace among its arguments it exited with 3, although it had saved the wraps of the others.

**Cause.** It returned the joined errors unmarked, and `RewrapDataKeys` returned a count of 0 with any error after its first batch.

**Fix.** The count includes the batches that were saved, and the command exits with 1 if it is not 0. It costs nothing.

**Test.** `testRecoveryKey` in `TestPowersOfCompanies`.
