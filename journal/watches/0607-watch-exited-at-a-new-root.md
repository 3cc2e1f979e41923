# With `jwt_file`, `kv watch` exited while its company's root was replaced

**Found by** a model tester (clients3-7). Between the decision and its restart, the issuer still runs under the replaced root, so the watch's next login failed.

**Cause.** `kv watch` ended at every error but `ErrNoQuorum`, although a failed login leaves the watch resumable.

**Fix.** It ends only at a rejection other than the rate's, or a closed session, as `sync` does. The same holds when it starts again after a restore. It waits a second after a login that fails at once,
as one at a restored cluster does since journal 602.

**Cost.** A running watch with a wrong issuer reports that every second instead of exiting.

**Test.** `TestWatchOutlastsFailedLogins`.
