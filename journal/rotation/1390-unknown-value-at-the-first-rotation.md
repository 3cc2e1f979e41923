# An unknown value did not protect the password in use

A model tester found it. For a key with a byte order mark, a field `user` or a URL, the first rotation changed the user that applications used.

**Cause.** A value that did not parse named no user, so the first one was selected.

**Fix.** The mark is ignored. For any other value without `username`, the attempt is refused unless the record names the published user.

**Test.** `TestCommandEngine/UnknownValueIsRefused` and `OtherFieldsAreKept`.

**Cost.** A placeholder must be deleted before the first rotation.
