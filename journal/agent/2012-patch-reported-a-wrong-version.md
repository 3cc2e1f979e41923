# The first patch after a restore reported a wrong version (`client4-4`)

Found by a model tester's history checker. v0.4.0 has it too.

**Cause.** The agent subtracts a key's base version from the native number. A patch took the base of the version that it had read, but the first put after a restore ends the key's low numbers.

**Fix.** A patch takes the base from its own write's result, as a put does.

**Test.** The drill `TestRestoreAfterFiveDisksAreDestroyed` patches an imported key, which the tester had only suspected. It fails without the fix.

**Cost.** None.
