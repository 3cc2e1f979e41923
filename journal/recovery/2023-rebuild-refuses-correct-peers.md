# A rebuilding replica of a restored cluster refused correct peers (seed 3200012935, open)

Found among the simulator's new seeds. It fails at 9ef20781 too.

**Symptom.** Six seconds after a restore, one of four members loses its state. Its rebuild refuses two correct members, because "the WAL shows its CA as revoked or replaced", and so never has a source. The fourth member has no keys yet, so the cluster halts. A restart changes nothing.

**Cause, by reading.** `checkAuthorities` trusts only CAs that the WAL's list accepts. That list marks a CA that a restore excludes as revoked, raises its date after any revocation, and is not updated while the replica recovers. I did not find out which of these applied.

**No fix was tried,** and the way out was not run. An empty data directory skips the check, at the cost of a recovery, which needs a quorum without this member.

**Test.** `TestRebuildingReplicaOfRestoredClusterAcceptsCorrectPeers`, an expected failure. It depends on the seed, so a change of timing needs a new one or a script.
