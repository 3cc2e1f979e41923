# A refusal overtook the new credential

**Symptom.** On a fast machine, `TestRestoreAfterFiveDisksAreDestroyed` failed in two of five runs: `audit --follow` exited with "the certificate is revoked" after the restore.

**Cause.** `restore apply` writes the trust file, and `company reissue` the credential. The command saw the first, and opened a session with the old credential. It polls that file once a second, and the restored cluster started and refused it within that second, although the runbook's order had been kept.
A slow machine had always lost that race to the poll.

**Fix.** After a restore, a refusal is final only if the credential file still has the content with which the session opened. That applies to `sync`, `exec`, `kv watch` and the rotator too.
`TestRestoredClustersRefusalOfReplacedCredentialEndsNoCommand` needs no race.
