# A renewal could end a watch with ErrDenied

**Found by** a model tester (`stress-3`), about once per 1,000 renewals behind a batching proxy.

**Cause.** A replica has no identity for a session while it verifies the renewed certificate. In a read for several sessions, that became the result "not admitted", and a quorum could agree on it.

**Same mistake elsewhere.** If the first session of such a read was refused, the host ended the watches of all its sessions.

**Fix.** Neither ends a watch any more. The host asks with a read of that session alone, where a missing session is a refusal that it retries, and ends the watches only if that read is not admitted. Keeping the old identity during the
verification would have covered renewals, but not a proof that is refused for an overload.

**Cost.** One more read for each session whose access ends.

**Test.** `TestWatchOutlivesMomentWithoutSession` fails without the fix.
