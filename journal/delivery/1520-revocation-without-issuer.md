# A revoked `sync` kept its files while its issuer was down (`agent-5`)

Found by a model tester.

**Symptom.** With a `jwt_file`, the files stayed and were even restored.

**Cause.** After the quorum's refusal the session tried a new login, whose error replaced the refusal. `Watcher.Next` also waited for that login without a limit.

**Fix.** That error keeps the verdict, but is no `ErrDenied`, because a revoked CA needs only a new login. `Next` waits 10 s for it. `sync` removes its files, keeps trying, and reads everything again
after a successful login. An expired certificate still keeps the files.

**Test.** `testRevocationRemovesFilesWithoutIssuer`, in which a second workload gets its files back once the issuer runs.

**Cost.** If a CA is revoked while its issuers are down for over 10 s, the files are missing until a login succeeds. A certificate from a file always behaved so.
