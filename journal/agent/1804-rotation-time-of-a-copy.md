# A first grant moved `last_vault_rotation`

**Found by** a model tester (entry 1500).

**Cause.** The agent reported the current version's creation, and a first grant's copy is a new version. The rotator compares it with the previous one, which a new grantee may not read.

**Fix.** The put of a copy states that it repeats the value. Under revision 4, its version then keeps the original's creation time, also through several copies. The agent uses that for the time and for `ttl`.
A writer can state that falsely, so the rotator, which ends passwords by that time, still compares the values.

My first commit missed that the decoder of a single put hides no field, so a crafted put could have set that time before the switch (`TestSinglePutHasNoFieldOfLaterRevision`).

**Open under protocol version 1.** A copy and a rotation that comes between the scope's creation and the copy leave the same metadata: the first version under the new data key. An interrupted grant leaves any time for such a rotation.
Guessing "copy" would then report a rotation as older than it is, and a client that compares the times would keep the previous password. A time that is too late only makes it read the same one again.

**Tests.** `testGrantKeepsLastRotationTime`; `TestGrantKeepsLastRotationTimeUnderProtocolVersion1` is expected to fail.

**Cost.** Ten bytes per copy.
