# One denied CSI volume dropped the pod's login (`followup-8`)

Found by a model tester.

**Symptom.** While the issuers were down, the poll of a denied volume made the polls of the pod's other volumes fail.

**Cause.** Every denial removed the cached session before a new login had succeeded. Mounts that waited for an issuer also held the 32 permits.

**Fix.** A new session replaces the cached one only if it is not denied too. If the login fails, the mount reports the denial. A permit covers only the read.

**Rejected.** Logging in only after a refused certificate: a pod would wait up to 15 minutes for a corrected login rule.

**Test.** `testDeniedVolumeKeepsSession`.

**Cost.** Each poll of a denied volume still costs a login. The permits no longer bound concurrent logins; the node's pods do.
