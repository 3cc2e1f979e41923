# What the manual omits

## Problem

The README, the changelog, the guide and the operations pages had about 57,000 words, and the aim for all documents was 60,000.
Each fix had added a sentence about its corner case, so a newcomer could not tell a rule from an exception.

## Decision

A page keeps what changes a reader's action: steps, formats, limits, guarantees and their reasons. These went:

| Content | Where it is now |
|---|---|
| Lists of single fixes in the changelog | The commits. Each release keeps a summary, and the changes that programs must follow |
| The upgrade steps of v0.5.0 | `docs/operations/earlier-releases.md` |
| The state's tables, and the details of accounting | `docs/internals/records.md` |
| Benchmarks of single features | [An entry of their own](../performance/3140-side-benchmarks-of-the-guide.md) |
| Timers and fairness rules of the agent, the issuer, the rotator and the read log; behavior under protocol version 1 | The code, and the pages of commit 6cdd8dfb |

The changelog fell from 9,400 to 2,800 words, and the guide and the operations pages together by about 8,000 (`wc -w`).

## Not done

- The aim is missed. The internals alone have over 30,000 words, and most of what remains in the guide is reference tables of routes, fields and differences from Vault.
- The runbooks were not merged. They share few sentences, tests follow them by heading, and an operator in an incident needs one procedure on one page.
- The repairs after v0.1.0 to v0.3.0 stay, as one table per step, because the data of those releases still opens.
