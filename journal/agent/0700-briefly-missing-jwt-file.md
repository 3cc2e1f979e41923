# `sync` and `kv watch` exited if their `jwt_file` was briefly missing

**Found by** a model tester, as a lead (journal 616).

**Cause.** Every login reported an unreadable JWT as `ErrInvalid`, which both commands take as final. A session needs a login inside a request once its certificate has expired or is refused.

**The same mistake elsewhere.** A file that is rewritten in place is briefly empty. The issuer refused that JWT, and `ErrDenied` is final too. The agent answered its token file's requests with 400 or 403, where 503 is right.

**Fix.** An unreadable or empty JWT is a rejection only at the first login, where the configuration is the likely cause. Later it is an ordinary error, after which both commands try again each second.

**Rejected.** Counting it as an unavailable issuer would repeat the login within the request, but names the wrong cause, and makes each request wait for its timeout.

**A first version** also changed the exit status for an empty file at the first login, from 5 to 2, which `TestCommandLogsInAndExitsWithDeniedForEachRefusal` caught.

**Cost.** If the file stays away, the commands keep reporting that instead of exiting. A JWT that the issuer refuses still ends them.

**Test.** `TestBrieflyMissingJWTFileIsNoFinalError`, which had been expected to fail, and now also covers the empty file.
