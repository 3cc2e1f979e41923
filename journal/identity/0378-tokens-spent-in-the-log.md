# A clone or snapshot of an issuer's disk accepted a token once more

**Found** as an admitted limit (K27, entry 141).

**Cause.** Only the issuer's disk knew that a token was spent, and nothing on a disk reveals a block-level copy.

**Fix.** The issuer binds the token to the key by a write to the cluster (`SpendToken`, rules revision 2) before it certifies. Enrollment already
needed a quorum. The cluster comes first, so an outage does not waste the token in the store. The store still records it, because it alone knows
enrollments under earlier releases.

The first version wasted a token whose write executed after its timeout, because `workload enroll` makes a new key each time it runs. The process now
remembers the digest that it first sent for a token and sends that again, and its store picks the one key. Only a restart of the issuer between the
two attempts still wastes the token (`TestEnrollmentWhoseWriteTimesOutDoesNotWasteItsToken`).

**Cost.** One write per batch of up to 128 enrollments, so enrollment now fails while the cluster can read but not write. A record counts toward the
quota until a later enrollment removes it, a day or more after the token's expiry.

**Test.** `TestSnapshotOfDiskAcceptsNoTokenThatWasSpentLater`, and `TestTokenIsBoundToOneKeyUntilItsRecordExpires` for execution.
