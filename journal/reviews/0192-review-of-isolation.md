# Review of isolation and of the timeout

A reviewer who did not write the changes of [167](../overload/0167-isolation.md) tried to break them. Times are simulated, with seven members on a local network, one run each.

## Fixed

| Finding | Fix | Test, which fails without it |
|---|---|---|
| A pause of 3 s delays one commit. Two liars that state slow disks then kept the timeout at 10 s, and as successive primaries stalled writes for 20 s instead of 0.8 s | The smaller of the last two commit latencies must confirm the disk: 0.8 s. The liars of 167 still cause at most one view change | `TestLiarsCannotKeepTimeoutOfOutage` |
| A correct primary whose checkpoints lag was deposed under V5. A request of 1 or 2 MiB waits for as much of six other companies, at 12.5 MiB/s | The throttle lifts while a forwarded write is nearly late. 28 MiB then take 1.2 to 1.7 s, where the throttled rate needs 2.2 s | `TestV5ThrottlingPrimaryIsNotSuspectedForLargeRequests` |
| Free revocations were counted by key. A thief renews a key and a company certifies operators without limit: 100 keys made 100 unmetered records in one block | One per ID, and four IDs per company and block | `TestFreeRevocationsAreBoundedPerOperatorAndCompany` |
| The revocation of a renewed certificate has two operations, so it was not free and the thief could still obstruct it | Two operations are free | `TestRevocationOfRenewedCertificateIsFreeInDebt` |

Each step of a primary also looked up 256 shares for every waiting flood. With two floods `BenchmarkAdvanceWithFullShares` took 14 µs, and now takes 2.7.

## Open

**The sixteenfold growth slows recovery.** Two successive members state slow disks and never vote, and a third is paused. Seconds from its return to the next
saved write, at the liars' worst position:

| Factor | Pause of 0.4 | 1 | 2 | 4 | 6 | 12 | View changes with the disks of 1.5 s of 167 (limit 4) |
|---|---|---|---|---|---|---|---|
| 4 | 0.4 | 0.8 | 1.2 | 3.0 | 6.8 | 7.8 | 6, according to 167 |
| 5 | 0.5 | 1.0 | 2.4 | 3.5 | 4.0 | 18.0 | 7 |
| 6 | 0.6 | 1.2 | 3.8 | 6.0 | 4.0 | 11.0 | 7 |
| 8 | 0.8 | 1.6 | 0.8 | 12.2 | 10.2 | 10.6 | 7 |
| 12 | 1.2 | 2.4 | 2.0 | 10.0 | 18.6 | 12.6 | 7 |
| 16 | 1.6 | 3.2 | 2.2 | 11.2 | 19.8 | 13.8 | 1 |

Such liars look like the slow correct members for which the factor was raised, so this is a trade-off. It stays at 16, the only one of these that passes
`TestLiarsCauseFewViewChangesAtAnyWriteRate`. The reviewer would prefer 4: short outages are likelier than two disks of 1.5 s.

**A timeout that liars have raised no longer expires.** By withholding bodies, two successive primaries raise it to 340 ms, as before. They then stall a write for 0.69 s instead of 0.39.

From reading only:

- The exemption from the request rate has no bound of its own. It covers any operator's transaction of revocations, blocks and removed grants, of any size, and an empty one.
- A primary whose checkpoints alone lag throttles every bulk load, and is not replaced for it.
- A flood from many identities with under 16 KiB each is light. It keeps to a share, but escapes the throttle.

## What held

- Shares belong to a round, so none outlasts a view or an epoch. No lost wake-up or starved request was found.
- A throttling primary was not suspected when all requests had one size: 100 KiB or 1 MiB from one company, and 1 MiB from three or seven, also at a round trip of 50 ms.
  Requests end at 2 MiB, so none of 4 MiB was tried. A run with 84 MiB of those is not counted: it changed the view, but its checkpoint never ended, so execution stopped.
  Memory with three pending checkpoints was not measured.
- A free revocation depends only on its block, and never applies under the original rules. The released log replays to its digest.
- `TestViewChangeFetchesFullWindowOnSlowNetwork` is as strict as intended: without the ancestor fetch it fails at its last assertion.
- `TestV5SmallWritesAndRevocationsOvertakeFlood` fails without shares, without the queue for revocations, and without flows by identity. It no longer covers the bound of the whole
  pipeline; `TestO1LargeRequestsAloneFillThePipeline` fails without that.
- 7,913 new seeds from 300000001 passed before the fixes, and 3,961 from 310000001 after them. The slowest, 300000535, converged in 15 s, and in 0.4 s with the first fix alone.
