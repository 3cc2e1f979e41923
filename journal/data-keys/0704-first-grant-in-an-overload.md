# A first grant in an overload: already fixed

**The lead.** A model tester once saw a first grant abandon its wraps at `ErrOverloaded`. A wrong guess was that the write of the wraps needs a repetition.

**Cause.** That write is a command, which the client never refuses. The refused requests were a batch's reads. Journal 603 made them wait for `ErrRateLimited`, which `ErrOverloaded` matches.

| One run each on three cores, while the granting session floods | Saved first grants | Of those, with `ErrOutcomeUnknown` |
|---|---|---|
| Unchanged | 29 | 0 |
| Without the repetition of those reads | 40 | 39 |

A grant can still be refused before it has changed anything. `TestRewrapRepeatsReadsThatExceedRequestRate` covers the repetition.
