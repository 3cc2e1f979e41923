# A short clock step deleted unspent tokens (`core4-3`)

Found by a model tester. v0.4.0 has it too.

**Cause.** A forward step starts the issuer's maintenance within a second, which purged token records by the stepped clock.

**Fix.** It purges by the earlier of this run's time and the previous one's. A step must now last an hour, or be followed by a second one, to delete a token.

**Rejected.** The start time plus the monotonic uptime. An issuer that starts with a slow clock, or is suspended, would then never purge.

**Test.** `TestShortClockStepPurgesNoToken` fails without the fix.

**Cost.** Records stay an hour longer.
