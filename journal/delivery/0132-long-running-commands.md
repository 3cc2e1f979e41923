# Keeping long-running commands current

## A replaced trust file

After a restore, `sync`, `kv watch` and the agent kept the old cluster ID until they were restarted.

| Option | Why not, or why |
|---|---|
| Replace the cluster ID inside a `Client` | Every cursor, cache and write in flight belongs to the old history, and a library user must learn of the gap |
| Execute the process again | `exec --restart` would lose its child, and the agent its tokens |
| Cancel the command's context and run it again (chosen) | One loop for all four commands. The agent closes its listener for a moment, and copies the tokens of its token files |

Only a new cluster ID triggers it, because clients rewrite that file themselves when the member list changes.

## The directory of `sync`

A cleaner of empty directories removed the temporary directory, and every later write failed. Each update now recreates what is missing, and
an inspection every 15 s compares sizes and times. inotify was not used: it is Linux only and needs the same scan after an overflow.

A removal was not synced before the manifest dropped its name, so a crash could leave a deleted secret that nothing owned. That followed from the code;
no crash was run. The test checks the order of the syncs.

Three alternating first runs on 10,000 keys took 2.8 to 5.8 s before and 3.1 to 4.2 s after, at load average 44.

## Restarts by systemd

Go exits with 2 after a panic, and the units took 2 for an invalid configuration. The configuration's status is a fixed interface.
`GOTRACEBACK=crash` would turn a panic into SIGABRT, but asks for a core dump of a process that holds keys. Recovering in `main` misses other goroutines
and an exhausted heap. So the units exempt no status, and an invalid configuration is retried every 2 s.
