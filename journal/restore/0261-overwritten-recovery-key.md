# A new root's files replaced the only recovery key

**Found by** a model tester (`leads-3`). A company that had lost its root and its wrapping key copied the output of `create-root` over its directory, as documented. No key opened its secrets afterwards.

**Cause.** The new recovery key had the previous one's file name.

**Fix.** It is now `recovery-wrapping-key-ID.pem`. Keeping the earlier keys inside the new file was rejected: they are usually offline, where the same `mv` would replace them.

**Wrong at first.** The runbook piped all key files into `rewrap`, which broke its previous command after a new root. `--recovery-key NAME.pem` now reads `NAME-*.pem` too, also if `NAME.pem` is lost.

**Same mistake elsewhere.** `install-files` replaced an issuer's wrapping keys with the company directory's, which may have lost some; it now renames such a file. It first merged the two, which kept a damaged key for good (journal 288). The set-up's `mv` asks before it replaces a file.
`create-operator`, `sign`, `assemble` and `sign-workload-ca` already refused. Journal 265 has the restore's commands.

**Cost.** A script that expects the old name in the output of `create-root` must change.

**Tests.** `TestRecoveryKeysOfAllRootsHaveDistinctNames`, `TestRecoveryKeyFileStandsForLaterKeysToo` and `TestInstallFilesKeepsLaterMemberListAndEarlierWrappingKey`.
