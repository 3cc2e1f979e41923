# A full quota refused the administrator's new URL

A model tester found it. With space for `lock` but not for `publish`, the URL stayed invalid, and `status` showed no error.

**Cause.** Nothing reserved the bytes of the writes after `apply`.

**Fix.** A single administrator's pending record is padded, and each next write destroys that version in its transaction. A write that frees bytes passes any quota. A refused `lock` saves its error without padding, if that fits.

Padding of a constant size failed the test: each destroyed version leaves a small record, so a takeover grew the usage. The padding now shrinks for ten writes, after which pruning removes as much.

**Test.** `TestServerSetups/redis/FullQuota`.

**Cost.** Such a rotation needs about 14 KiB of free quota. With no free byte, `status` shows `due` and only the log has the cause, but the URL works.
