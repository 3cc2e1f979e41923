# A rotation removed the other fields of a key

A model tester found it. The first rotation of an imported secret removed `host` and `port`, and its service no longer started.

**Cause.** The published object was built from two fields.

**Fix.** Only `username` and `password` are replaced, and only they decide whether the key is intact. After a delete or an overwrite, the other fields come from the latest readable version. A field that repeats the password in a connection string would become stale, so the rotator refuses it.

**Test.** `TestCommandEngine/OtherFieldsAreKept`, `FuzzEncodeValue`.

**Cost.** None.
