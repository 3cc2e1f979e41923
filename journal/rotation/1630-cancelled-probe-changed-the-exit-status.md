# A cancelled write probe changed the exit status

A run of `TestCommandEngine/OrdinaryWorkload` showed it once: a missing grant ended the rotator's start with status 1 in place of 2.

**Cause.** By reading: the first refused probe cancelled the others. A cancelled write has an unknown outcome, after which no command exits with 2.

**Fix.** A probe that has started runs to its end.

**Test.** That test, which depends on timing to show the bug.

**Cost.** The error waits for the other probes.
