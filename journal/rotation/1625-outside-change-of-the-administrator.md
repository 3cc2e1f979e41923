# An administrator's refused password showed as `current`

A model tester suspected it, and a test confirmed it. After someone else changed the password, `rotator status` showed no error until the next rotation was due.

**Cause.** The periodic login test skipped administrators, because a refused one can repair nothing.

**Fix.** It tests them, and saves the refusal. Each rotator then stops testing that version of the URL, because MariaDB's `max_password_errors` counts failures without a time limit.

**Test.** `TestEngines/*/RefusedAdministratorIsReported`.

**Cost.** If the old password is set again in the database, the state stays `failing` until a rotator restarts or rotates.
