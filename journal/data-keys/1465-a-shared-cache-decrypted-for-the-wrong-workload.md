# A shared cache decrypted for the wrong workload

A model tester undeleted a value as the grantee of a prefix. The value predated the grant, so it was under the namespace's data key. The grantee was denied, until another workload on the same agent had fetched that key. For a current version, only the issuer enforced the denial, and a cache hit skips the issuer.

`authorizeValue` now precedes every decryption. A grant covers the values that are current when it is made and all later puts, and the replicas check earlier versions. So only a current version whose key has changed since its put is in doubt. For that, the session reads the status of the value's scope, which a quorum denies without a grant there. The answer is remembered by the key's change sequence, so it covers no later undelete. The other users of the cache (writes, grants, rewraps) already follow a read that authorizes the scope. It needs no new rules.

Options not taken:

- Denying the value in `readValue`. The replicas share one cached digest among all readers, so the grantee's reads lose their quorum. It would also protect no cluster before the switch.
- Remembering which session has obtained which key. Every workload of a host would pay a second round trip after each replacement of a data key, which S5 exists to avoid. A workload whose grant was narrowed to a prefix would also keep the namespace's keys.

One difference from a cold cache remains: a value that was current at the grant, and that the granting client could not decrypt, is readable if the host has its key. The grant covers that value.

Tests: `TestCachedDataKeyDecryptsNothingOutsideCallersGrants`, `testSharedDataKeyCache`. Cost: one more read per session and scope for a key that has changed since its put, such as by an update of its metadata, and again after each such change. Operators of the owner never pay it.
