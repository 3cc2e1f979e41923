# `exec` cannot know every interpreted name

An earlier entry (131) admitted this limit, K34. A writer under the prefix can set any variable that is not on a list.

**Cause.** Whether a name selects code is a property of the command and of everything that it starts. A script may run `$DEPLOY_HOOK`, and may equally
need `$DEPLOY_HOOK` from the store. `heptad` sees the same key, name and arguments in both cases, so no default can refuse the first and deliver the
second.

**Fix.** None is possible without a statement from the reader. `--env-prefix` is that statement. Requiring it, or a list of names, would break every
documented use, and the writer would still choose values such as a database's address. The threat model now names the limit.

**Cost.** None.

**Test.** `WriterChoosesVariableNames` in `internal/endtoend/delivery` is expected to fail.
