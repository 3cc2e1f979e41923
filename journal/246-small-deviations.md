# Six small deviations from the documented results

**Found by** a model tester (`client-9`).

| Deviation | Cause and fix | Test |
|---|---|---|
| A denied namespace named operation 0 | The key check had no index. It names that namespace's first put | `TestDeniedNamespaceNamesItsFirstPut` |
| `cas_required` gave no current version | Execution returned it for one code only (revision 2) | `TestRequiredCASReportsCurrentVersion` |
| A revoked workload's unsent writes matched no error | Fixed with `history-3` | `TestQueuedWritesOfRefusedSignerAreDenied` |
| `kv txn` merged invalid key names | The decoder substitutes U+FFFD. Such a key is refused, as a value is | `TestTransactionRefusesKeyThatDecodesLikeAnother` |
| An expiry beyond 36,500 days was accepted | The client checks both kinds of lifetime, and names the limit | `TestLifetimeAboveLimitIsRefused` |
| A failed output hid that the write was saved | Every result with a write's record says so | `TestFailedOutputOfWriteSaysThatItWasSaved` |

**Cost.** `kv txn` cannot name a key that contains U+FFFD.
