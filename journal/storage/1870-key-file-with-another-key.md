# The scrub overwrote the only intact copy of a key

A model tester suspected it from the code. It was confirmed in a unit test, and not on real processes.

**Symptom.** After a misdirected write, a key file holds the content of another one. The start loaded that other key twice, and the scrub then rewrote the intact mirror from it. A key that was in force was lost, which costs a recovery (C5).

**Cause.** The checksum covers only the content, and `readSigningKey` did not compare the key with the file's name.

**Fix.** A copy whose public key is not its name is corrupt, so the mirror is read instead. `OWNER` already refuses the content of another replica.

**Test.** `TestKeyFileWithContentOfAnotherKeyIsRepairedFromItsMirror`. Without the fix, the scrub reports and rewrites the mirror.

**Cost.** None. A key file that an operator has renamed now counts as damaged.
