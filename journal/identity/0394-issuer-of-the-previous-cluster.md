# An issuer with the previous genesis record kept its replica from starting

**Found** by a model tester (operator1-6), after a restore with added issuers.

**Cause.** That issuer refused each call for an invalid signature, and a starting replica needs an answer from every issuer.

**Fix.** A request names its cluster, and the issuer reports a mismatch with both IDs. Callers turn to the next issuer. For C3 it counts as an issuer
without a report, which is what an emptied data directory answers too: its store belongs to the other cluster.

**Cost.** 34 bytes per call.

**Test.** `TestIssuerOfAnotherClusterStopsNeitherCallsNorTheReplicasStart`.
