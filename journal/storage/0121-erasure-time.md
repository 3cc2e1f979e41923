# 121. A stated time for erasure

## Problem

Purged ciphertext stayed on an idle cluster's disks for good, in four places:

| Copy | Why it stayed | Now |
|---|---|---|
| The last checkpoint, and the three that peers can fetch | A checkpoint came every 8,192 blocks | Also whenever log time passes a multiple of 2 minutes |
| A WAL segment | It ended only at 32 MiB | Also after 2 minutes |
| The tail of a reused WAL file | A shorter segment never overwrote it | A file is reused only in its first 10 minutes |
| A value file, or an index file for values of up to 64 bytes | A file was rewritten only below half live, and only by commits | A pass rewrites every file with dead bytes |

## Options for the store

None was timed; they were compared by counting.

| Option | Verdict |
|---|---|
| Overwrite the purged value in place | Relocations and earlier records of the key leave copies whose positions nobody knows |
| Rewrite the files after a purge, by a flag in the state | No cost without purges, but it misses pruned and expired versions, and the request must survive restarts and snapshots |
| Rewrite all files with dead bytes every 20 minutes | One hour for any size, but 11 MB/s per replica for 13 GB |
| **The same at no more than 1 MiB/s** | The cost is bounded and the time grows with the state. It needs no durable record, and the existing sweep does the work |

The bound: up to 2 minutes until the checkpoint that drops the record; up to 20 minutes, or the running pass, until the next pass; a pass of 256
steps and one more per 4 MiB, 4 s apart, which is 17 minutes plus 17 per GiB; and 8 minutes until no pinned checkpoint has the old files. That is
47 minutes plus 35 per GiB, stated as one hour plus 40. Each part has a test in simulated time. No real cluster was left idle for an hour.
