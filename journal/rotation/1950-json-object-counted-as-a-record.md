# Two overwrites of the record with a JSON object cancelled a revocation

**Found by** a model tester, against [1893](1893-deleted-version-below-a-rollback.md).

**Symptom.** The leaked password stayed valid, and the state was `current`.

**Cause.** Any JSON object, and `null`, parsed as a record of v0.4.0 at generation 0. Two of them in a row ended the search for the last record that a rotator wrote.

**Fix.** A value without `generation`, which every release writes, is no record.
That alone would have made the rotator refuse such an object in the current version, as it does a value that does not parse, and so delay the revocation even after one overwrite. The object is skipped there too.

**Test.** Three more sequences in `ChangedRecordKeepsRevocation`, each of which fails without the fix.

**Cost.** A record is parsed twice.

**Open.** An object with `generation` still counts as a record of v0.4.0. See [1955](1955-repeated-rollback-to-a-record-of-v0.4.0.md).
