# Unknown origins fail closed

Journals 238, 441 and 702 each left a guess that granted access.

| Guess | Now | Rejected |
|---|---|---|
| An untraced series descends only from an issuer's CA | Any CA that v0.1.0 can have seen covers it. The upgrade revokes these series if their company has ever revoked a certificate | Revoking them in every company would end credentials whose origin nobody has revoked |
| An unconfirmed wrapping key is good enough for new data keys | A grantee gets a placeholder. An owner's key needs its own issuer's confirmation, and other writers get an error that names `publish-keys` | A placeholder for the owner saves values that it cannot read (journal 441) |
| The first of several keys without headers is current | None is, until `replace-wrapping-key` | |

**Cost.** A company with a root of v0.1.0 that has revoked even one leaf enrolls its untraced workloads again.

**Tests.** The three that were expected to fail, and `TestUpgradeEndsUntracedSeriesOnlyAfterEarlierRevocation`.
