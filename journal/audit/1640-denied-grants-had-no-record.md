# A denied grant, unblock or deletion left no record

**Found by** a model tester (`upgrade-2`). A workload tried to grant itself access, and no replica had a record of it.

**Cause.** The client checks its permission before such a write, and then sends nothing. Replicas record only the writes that they execute.

**Fix.** `recordDenial` sends the refused operations as a dry run, which ends with a false condition. Sending them alone was not built: after a concurrent
grant of `admin` they would succeed without the steps that must follow. A rewrap that is refused before its first batch sends a repair without wraps.

**Test.** `TestWritesThatTheClientRefusesAreRecorded`. `TestS3OnlyOwnersOperatorSendsWraps` expected no write at all, and now expects exactly the grant without wraps and the condition.

**Cost.** One ordered request per denial. It waits up to 5 s, and the session's settle timeout, if no write commits. Earlier clients still send nothing.

**Still open.** `access apply` checks permissions in the CLI, which has no way to send a dry run (`TestDeniedAccessApplyIsRecorded`).
A modified client can always query its permissions unrecorded, but it cannot attempt a write unrecorded.
