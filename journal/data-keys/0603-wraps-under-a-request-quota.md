# Under a request quota, a first grant and `rewrap` failed at every run

**Found by** a model tester (clients3-2), with 200 data key versions and 100 requests per second.

**Causes.** By the code; the buckets were not traced.

1. An unwrap reads the commitments beside the issuer's reads, from one bucket for an operator. Each repetition read them again, and so spent the rate before the issuer could.
2. A batch of 128 versions costs 256 requests and more, which exceeds the timeout at the lowest quota.
3. A batch's other reads failed at the first refusal.

**Fix.** The attempts of one unwrap share the commitments, which never change. That also covers an operator's export. A batch takes as many versions as one second of the company's rate pays for, and its reads use the `RetryGate` of journal 484.

At 10 requests per second and 60 versions, the tester's script then showed that `kv export` timed out while its data keys were still arriving. A snapshot now repeats a timeout in which some have arrived.
That was not enough: the export still failed in 3 of 4 runs, because the read of 60 commitments found no quorum. By the code, each replica that admits it is in debt for 6 s, which outlasts the gate's delays.
So the refusal is no longer replaced by the error of the ended context, and a repetition takes 8 data keys at a time. The script then passed 3 of 3 runs, with exports of 16 to 23 s.

**Rejected.** Shrinking a batch after a refusal, as a snapshot does: the client cannot tell the issuer's refused reads from an outage.

**Cost.** One read of the quota for each namespace with several versions. Batches are smaller below about 400 requests per second.

**Tests.** `TestRepeatedUnwrapReadsCommitmentOnce`, `TestSnapshotRepeatsTimeoutInWhichDataKeysArrived`, `TestSnapshotWaitsForCommitmentsOfSeveralDataKeys`, `TestFirstGrantFitsBatchesToRequestRate` and `TestRewrapRepeatsReadsThatExceedRequestRate`.
