# Process groups and names in `exec`

`exec --restart -- sh start.sh` waited for the shell alone, so the new server started beside the draining one. The tests had only used
commands of one process. Seven new tests failed on the old supervisor.

| Question | Options | Choice |
|---|---|---|
| When has the command ended? | The leader's exit; an empty group | An empty group. Zombies count as members, so `heptad` is a subreaper and reaps every child |
| A terminal | Share `heptad`'s group, as before; a pseudo-terminal; make the group the foreground job | The last. A shared group got Ctrl-C twice and could not be signalled as a whole. A pseudo-terminal would merge the output streams. Ctrl-Z has to be relayed to the shell |
| A forwarded SIGINT or SIGTERM | Never restart again, as before; kill after the timeout; defer restarts | Defer for `--stop-timeout`. Killing would cut a long drain short. The cost: a change during a drain longer than that restarts the command |
| Jitter | Off by default; 5 s | 5 s, since an option that is off protects no fleet. A change that is undone during the delay causes no restart |

The watch had a fault of its own: its context ended at the first signal. Process 1 was checked once in a PID namespace, with a drain of 2 s;
the tests cover adoption through the subreaper, which needs no privilege.

## Names

| Option | Why not, or why |
|---|---|
| Require a prefix on every name | Complete, but breaks every use: programs expect `DATABASE_URL` |
| Refuse only the keys that another company wrote | A company's own workloads are not all trusted either |
| Refuse a list of interpreted names (chosen) | Incomplete by nature, so the docs point to `--env-prefix`. A test asks bash for its integer and read-only variables |

`ENV` is both common and interpreted, hence `--allow-variable`. `--override` keeps its documented meaning for inherited names.

## Timing

One run each from a cold process, four replicas, load average 44 on 32 cores. Each value has two fields.

| Command | 10 keys | 10,000 keys |
|---|---|---|
| `exec -- true` | 58 ms | 0.16 s |
| `exec --fields -- true` | 55 ms | 0.29 s |
| `kv export --fields` | 41 ms | 0.20 s |
| `kv get --field`, of 2 and of 20,000 fields | 28 ms | 81 ms |
