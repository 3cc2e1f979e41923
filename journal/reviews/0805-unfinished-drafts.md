# Unfinished drafts

These commits had not passed the full tests. They are in the history through merges that take none of their changes, so apply them with `git cherry-pick`.

| Last commit | Subject |
|---|---|
| 5484db7, which is later than bd58cb6 | Make a restore fail closed |
| 7b322d0 | Draft epoch claims in signing certificates |
