# While the primary was down, a lagging standby's refusal ended the start

**Found by** a model tester. v0.4.0 passes the same script.

**Symptom.** The rotator exited with status 2 and "login refused", although the URL was valid. If it kept running, it did not use the restarted primary for a minute or more.

**Cause.** One host's refusal counted as that of the whole URL, for the check at the start and for `loginGuard`.

**Fix.** `selectPrimary` adds `ErrHostUnavailable` if a host has neither refused the login nor answered as a standby. Such an error does not end the start, and only the refusing host's guard remembers it.
It remains a refusal for an attempt, which must try the administrator's other passwords if the unavailable host is a former standby.
Dropping the delay for such errors was not taken, because a lockout policy would count every retry.

**Test.** `TestServerSetups/postgresql/UnavailablePrimary`, which fails without the fix.

**Cost.** While a listed host is down, a wrong administrator's password causes a warning and failing rotations instead of status 2. A standby that has refused during the outage and is then promoted is still tried only after its delay of 1 to 16 minutes.
