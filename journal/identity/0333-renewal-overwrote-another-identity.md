# A renewal overwrote another identity's credential

A model tester found it (connectors-5). A host was enrolled as another workload at the same path, and the running `sync` replaced that file with its
previous identity.

**Cause.** `Open` saved every renewal unless the file came from an external CA. The agent had no check at all.

**Fix.** `config.CheckRenewalTarget`, which both use, allows the save only over a renewable credential of the same SPIFFE ID. An absent file is not
created. An unreadable one, which may be a copy in progress, is an error, so the session renews again soon.

Requiring the very certificate that the session had loaded was rejected: of two processes that share a file, one would stop saving, and the file would
expire after the other's exit.

**Cost.** One read of the file per renewal. The check and the rename are two steps.

**Test.** `TestRenewalReplacesOnlyAFileOfItsIdentity`.
