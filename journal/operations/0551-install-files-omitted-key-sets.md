# A rebuilt issuer lacked its `jwks_file`

**Found by** a model tester (`operator2-5`). With the documented Kubernetes rule, an issuer that the runbook had rebuilt exited with 2.

**Cause.** `install-files` copied a fixed list of files.

**Fix.** It also copies each `jwks_file` that lies in the company's directory, and names one that it cannot find. It never overwrites the host's, since an earlier set could bring back a key that the provider has removed.

**Same mistake elsewhere.** Every other path of the two servers' configurations has a fixed default in that list, or is a directory that the server creates.

**Cost.** None. The script reads the usual form of the setting, one per line; for an inline table, the issuer's error names the file.

**Test.** `TestInstallFilesCopiesKeySetsThatTheHostLacks`.
