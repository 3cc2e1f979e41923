# `rotate` published the administrator's password

A model tester found it. With the administrator among an application's `usernames`, `rotator rotate` changed its password and published it to consumers.

**Cause.** Only the server's start compared the names, and it ignored `?user=` in the URL.

**Fix.** The comparison is part of each attempt's decision, and uses the name that the driver resolves. A single administrator's `lock` also probes write access to its key, in the same transaction. The start now also ends for a missing database in the URL, and for a refused administrator that is rotated but has no other stored password.

**Test.** `TestEngines/*/AdministratorIsNotPublished` and `WrongConfiguration`.

**Cost.** None.
