# `exec --restart` stopped its command for an environment that cannot start

A model tester found it (connectors-9). 22 values of 100 KB made it stop the command and exit with 126.

**Cause.** Only each variable's size was checked, and the kernel's total limit showed after the stop.

**Fix.** `Supervisor.CheckEnvironment` computes that limit, from the stack limit on Linux and `kern.argmax` on macOS, before a restart. It leaves 2
KiB for a script's interpreter.

**Cost.** An environment within 2 KiB of the limit causes no restart.

**Test.** `RestartNeedsAUsableEnvironment` in `internal/endtoend/delivery`; `TestEnvironmentCheckAgreesWithTheKernel`.
