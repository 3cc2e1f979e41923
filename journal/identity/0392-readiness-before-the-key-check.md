# An issuer without the published wrapping key was ready for five minutes

**Found** by a model tester (identity-4).

**Cause.** The first comparison with the cluster waited for the periodic one.

**Fix.** It runs at the start, is repeated until the cluster has answered, and then every 30 s. The issuer is not ready until the first attempt ends,
for at most 2 s, because its replica needs it while the cluster is down.

**Cost.** One read per issuer every 30 s instead of every five minutes.

**Test.** `TestWrappingKeyIsCheckedAsSoonAsTheClusterAnswers`.
