# A wrong `database` left the administrator's URL invalid

A model tester found it. A single administrator changed its password, and then failed `login` in every attempt.

**Cause.** `database` was first used after the irreversible change.

**Fix.** The start and each new attempt log in to `database` with the present password. The login after the change ignores it, so an interrupted attempt can always publish.

**Test.** `TestEngines/*/WrongDatabaseKeepsURL`.

**Cost.** The login of entry 1380.
