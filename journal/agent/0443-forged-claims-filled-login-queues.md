# Forged claims could get the agent's logins refused

**Found** as the limit of journal 346, from the code. A caller without a valid JWT filled the 2,048 waiting entries of a subject's, a provider's or the shared queue, and correct logins got 429.

**Cause.** Those queues are selected by unverified claims. Their limit protected nothing against such a caller, who can hold 2,048 connections for each subject that it makes up.

**Fix.** Only the queue of one JWT, which nobody else can join, keeps that limit. The others are first in, first out and bounded by the connection limit, so forged logins delay a correct one and fail it only through the short timeout of journal 421, if its queue stalls.
The agent cannot do better, because only the issuer can tell them apart.

**Open** (journals 420 and 421). Waiting logins can hold every connection, and a new connection then waits for one of them to end. Refusing the excess would fail a burst of correct logins, so the delay stays
(`TestWaitingLoginsLeaveConnectionsFree` is expected to fail).

A second review found no fix either. At the limit the agent must accept a connection to learn whether it is a login, and for that it must end a waiting login, which only the issuer can tell from a forged one.
So once a burst of correct logins exceeds the limit, either one of them fails or a later connection waits.

**Cost.** One workload with a fresh JWT for each login can have more than 2,048 waiting.

**Test.** `TestForgedClaimsCannotMakeLoginFail`, which fails without the fix.
