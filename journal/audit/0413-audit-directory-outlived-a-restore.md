# A separate audit directory kept the previous cluster's reads

**Found by** a model tester (fixes6-4): 19 of 53 records predated the restore.

**Cause.** The runbook runs `apply` where a configured `audit_directory` is absent, and the logs did not name their cluster.

**Fix.** The replica keeps an empty file `cluster-ID` in each log, and renames a log with another ID before it opens it. Earlier releases ignore that file.
A log that only they have written has no marker and is kept.

**Test.** `TestLogsOfAnotherClusterAreArchived`. The tester's script passes, with 0 of 34.
