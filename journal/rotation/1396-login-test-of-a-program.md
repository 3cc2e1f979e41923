# A program's published password was never tested

A model tester found it. After a restore of the provider, the published password stayed invalid and the state `current`.

**Cause.** The periodic test skipped programs, which could not tell a refusal from an outage.

**Fix.** It now runs `test`. Any failure sets the state `failing`, and `is_refused` causes a rotation. Rotating after any failure would end the previous password after each outage, so a program without `is_refused` still needs `rotate`.

**Test.** `TestCommandEngine/FailedTestIsReported` and `RefusedPasswordIsReplaced`.

**Cost.** Each rotator runs one program every 10 s per `connection_key`.
