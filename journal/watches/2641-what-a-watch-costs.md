# What a watch costs a host, a replica and each command

All figures are from one machine that lost over half of its cores to steal, with independent requests, and from one run each. CPU times and bytes are usable; latencies are only upper bounds.

## A goroutine was most of a host's memory

`SecretWatcher.Next` blocks, so a program needed a goroutine per watch. `NextFunc` starts one only for a result, and the fleet's generator now uses it for nine of its ten watches.

| 60,000 watches on 600 hosts | With `Next` | With `NextFunc` |
|---|---|---|
| Growth of the largest generator, which has 24,000, once they are idle | 292 and 311 MiB, in two runs | 106 MiB |
| CPU of all generators in the 20 s of the start, cores | 0.61 and 0.65 | 0.43 |
| Live heap per watch, without a caller's goroutine (`TestH3WatchStartsWithOneReadAndCostsAKibibyte`) | 807 bytes | 889 bytes, while it waits |

The growth also covers garbage and the generator's own records. A watch of changes still needs a goroutine, because a program has few: one follows a whole prefix.
`NextFunc` does not watch its context while it waits, since that would add an entry in the context for each watch.

## At a replica

In the same fleet, the tables of subscriptions took about 8 MB of the heap, or 140 bytes each. So they explain 0.14 of the 3 GiB by which a replica grew at full size, and I have not found the rest.
The start cost the workers 15 µs per watch: half for the read, and most of the rest for the subscription and its authorization. A million in 20 s would take 0.75 cores.
The checks of 600 idle hosts were one sample of a 15 s profile, which is too few to judge the limit of 0.05 cores for 10,000.

## The commands

On four replicas, with values of 64 bytes. A change is timed from the output of `kv put`, as the median of nine. Only `kv watch`, `sync`, `exec` and the agent's events use a watch, and each uses one for a whole prefix.

| | 1 key | 10,000 keys |
|---|---|---|
| `kv watch`: a change; its CPU time | 2 ms; 0.9 ms | 0 ms; 1.5 ms |
| `sync`: the start; a change; its CPU time | 146 ms; 27 ms; 7 ms | 7.2 s; 40 ms; 6 ms |
| `exec --restart`: the same, until the command runs | 125 ms; 35 ms; 12 ms | 620 ms; 139 ms; 62 ms |
| The agent: from the start of the writes of all keys to their last event, mean of five | 85 ms | 5.3 s, in 20 transactions; 429 ms for one of 500 |
| The CSI provider: a rotation poll, median of five | 10 ms for 5 keys | A volume has at most 256 keys, which take 42 ms |

Only `exec` pays for unchanged keys, and it must pass them all to the new process. The start of `sync` creates and syncs 10,000 files, and was within a tenth of that alone when it was last measured on an idle machine.

**The worst gap is in round trips, which loopback hides.** After a hint, `sync` and `exec` made four quorum reads in turn: the watch's changes, a point, the changes through it, and the values. The least is one, and between sites each takes 40 to 80 ms.
They now pass the watch's keys as `SnapshotOptions.ExpectedKeys`, which are read with the point, so three remain. I counted that, and did not time it between sites.
Two would need the changes to be read before their last block is known, and one would need a watch that returns a consistent set of values.
