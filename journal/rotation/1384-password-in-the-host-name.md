# Part of a password appeared as a host name

A model tester found it. With an unescaped `@` in a PostgreSQL password, its rest appeared in the log and in `rotator status`.

**Cause.** `net/url` splits at the last `@`. pgx received the original text, and splits at the first, like libpq.

**Fix.** Each driver receives the parsed URL, encoded again. `parseURL` also refuses an `@` that an unescaped `?` has moved to the query, and `redis://TEXT@HOST`. Refusing every second `@` would have broken working MySQL and Redis URLs. Removing the URL's password from messages was rejected: a password such as `postgres` would show by its gaps.

**Test.** `TestDriverSplitsURLLikeRotator`, `TestURLErrorsQuoteNoPassword`.

**Cost.** A URL without a path must encode an `@` in its query.
