# Watches ended or repeated changes when access changed

A model tester found these on real processes, without a fault.

| Symptom | Fix |
|---|---|
| A namespace grant beside a prefix grant repeated the agent's events, and its end closed the subscription | A new watch waits for the overlapping ones to end, starts at the earliest of their cursors, and skips what they have sent. A denial causes a new list of the grants |
| `WatchSecret` ended with `ErrDenied` between an undelete and the put that encrypts the value again | It reads again for 2 s. If the session may read the key, the error is then `ErrDataKey`, which ends no watch. It also repeats a read after `ErrOverloaded` |
| A batch token whose key was removed kept its subscription | Each check of such a token decrypts it again |
| After a restore, the events of a key that was once purged had wrong versions | They use the same conversion as reads |

**Rejected.** Keeping the inner watches open needs no hand-over, but an operator's token would then watch every granted prefix of its company.
