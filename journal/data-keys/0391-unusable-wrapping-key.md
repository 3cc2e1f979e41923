# A grantee's wrapping key stopped the owner's writes

**Found** by a model tester (known-17). A chain that v0.1.0 had accepted failed the current rules at the first install after the upgrade.

**Cause.** The client verified a key from the log under rules that the log had not applied, and any recipient's failure failed the install.

**Fix.** A key that fails the current rules is verified under the original ones. A grantee whose key is missing or fails both, as can happen after a
restore, gets a one-byte placeholder in an install; `rewrap` serves the other recipients and then names it. The owner's own keys must verify.

**Cost.** Such a grantee reads nothing new until it publishes a key and another recipient rewraps.

**Test.** `TestGranteesWrappingKeyCannotStopAnInstall`.
