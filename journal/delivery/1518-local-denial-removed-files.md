# `sync` took a local denial for a quorum's (`agent-4`)

Found by a model tester.

**Symptom.** A login rule renamed the workload, and `sync` removed all files.

**Cause.** `isAccessWithdrawn` counted every `ErrDenied`, except for a list of known other origins.

**Fix.** Only the quorum's refusal of a watch on the whole source carries a verdict (`verdictError`, `GetVerdict`), and only a verdict removes files. After any other denial or absence,
`readConfirmedSnapshot` starts a watch to get one. That also closes the opposite race: a grant that ended between the read and the issuer's call left the files.

**Rejected.** Marking every code in `convertCode`: a quorum can deny one data key's scope while the prefix stays readable.

**Test.** `testSyncKeepsFilesAfterRenameOfWorkload`. Its expected failure waited for the exit; the command now waits 10 minutes for another JWT, as after an issuer's refusal.

**Cost.** One more read after a denial, and when the key of `--key` has no value.
