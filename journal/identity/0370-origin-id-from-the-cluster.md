# A hand-edited trust file saved unreadable values

**Found** by a model tester (known-12). After a restore, a trust file with the new `cluster_id` and no `origin_cluster_id` was accepted. Its put
installed a data key that nobody could open, and every later write to the namespace failed.

**Cause.** Commitments and wraps are bound to the first cluster's ID, and the client took that from a field that no replica checks.

**Fix.** The namespace and commitments reads return the ID, and the client uses only that. The field is still parsed, and ignored. Refusing a mismatch
would have worked too, but there is no reason to keep a second copy. The other inputs of encryption (version, recipients, their keys) already came
from a verified read, and the member list that checks those keys is confirmed by every answer. The issuer takes the ID from its genesis record, whose
digest is the cluster ID. An invalid wrap now has its own hint.

**Cost.** 34 bytes in two read results. Values that were already saved under a wrong ID stay unreadable; the next write by another identity replaces
their key (372).

**Test.** `TestOriginIDInTrustFileDoesNotAffectDataKeys`.
