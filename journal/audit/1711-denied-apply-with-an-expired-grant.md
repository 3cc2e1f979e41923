# A denied `access apply` left no record if its first grant had expired (`fix6-23`)

Found by a model tester of 1905.

**Cause.** The command sends the file's first grant in the namespace, so that the replicas record the denial. The client refuses an expired grant as invalid, and sent nothing.

**Fix.** It takes the first unexpired grant, or else the namespace's creation.

**Test.** A case of `TestCommandsThatAreDeniedBeforeTheirFirstWriteAreRecorded`.
