# With several hosts, `rotate` left a single administrator's URL invalid

**Found by** a model tester. A regression of [1628](1628-standby-in-a-list-of-hosts.md).

**Symptom.** `login` failed with "as the administrator: login refused", and the new password was published only by a further attempt.

**Cause.** `CheckLogin` searched for the primary with the engine's password, which `apply` had just ended. `MultipleHosts` missed it, because its helper repeats a failed attempt.

**Fix.** A login test of the engine's own user finds the primary with the tested password. Reusing the fence's host was not taken: login tests outside an attempt have no fence.

**Test.** `TestServerSetups/postgresql/MultipleHosts` now also runs one `rotate`, and fails without the fix. The model test has no driver, so it cannot find this kind.

**Cost.** None.
