# New data keys went to the wrapping key of a revoked issuer

**Found** in the threat model, and shown by a model tester (`known-25`). A copy of the issuer's files opened a value written after its CA was revoked.

**Cause.** The wrapping key lies beside the CA's key, but replacing it was an optional step.

**Fix.** `company reissue` replaces both, and keeps the earlier wrapping keys. The runbook for a taken-over host now publishes the key before it revokes the CA; it used to leave a window.

**Rejected.** Execution sees only a fingerprint, so it cannot tell an issuer's CA. Dropping the company as a recipient would make its own new secrets unreadable, and refusing the revocation would delay it in an incident.

**Cost.** Each reissue adds a key to the key file, and needs `publish-keys`. Without that step, writers keep using the earlier key.

**Test.** `TestReissueReplacesWrappingKeyAndKeepsThePrevious`.
