# At a restore, the agent dropped a workload whose credential file was invalid

**Found by** a model tester (clients3-5). Its tokens ended, and if the file was the agent's own, the agent exited.

**Cause.** The successor of an agent loaded every credential from its file, although its predecessor had kept the previous credential in place of an invalid one.

**Fix.** If a file does not load, has expired or is not under the company's root, the successor starts with the credential that its predecessor used, also a renewal that could not be saved. Its reloads report the file as before.

**Cost.** Each credential is verified once more at a restore.

**Test.** `TestSuccessorKeepsCredentialOfInvalidFile`.

**The rest** (a model tester, fixes15-3). The first version took a file that was not yet valid, and kept no credential that had expired, although an agent without a restore waits for its renewal.
It now checks both ends of the validity, and `SessionConfig.MayHaveExpired` lets it keep the tokens of an expired credential. The same test covers both.
