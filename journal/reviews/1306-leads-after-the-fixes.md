# Model testers' finds and leads beside the fixes of v0.4.0

Each find showed in one run on real processes, without a control. The causes come from reading.

| Find | Cause |
|---|---|
| `history-1`: for a minute after one slow grant, a host's first reads under other new grants fail with "data key not found" | `missingWrapTime` ends the wait for wraps for the whole host |
| `history-2`: a put that overlaps its namespace's deletion and creation is unreadable for a new grantee, and `access diff` exits with 0 | It is saved under the earlier data key. Only `company rewrap` repairs it |
| `history-3`: `sync --key` exits with 5 when the owner undeletes a value from before the grant | It takes the issuer's denial alone for final |
| `history-4`: an unreadable key blocks an `exec --variable` that does not select it | Every key is decrypted before the selection |

**Seen once**

- A restore undid an administrator's block of itself. `checkAdministrator` runs after the write and refuses the journal entry, yet the journal counts as complete.
- A pending `--replace` removed a company that had been removed and readmitted meanwhile.
- A second restore failed at step 3, because the latest backup preceded the first restore.
- `member set-address` accepted another voter's addresses.
- The history checker reported one expiry without an expired version. It was not analyzed.

**By reading only**

- The snapshot manifest has no bound, but must fit 8 MiB in a backup. Several GiB of 1 KiB names would exceed that.
- `CertifyCheckpoint` keeps a Byzantine member's chain without `CopyChain`, so its padding enters a backup.
- Unsolicited pongs keep `FetchAudit` from timing out.
- Two Byzantine members' different refusals may cause `ErrPinUnavailable` although correct members hold the pin.
- An outage during `Watcher.resumeWatch` is not reported, and `Host.Close` may miss deferred operations.

**What held on v0.4.0.** About 217,000 reads under 190 faults had no stale answer or lost write. Neither had 14,038 reads and 3,683 writes beside two members that changed their replies.
