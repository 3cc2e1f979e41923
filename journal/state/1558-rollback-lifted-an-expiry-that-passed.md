# A rollback removed an explicit expiry that passed during it

**Found by** a model tester (`restfix-12`). Of 500 deleted tokens that expired 4 ms apart, 8 to 15 stayed readable without an expiry after `kv rollback --at`.

**Cause.** The command compared the expiry with the host's clock and sent a plain undelete, which removes an expiry that has passed at execution.

**Fix** (`RetainedExpiry`, revision 4). The undelete has the field `keeps_explicit_expiry`, so execution decides. The version then expires at once.

**Rejected.** A default expiry of the same time needs no revision, but changes the expiry's kind and cancels the purge of a temporary key.

**Test.** `TestUndeleteCanKeepExplicitExpiryThatHasPassed` covers both revisions.

**Cost.** Revision 3 now lacks a field, so it scans each write for that field before decoding it. The decoder of a single put is exempt. The time was not measured.

**Open.** Protocol version 1 ignores the field. `TestUndeleteKeepsExplicitExpiryUnderProtocolVersion1` is expected to fail.
