# A nested `exec --restart` left its command running

A model tester found it (connectors-8). After the outer stop timeout, two servers ran, one with the previous password.

**Cause.** The inner supervisor's command has a process group of its own, and the outer SIGKILL reached only the inner `heptad`.

**Fix.** Once its group is empty, the supervisor signals and awaits the groups of the children that it has adopted. It spares groups that predate the
command, such as a sidecar of a script that ran `exec`, and other sessions.

**Cost.** A scan of `/proc` at each start and stop. macOS has no subreaper, so the fix does not apply there.

**Test.** `TestRestartKillsTheCommandOfANestedSupervisor`; `TestRestartSparesAChildThatPredatesTheCommand` guards the exception.
