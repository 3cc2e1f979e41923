# A patch inherited a default deadline from v0.1.0

**Found by** a model tester (`operator-7`). After the upgrade, a patched or rolled-back value vanished at the deadline of its last v0.1.0 write.

**Cause.** Only a default expiry was marked, and v0.1.0 marked none, so its default deadlines counted as explicit.

**Fix.** A version now records either kind, and a put or undelete can state a time as the default one, which an import needs. An unmarked expiry is classified when it is loaded. It is a default if it lies exactly the
key's setting, or a whole number of seconds, after the put or the key's last change. Log time has nanoseconds that no client can predict. A write stores the verdict.

**Rejected.** Treating every unmarked expiry as a default would drop the explicit ones of both releases. Marking them in the upgrade step would rewrite up to all keys in one block.

**Limits.** No record shows the kind of an expiry that an undelete under v0.1.0 restarted, if the key changed afterwards. It counts as explicit, as does a deadline that 508d104 has already copied. One put ends both.

**Cost.** Two bytes per version with an explicit expiry.

**Tests.** `TestExpiryOfOriginalRulesKeepsItsKind`, `TestStatedDefaultExpiryIsRestartedAndPurgesNothing`.
