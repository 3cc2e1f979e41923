# A waiting `rotate` repeated every earlier rotation after a purge

**Found by** a model tester.

**Symptom.** After 20 rotations and a purge of the record, one `rotate` published 21 passwords, and ended the one in use.

**Cause.** A request kept the absolute generation of its first read, and a discarded record restarts at 0.

**Fix.** `credrotation.Request` takes the lower of its generation and that of a new request, at each read. Either one fulfills it, so no purge has to be detected.
`saveFailure` had the same mistake after a destroy, which keeps the version that it compared. It now also compares the generation.

**Not covered.** By reading: if a record is destroyed, a command reads it, and an old version is rolled back before the command's next read, the higher generation fulfills the request.

**Tests.** `TestInvariantsHoldWhileOperatorChangesStore` has waiting commands and purges, and bounds the due rotations. `TestCommandEngine/DiscardedRecordRepeatsNoRotation`, `TestServerSetups/redis/DestroyedRecord`. Each fails without its fix.

**Cost.** None.

**Known issue,** listed after a review. `TestRolledBackRecordFulfillsNoRequest` shows the case that is not covered, on `Request` alone. No fix was tried: a generation cannot tell that rollback from the rotations of another process.
