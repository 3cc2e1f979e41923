# A failed import exited as if nothing was saved

A model tester found it (clients2-5): status 2 and "after 0 of 512 keys", with 256 keys saved.

**Cause.** The first error cancels the other transactions, which may already be sent. The command counted only the keys with a reported outcome. `import-vault` had the same gap within a key of several transactions.
`delete --recursive` sends one transaction at a time.

**Fix.** The importer records every transaction that was saved or has an unknown outcome, and the status follows that.

**Cost.** The status is 1 also if that transaction never executes.

**Test.** `TestImportKnowsOfTransactionThatWasCanceledAfterItsSend` covers the record; only the tester's script covers the exit status.
