# `restore apply` archived the company's directory if that was the issuer's `data_directory`

**Found by** a model tester, as a lead. With `data_directory = "."`, a test's `apply` failed midway, after it had moved the replica's data.

**Cause.** `apply` moves every entry of the issuer's data directory into an archive. The replica's configuration refuses such a layout, and the issuer's does not.

**The same mistake elsewhere.** In `audit_directory`, only the logs' names are moved.

**Fix.** Before it changes anything, also in a dry run, `apply` refuses an issuer's directory that contains keys or the replica's data. A restore empties that directory anyway, so the operator names a new one.

**Rejected.** Refusing the configuration would stop an issuer that runs today. Selecting the database's files by name would depend on its library's version.

**Cost.** That edit. The check compares paths, and does not resolve symbolic links. **Test.** `TestApplyArchivesNoFileThatServersNeed`, which fails without the fix.
