# A manual by reader and task

## Problem

A model reviewer could not follow the manual as an operator would during an incident. It had 23 pages in one directory, and a README of 1,652 words, about half of them known issues.
The restore had two different numbered lists on two pages. An upgrade from v0.1.0 meant merging three changelog entries. `protocol.md` mixed safety rules with
timing heuristics, and gave a reason for few. An earlier pass ([168](0168-a-shorter-manual.md)) had shortened the manual, but its sentences were dense.

## Options

| Question | Options | Choice |
|---|---|---|
| Where is the index of pages? | In the README, as before; in `docs/README.md` | `docs/README.md`. Over 35 rows do not fit 500 words |
| How to shorten `protocol.md`? | Delete the heuristics; renumber the safety rules; move the heuristics and keep all numbers | Move them to `progress.md`. Code, logs and test names cite the numbers, and the heuristics are still in the code |
| How to mark a tuning value? | A name in the rule and in the table; the rule's number in the table | The rule's number. About 55 names would have made the rules harder to read |
| Upgrade guide | One section per release; one procedure with a column "From" | One procedure, because the order across releases matters: every `publish-keys` precedes any `rewrap` |
| Journal | A prefix in each file name; directories | 19 directories, each with an index. Numbers stay, padded to four digits |
| Diagrams | Mermaid; text | Text, which is also legible in a release archive |

## Result

The README has about 500 words. The manual as a whole has grown and not shrunk: the reasons, the tutorial, the glossary and the upgrade guide add more than the removed repetition saves.

`TestTutorial` and `TestFourCompaniesOnboardAServiceAndReplaceAMember` run the new pages' commands, in 4 s and 11 s on a shared machine. One further run with four companies
replaced an issuer and a root, and restored from a backup alone. The merged upgrade guide has not been run against the earlier releases' binaries.

## Errors found in the old text

- The runbook said that a revoked last key keeps voting, which interim keys had fixed ([802](../membership/0802-interim-keys.md)).
- Its procedures said "two", "three" and "five" for f, f+1 and q, which is wrong for four companies.
- The restore's dry run was a step without a command, so no test ran it.
