# Shortening the guide and the operations pages

**Problem.** The documents had about 97,000 words, against an aim of 60,000. The index, the guide without the pages on engines and migration, and the operations pages had 44198 by `wc -w`, and their share of the aim was 34,000.

**Method.** The pages were compared with the output of every `heptad COMMAND --help` and of `go doc -all ./client`. Text went only if one of those, the known issues or another page has it, or if it describes a mechanism that no user acts on.
Every linked heading and every executed code block is unchanged.

**Result.** 40149 words, which misses the aim. The CLI's page gave the most, 1,700, and the Go client's 560.

| Option | Outcome |
|---|---|
| Remove what the help and the doc comments restate | Done. Most of the gain |
| Remove repetition among pages | Expected to be large, which was wrong. After the first pass, a search for shared runs of seven words found 24, mostly runbook steps and stock phrases |
| Group the rows of the upgrade tables by release | Done for readability. It saves only 25 words |
| Turn tables into lists | Rejected as a means. `wc -w` counts each `\|`, so the count would fall and the reading would not. 36212 of the words have a letter or digit |
| Drop the steps for v0.1.0 to v0.3.0, about 2,400 words | Rejected: the data of those releases still opens, and several steps repair leaks |
| Move the table of records out of the data model | It would only move 560 words to the internals |

What remains is promises, limits, runbooks and the behavior in rare cases. A further cut needs a product with fewer cases, or the end of support for early releases.

**Outdated figures.** The agent's page attributed these means to the machine of the current figures. They were written at feaad914, before v0.3.0 and gateways, and were not measured again:

| Operation | Go client | Agent |
|---|---|---|
| Patch, small / 1 MiB (for the client, a get and a compare-and-swap) | 6.4 / 24 ms | 7.2 / 27 ms |
| Subkeys, small / 1 MiB (for the client, a get) | 0.4 / 4.5 ms | 1.0 / 6.5 ms |
| Destroy | 3.0 ms | 4.4 ms |
