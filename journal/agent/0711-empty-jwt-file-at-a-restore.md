# `sync` and `kv watch` exited if their `jwt_file` was empty during a restore

**Found by** a model tester (fixes23-1), as a remainder of journal 700.

**Cause.** After a new trust file they open a new session, whose login counts as a first one. The issuer denied the empty JWT, and a denial ends them.

**Fix.** That denial now also says that the JWT is empty, and a command that has already started repeats it.

**Rejected.** Refusing an empty JWT without asking the issuer would end a `sync` that waits for its first login in an outage. Reading the file again after the denial would race with its writer.

**Cost.** None. **Test.** `LoginAfterNewClusterID` in `TestAgent` now empties the file, and fails without the fix.
