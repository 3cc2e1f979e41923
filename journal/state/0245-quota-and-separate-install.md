# The quota refused a transaction that freed bytes

**Found by** a model tester (`client-7`). Above the quota and with a stale data key, a transaction that purged 500 KB and put 9 KB always failed.

**Cause.** A large transaction sends its data key's install separately, and that alone only grows the usage.

**Fix.** After that refusal, the client sends the whole transaction with its install.

**Cost.** One more write before such a transaction's verdict.

**Test.** `TestQuotaAllowsTransactionThatFreesBytesAndInstallsDataKey`.
