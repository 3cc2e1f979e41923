# The access file has flat grants, and is checked in full before any write

Isolating 500 services took 1,000 commands.

**Form.** One `[[grant]]` per scope and grantee, as in the cluster. Tables per namespace or lists of grantees are shorter, but a changed line in a review would
not show whom it concerns. A grant does not create its namespace, so a misspelled scope is an error.

**`diff` is `apply` without writes.** Counting omitted grants as differences would make `diff` fail right after a successful `apply`. `--prune` counts them in both.

**Line numbers.** The TOML decoder has positions only for its own errors, and ignores the case of field names, so `Permission` beside `permission` is not a duplicate to it.
A second pass with its parser indexes the lines and refuses other cases.

**The cluster hides grants without an error.** A plan from such a partial list would be wrong, so the command first asks for its own permissions.
An empty file at first gave "No changes", which would pass a check after a failed generator; it is now refused.

**Time,** with all servers on 3 shared cores at a load average above 100:

| Command | Time |
|---|---|
| `apply` of 25 namespaces and 525 grants beside 20,000 namespaces (longest of 3) | 0.38 s |
| `diff`, `export`, `list` there | 0.17 s, 0.15 s, 0.15 s |
| `apply` of 500 prefixes that hold 2,500 values (one run) | 1.3 s |
| `apply` of those prefixes to another company (one run) | 2.7 s |
