# `--field value` of a JSON file has two readings

A model tester found it in the fix of 334 (fixes2-1). A JSON file that a Vault client stored in the field `value` was not found, or its own member
`value` was printed.

**Cause.** `vault kv put value=@file` and `heptad kv put - < file` store the same bytes, and 334 only swapped which of them is misread.

**Fix.** For an object with surrounding white space, `--field value` prints the whole file if it has no such member, and is an error if it has one.
The tester's script demands the file in that case too, so it still reports a difference.

Keeping the wrapper in the stored bytes would remove the ambiguity, but a native value would then change when a Vault client reads and writes it.

**Cost.** Such a member must be extracted with another tool.

**Test.** `TestFieldComesFromTheStoredObject`.
