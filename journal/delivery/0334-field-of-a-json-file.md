# `kv get --field` read the Vault wrapper

A model tester found it (client-4). An object with a final newline had no fields, and `--field value` of `{"value":"x"}` printed the whole object.

**Cause.** The command parsed the object that a Vault client sees, which wraps both as text.

**Fix.** It parses the stored bytes, and uses the wrapper only for a value that is no object. A byte order mark is skipped, also for `exec --fields`,
and an object with a duplicate name is an error.

A `null` field, which another model tester asked about, stays the text `null`, as every field that is no string gives its JSON text.

**Cost.** `--field value` no longer prints a whole object that has surrounding white space.

**Test.** `TestFieldComesFromTheStoredObject`.
