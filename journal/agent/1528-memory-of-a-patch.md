# One patch took 2.7 GiB (`soak-6`)

Found by a model tester.

**Symptom.** A reader's patch of 6 MiB with 31 levels ran for 41 s, under the key's lock.

**Cause.** Each level decoded and encoded all of the remaining patch, before any check of the permission or of the result's size.

**Fix.** The permission to put is read before the lock. One decoder reads the patch once, and the merge stops when the members that it has set, or a nested object, exceed a value's size.
Removals cost no memory, so a long patch with a short result still succeeds.

**Tests.** `testReaderCannotPatch`, `TestOversizedPatchStopsBeforeItIsDecoded`, `TestPatchMayExceedTheSizeOfItsResult`.

**Cost.** One more read per patch. A writer can still have up to 1 MiB parsed and encoded once per level.
