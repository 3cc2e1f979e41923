# Forged logins stalled the agent's queue by waiting for a key load

**Found by** a model tester (fixes10-3). Beside 200 forgers, a third of the valid logins got 503, although the provider answered within 0.4 s.

**Cause.** Every JWT that matched no key waited for the load that such a JWT starts. Those logins held the agent's four connections to the issuer and its permits, so the queue stalled for longer than the short timeout of journal 421.

**Rejected.** Refusing the waiters, or a bad signature under a known `kid`, would refuse correct logins at a rotation, and a forger can choose any `kid`.

**Fix.** Of the JWTs that match no cached key, only the one that starts a load waits. The others fail at once as unavailable, which every client repeats. The agent repeats such a login outside its queues, and for 0.5 s if it is beyond the shares.

**Limit.** Loads are limited by rate, so forged JWTs could get a login under a new key refused for 5 s. Journal 601 removes that.

**Cost.** `LoginConfig.IsRetryDisabled` is new. A burst under a new key is repeated, up to 0.5 s after the load.

**Tests.** `TestOnlyOneUnverifiedTokenWaitsForLoad` and `TestRepeatedLoginsDoNotStallQueue`, which fail without the fix. The tester's script passes.
