# A routine reissue kept an earlier one's pending revocations

**Found by** a model tester (`upgrade-12`). `reissue`, then `reissue --keep-previous`, then `publish-keys` revoked every enrolled workload.

**Cause.** `--keep-previous` did not read `pending_revocations`.

**Fix.** It refuses while any are pending. Discarding them silently would be wrong too, because the first command may have answered a theft. So the way out is explicit:
`--cancel-revocations`. Cancelled certificates stay in the list of [1565](1565-reissue-forgot-kept-authorities.md). The alert for an expiring CA now names `--keep-previous`.

**Cost.** One flag. Whoever published from standard input or a read-only file still has the list, and needs that flag once.

**Test.** `TestRoutineReissueLeavesNoRevocationPending`.
