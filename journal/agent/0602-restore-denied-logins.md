# With `jwt_file`, a restore ended `sync` and `kv watch` as "denied"

**Found by** a model tester (clients3-1). If the login's certificate had expired when the restored cluster started, both exited with 5 before the new trust file arrived. The agent answered 403 and called itself healthy.

**Cause.** Another cluster ID was a kind of denial, both in a quorum's answer before a login and in an issuer's answer. Every long-running command takes a denial as final.

**Fix.** A login that a quorum tells of a restore fails as a read does, with `ErrNoQuorum` and `ErrHistoryChanged`. `sync` and the agent repeat such a first login.
An issuer of another cluster counts as unavailable, for every call: from the code, an unwrap or an enrollment had the same mistake while the issuer and its caller got their new files at different times.

**Cost.** A call to an issuer of another cluster fails after its timeout instead of at once, with the same message.

**Tests.** `TestSyncOutlastsFirstLoginAtRestoredCluster`, `TestAgentOutlastsFirstLoginAtRestoredCluster`; `TestCallerAndIssuerMustAgreeOnCompanyAndCluster` and `TestR10LoginNeedsQuorumWithActiveKeys`, which had expected a denial.
The tester's script passes.
