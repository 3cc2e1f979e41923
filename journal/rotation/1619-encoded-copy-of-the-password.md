# An encoded copy of the password was published after its end

A model tester found it. A field `url` held the password percent-encoded. The rotator kept that field, and its second rotation ended the password.

**Cause.** It searched the raw JSON for three literal patterns.

**Fix.** It decodes every string at any depth, and searches it and its percent-decoded forms. A password below 12 bytes needs a delimiter or a name such as `pwd`, because `postgres` can also name the database. Other encodings, such as base64, are not detected.

**Test.** `TestHasPasswordCopy`.

**Cost.** More values are refused.
