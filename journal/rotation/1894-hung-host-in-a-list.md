# A hung first host stopped all rotations

**Found by** a model tester as a lead, and confirmed by a test.

**Symptom.** The first host of a PostgreSQL URL accepted connections and never answered. Every attempt timed out, although the primary was the second.

**Cause.** `selectPrimary` tried the hosts in turn, under one deadline.

**Fix.** It starts the next host after a failure or half a second, and takes the first primary that answers. After a refusal of the password, the other hosts have 2 s more, so that the attempt has time for an administrator's other passwords.
A timeout per host was not taken, because it would fail a slow primary.

**Test.** `TestServerSetups/postgresql/HungHost`, which fails without the fix.

**Cost.** A slow host causes one more login at the next. If a lagging standby refuses an administrator's password and the primary takes 2 s longer, the password counts as refused, as it does if the primary is down.
