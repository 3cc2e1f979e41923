# An import is exact and complete, or fails

Model testers found triage-1, report-3, report-8 and report-9. All four pass now.

| Cause | Fix | Options not taken, none of them built |
|---|---|---|
| The UTF-16 decoder substitutes U+FFFD | `config.DecodeText` is the only decoder. A result with U+FFFD must encode back to the input | Refusing every U+FFFD refuses valid files. A surrogate scanner repeats the library |
| A paged list has no marker | Ask with `after=LAST` until no name is new. Vault ignores it, so each prefix costs a second list | A `limit` above the policy's gets 403 |
| 32 requests each gave up after five 429s | Refused requests repeat one at a time, honor `Retry-After`, and get 5 minutes. report-3 takes 17 s; its quota implies about 16 s | More attempts still let one request starve |
| No `X-Vault-Request` | Send it | |

A script saved one `.env` and one JSON sample in 77 variants. None was misread: 8 were refused with a line number, and
each different result came from different content.
