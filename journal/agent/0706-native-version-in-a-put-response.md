# The agent answered a put with another write's version number

**Found by** a model tester (clients4-5). Under a quota of 20 requests per second, the 21st put to a key that had been purged at version 3 got `version=24`. A later check-and-set with that number overwrote three newer writes.

**Cause.** The agent subtracts the key's base version from the native number. It read the base after the write, and took 0 if that read failed.

**The same mistake elsewhere** (from the code). An overload, a lost quorum, a missing read grant or a purge right after the put had the same effect, also for a patch and for any key created after a restore. Every other number comes with its base in one answer.

| Option | Verdict |
|---|---|
| Repeat the read | It still fails without a quorum or a grant, and a later purge has another base |
| Read before the write | A purge can intervene, and each put costs one more round trip |
| A put's result has the base | Chosen. A patch uses the base of the version that it replaces |

**Fix.** From rules revision 2, the result of a saved put has `base_version`. The read after it supplies only the times and the custom metadata.

**Cost.** Up to 11 bytes in the result of a put to a key with a base. A workload without a read grant now gets Vault's number instead of the native one.

**Tests.** `WrittenVersionNeedsNoRead` in `TestAgent`, which fails without the fix, and `TestPutReportsBaseVersionFromRevision2`.
