# A program's timeout counted as a refusal

A model tester found it. A key was deleted while its provider hung. `test` timed out, `set` succeeded later, and the previous password ended after 15 s of a period of 24 h.

**Cause.** The rotator assumed that an outage also fails the change that follows. It also took a database's refusal of the user or address for one of the password.

**Fix.** For every engine, `NewAttempt` changes a password after a change by others only if each test has refused the password itself, or on a request.

**Test.** `TestCommandEngine/OutageEndsNoPassword`.

**Cost.** With a program that never prints `is_refused`, a key whose known passwords are all invalid stays `failing` until `rotate`.
