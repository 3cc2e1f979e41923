# A restore brought back a removed company

**Found by** a model tester (`operator-1`). Three approvers' disks held the removal, but the restored cluster gave the company its vote and its grants.

**Cause.** The member list came from the administrator's trust file alone, which changes only with a command against the cluster.

**Fix.** A company's list is the latest in its trust files, on its disk, and in the copies of its servers' trust files that the runbook now makes. Lists that conflict are an error. A plan with another list is refused, with the remedy.
The script does not make those copies, so its three companies without a disk now refuse the correct plan until they have a current trust file.

**Same mistake elsewhere.** `install-files` replaced a server's later trust file with the administrator's. A restore deletes the earlier member lists, from which the upgrade learns of a blocked company's removal, so it runs that repair first.

**Cost.** `restore plan` needs a stopped replica, or `--skip-own-disk`.

**Tests.** `TestRestoreKeepsRemovalThatOnlyDiskHolds` and `TestInstallFilesKeepsLaterMemberListAndEarlierWrappingKey`.
