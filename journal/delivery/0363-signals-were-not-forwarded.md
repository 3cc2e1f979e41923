# `exec --restart` forwarded only seven signals

A model tester found it (clients1-6). SIGPWR and SIGRTMIN+3 were dropped, and SIGABRT ended `heptad` and left its command.

**Cause.** The supervisor listed the signals to forward.

**Fix.** It lists those to keep: the uncatchable ones, job control, and those that its own activity causes.

**Cost.** None.

**Test.** `TestUncommonSignalsAreForwarded`.
