# An idle company's export failed at 100 requests per second

A model tester found it (fixes13-2), after [475](../overload/0475-transfers-under-a-request-quota.md): 6 of 6 exports of 1,500 keys failed, and one at 200 per second reported no quorum.

**Causes.** By the code; the buckets were not traced.

1. A multi-get of 256 keys leaves a bucket in debt for 2.56 s, also if only one replica admits it. Retries waited at most 1.6 s within the timeout.
2. At the lowest quota, 10 per second, one such debt lasts 25.6 s, which exceeds the timeout.
3. A timeout that ended at the gate or during a retry gave the context's error.
4. A watch's poll counted as 64 requests every 5 s, which is more than the lowest quota. That showed once exports passed at 10 per second and `sync` did not.

**Fix.** A refusal quarters a snapshot's batches, and a success doubles them. Refusals do not count toward its timeout, also for the data keys' commitments, while its own multi-gets
could explain them at the lowest quota. A timeout within 4 s of a refusal reports that refusal. A poll counts as one request; its share of the workers is unchanged.
Imports passed in the tester's runs, and were left alone.

**Failed attempt.** The wait for commitments was first extended only after the snapshot had seen a refusal. With cheap polls, a prefix of 250 keys sees none before that read, and `sync` needed 16 retries.

**Cost.** If other callers exhaust the quota, a snapshot reports it up to 26 s later, or up to 26 s and another timeout at the commitments. An outage that begins in the last 4 s of a timeout, after a refusal, is reported as the quota.

| Quota per second, keys | `kv export` | `sync`, without a retry |
|---|---|---|
| 100, 1,500 | 16 to 20 s | 15 s |
| 10, 250 | 25 s | 32 s |
| 10, 400 | 43 s | 41 s |

**Test.** `TestSnapshotShrinksMultiGetsThatExceedTheRate`, `TestSnapshotTimeoutUnderRateLimit`, `TestSnapshotWaitsForCommitmentsBeyondTimeoutWhileItMayBeInDebt` and `TestPollOfWatchFitsLowestRate` each fail without their part.
