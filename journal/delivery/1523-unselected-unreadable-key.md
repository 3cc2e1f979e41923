# An unreadable key blocked an `exec` that did not select it (`history-4`)

Found by a model tester.

**Symptom.** `exec --variable PASSWORD` did not start, and `--restart` kept an outdated value, while another key under the prefix was unreadable.

**Cause.** The selection was applied after the read had failed.

**Fix.** `Source.IsNeeded` says which keys must be readable. `MaySelect` decides that by name alone; with `--fields`, a key is needed if a selected variable could be one of its fields.

**Tests.** `testValueFromBeforeGrantAffectsOnlyItsKey`, `TestMaySelectCoversTheFieldsOfAnEntry`.

**Cost.** None. A read still waits for the issuer on behalf of keys that are not selected.
