# A failed reissue left the credentials in service pending

**Found by** a model tester (`revfix-13`). After a `reissue` had failed, a routine `replace-wrapping-key` and `publish-keys` revoked the CA in service and the only operator.

**Cause.** The revocations are saved before the credentials are overwritten, so that a crash loses none. Nothing checked that the replacement had followed.

**Fix.** `replace-wrapping-key` refuses while a pending certificate is still in `keys/`. `publish-keys` refuses to revoke its own credential.

**Rejected.** Refusing whenever revocations are pending: `reissue`, `replace-wrapping-key`, `publish-keys` is a valid sequence after a theft. The command now prints their number.

**Limit.** Another operator's `publish-keys` directly after a failed `reissue` still revokes what that has scheduled.

**Cost.** None.

**Tests.** `TestPendingRevocationOfCredentialInServiceIsRefused`, `TestReissueRefusesToRevokeItsOwnCredential`.
