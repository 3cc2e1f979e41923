# A replica did not start under another user ID

**Found by** a model tester (`report-14`). After a restart under another user ID of its volume's group, the replica exited with `fatal disk failure: chmod`.

**Cause.** `OpenPrivateFile` sets mode 0600 on every file that it opens, which only the owner may do. The earlier fix of this kind covered only the issuer.

**Fix.** The issuer's rule: if the mode cannot be changed, the file is accepted unless it admits users outside the group.

**Cost.** Such a file keeps its group's access, which the restart needs anyway.

**Test.** `TestFileOfAnotherUserIsAcceptedUnlessOthersHaveAccess` injects the refusal, because a second user ID needs root. The tester's script uses real ones.
