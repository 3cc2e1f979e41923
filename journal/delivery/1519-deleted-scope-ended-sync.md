# A deleted inner scope ended `sync` with a usage error (`access-2`)

Found by a model tester.

**Symptom.** A key and its scope were deleted while `sync` waited for the data key. It exited with 2.

**Cause.** The issuer reported `CODE_NAMESPACE_NOT_FOUND` as an invalid call, and `sync` tested for that before an unavailable data key.

**Fix.** The issuer reports a missing record. For issuers of earlier releases, `ApplySnapshot` reduces such an error of an unreadable key to `ErrDataKey`. The next read no longer has the key.

**Test.** `TestMissingScopeIsNoInvalidCall`. No Go test has an earlier issuer.

**Cost.** The client waits for a missing wrap before it gives that key up, as for any other.
