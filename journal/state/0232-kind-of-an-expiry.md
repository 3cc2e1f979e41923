# A patch inherited a default deadline from v0.1.0

**Found by** a model tester (`operator-7`). After the upgrade, a patched or rolled-back value vanished at the deadline of its last v0.1.0 write.

**Cause.** Only a default expiry was marked, and v0.1.0 marked none, so its default deadlines counted as explicit.

**Fix.** A version now records either kind, and a put or undelete can state a time as the default one, which an import needs. An unmarked expiry is classified when it is loaded. It is a default if it lies exactly the
key's setting, or a whole number of seconds, after the put or the key's last change. Log time has nanoseconds that no client can predict. A write stores the verdict.

**Rejected.** Treating every unmarked expiry as a default would drop the explicit ones of both releases. Marking them in the upgrade step would rewrite up to all keys in one block.

**A case that the first fix missed** (`fixes1-2`, from a model tester). An undelete under v0.1.0 restarted the deadline, and a later change overwrote the time of that undelete. So in a cluster with a root of v0.1.0, a deadline is also a default if the
setting leads back to a time between the put and the key's last change, unless it is a whole second. An unmarked explicit expiry in that range is misread, and a patch then lasts for the setting, as in v0.1.0: that keeps the value.

**Limits.** A deadline counts as explicit if 508d104 has already copied it, or if the setting changed after such an undelete. One put ends both.

**Cost.** Two bytes per version with an explicit expiry.

**Tests.** `TestExpiryOfOriginalRulesKeepsItsKind`, `TestStatedDefaultExpiryIsRestartedAndPurgesNothing`.
