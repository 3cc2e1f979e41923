# An export spent the request quota and then failed

A model tester found it (clients2-2): at 1,000 requests per second, 8 of 12 exports of 3,000 keys ended with "data key unavailable", or lost a batch for a whole timeout.

**Causes.**

1. The read of the data keys' commitments follows the multi-gets that have emptied the bucket, and was not repeated.
2. A replica charges a read that it admits, even if the others refuse it. Retries every 100 ms keep each bucket in debt at another time, so no attempt finds a quorum. This was shown in a model of four buckets, and not traced on a cluster.
   Imports and `delete --recursive` had their own copies of that loop.

**Fix.** All four use `RetryGate`. It repeats one request at a time and holds the transfer's others, with delays of 1, 2, 1, 4, 1, 2, 1, 8 times 100 ms and so on.
Plain doubling was rejected without a run: it leaves seven attempts in 10 s, too few against other callers of the company.

**Cost.** A get or put that needs a data key under an exhausted quota, or in an overload, now waits for the commitments until its context ends. It used to fail with `ErrDataKey`.

**Test.** `TestSnapshotRepeatsRateLimitedReadOfCommitments` fails without the first fix, and `TestRetriesFindAQuorumOfBuckets` with a fixed delay.
