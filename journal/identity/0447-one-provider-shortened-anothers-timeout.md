# One provider's stalled logins made the agent refuse another's

**Found by** a model tester (fixes8-5), in the fix of journal 421. Beside 150 logins of a failing provider, 36 of 60 logins of a healthy one got 503 during its key load of 0.8 s.

**Cause.** One count of all pending logins decided which of them got the queue timeout of 0.5 s.

**Fix.** Each provider has a quarter of the connection limit for logins with the whole timeout, and all together three quarters. Logins with the short timeout count toward neither, so any number of them leaves another provider its share.

**Cost.** Three failing providers can hold three quarters of the connections instead of one quarter.

**Test.** `TestStalledProvidersDoNotShortenTimeoutOfAnother`, which fails without the fix. The tester's script passes.
