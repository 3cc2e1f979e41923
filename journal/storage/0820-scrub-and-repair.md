# Scrub and repair (C7)

## Problem

`triage-2`: one flipped bit in a different value on each of three replicas halted all seven for good. Damage in `state/` moved the WAL and the keys
aside too, and a recovery needs q other voters. Without a scrub, faults accumulated until one read found them all.

## Options

Only the chosen ones were built, so the others have no numbers.

| Option | Result |
|---|---|
| Fetch the whole chunk by its digest | Rejected. A small state is one chunk, so with a bit flipped on every replica nobody can serve it. Any later write also changes the peers' chunk |
| Fetch the damaged values, and verify the completed chunk against the local manifest | Chosen. A source may be damaged in the same chunk, or be at another checkpoint. The CRC only filters candidates, because a Byzantine peer can forge it |
| Overwrite the value in place | Rejected. Offline commands hard-link the files, and the sector may be bad. Old versions read the value from memory, and a commit appends it elsewhere |
| Start consensus without a state | Rejected. The core needs the epoch and the head. A node without keys or records repairs the store, and the driver then opens an ordinary one |

If no peer has the value, a checkpoint is installed, which may be behind the executed head. The replica then executes its log again and holds reads meanwhile.

## Cost

`BenchmarkScrub`, one core of a shared AMD EPYC, three runs, one chunk of 1 MiB from the page cache:

| Values | Read with checksums | Scrub, which adds the digest |
|---|---|---|
| 100 bytes | 2.3 to 2.4 ms | 8.8 to 8.9 ms |
| 650 bytes | 1.4 to 1.7 ms | 3.7 to 4.9 ms |

At the highest pace, two chunks a second, that computes to 0.7 to 1.8% of one core. Requests gain no hashing: each read already verified its CRC-32C.
Throughput under load was not measured.

## What failed

- The retained checkpoint was computed from the present statuses, so it could be released while the three suspended replicas restarted. It now only rises.
  That was my first guess for the next failure, and did not fix it.
- The repair used the fetch timeout, and a lost request was not repeated within 10 s. That timeout grows while checkpoints wait, which is what the damage causes. It is capped at 2 s.
- Responses above 40 KiB were refused as control messages. `triage-2` passed regardless, with its 2 KB values; the simulator and the end-to-end test found it.
- Of seeds 2000 to 2999, with `state_damage` forced on at four times its weight, three failed. In 2054 and 2228 the checker compared the node's status, which lags the
  machine that answers reads; it now uses the machine. In 2703 a replica distrusts its key (C3) after a power loss. That one is not diagnosed.

## Open

- Only a start finds a flipped bit in the WAL, a key file or `OWNER`, and it costs the disk. More than f at once need a restore
  (`TestClusterOutlastsFlippedBitInMoreThanFaultCountLogs`). No fix was attempted. The votes and keys would need a second copy, and committed blocks could come from the peers.
- The scrub reads values through the page cache, because dropping those pages would slow every get.
- No test covers `minReadSequence`: the simulator runs the installation and the repeated blocks as one job, so no read falls between them.
- The loss of only the newest index file is not detected as such. If the WAL no longer reaches the previous checkpoint, the replica recovers by C5.
