# Six small deviations from the documented results

**Found by** a model tester (`client-9`).

| Deviation | Cause and fix | Test |
|---|---|---|
| A denied namespace named operation 0 | The key check had no index. It names that namespace's first put | `TestDeniedNamespaceNamesItsFirstPut` |
| `cas_required` gave no current version | Execution returned it for one code only (revision 2) | `TestRequiredCASReportsCurrentVersion` |
| A revoked workload's unsent writes matched no error | Fixed with `history-3` | `TestQueuedWritesOfRefusedSignerAreDenied` |
| `kv txn` merged invalid key names | The decoder substitutes U+FFFD. Such a key is refused, as a value is | `TestTransactionRefusesKeyThatDecodesLikeAnother` |
| `--ttl` beyond 36,500 days was accepted | Both kinds of lifetime are checked, with the limit in the message. A first version also refused such an expiry time, which would have failed a rollback of an existing one | `TestTTLAboveLimitIsRefused`, `TestLifetimeAboveLimitIsRefused` |
| A failed output hid that the write was saved | Every result with a write's record says so | `TestFailedOutputOfWriteSaysThatItWasSaved` |

**Cost.** `kv txn` cannot name a key that contains U+FFFD.
