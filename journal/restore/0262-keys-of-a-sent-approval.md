# A failed approval destroyed the keys of the one that was sent

**Found by** a model tester (`operator-6`). A second `restore approve` failed to write its output, but had replaced the signing keys. The company could never apply, `--dry-run` passed, and with q approvers the cluster never served.

**Cause.** One pair of key files served all approvals, and the dry run skipped the company's own files.

**Fix.** Keys are named by plan and reused, so every approval of a plan stays usable. `apply` finds them by public key, which covers the earlier file names, and deletes all. The keys used to show that the latest approval was
left out; a copy of that approval now does. An approver without its keys may apply without `--source`. `--dry-run` builds the whole data directory and discards it.

**Cost.** A dry run takes as long as the real one, and needs the source and stopped servers.

**Tests.** `TestLaterApprovalsKeepKeysOfSentApproval`, `TestApplyRefusesApprovalThatLacksLaterRevocation` and `TestDryRunMakesEveryCheck`.
