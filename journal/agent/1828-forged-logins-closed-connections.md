# Forged logins could get a valid login's connection closed

A known issue, and the cost of 1529.

**Cause.** At its limit, the agent closed the oldest unprotected connection, whichever address had filled the limit.

**Fix.** It passes over a connection whose address has under half the average number of unprotected ones. The other addresses hold at least half of them, so the rate of accepts falls at most by half.

**Rejected.** Always closing a connection of the largest address. One address with two young connections would then limit the agent to two accepts a second.

**Test.** `TestForgedLoginsCloseNoLoginOfAnotherAddress`, which fails without the fix.

**Still open.** Before the issuer's verdict, logins from one address differ only in unverified claims. With more of them than connections, the agent must close one or accept nobody, and any rule that spares the valid one
spares a forged one that resembles it (`TestForgedLoginsCloseNoLoginOfTheirAddress`). All callers of a Unix socket count as one address. Enough addresses with two connections each also defeat the rule.
