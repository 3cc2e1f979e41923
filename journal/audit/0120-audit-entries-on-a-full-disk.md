# 120. Audit entries on a full disk

## Problem

All disks filled under load, and 17,000 audit entries of saved writes were gone from every replica. The change log dropped a frame that it could
not write, and the checkpoint went ahead. A restart executes only the blocks after the checkpoint, so nothing could produce those entries again.
The checks missed it because the only test of a failed audit disk broke one replica's, and the client took the entries from the others.

## Options

| Option | Verdict |
|---|---|
| Keep the WAL and an older checkpoint until the entries are durable | The store holds one checkpoint. A second would be another on-disk structure |
| The checkpoint waits for the audit log | Simple, but a stuck `audit_directory` on its own disk would stop execution after two checkpoints, which the documentation and a fault test rule out |
| **The checkpoint waits until the entries are durable in the log or in a spool beside the checkpoint** | If the spool cannot be written, the checkpoint cannot either, so nothing waits that did not wait before |

A frame stays in memory until a sync covers it. That memory needs no limit of its own, because execution waits for checkpoints. After a failed
sync all retained frames are written again, to new segments, since a second sync may succeed without the data. The spool has the log's budget
and its rule of displacement, so it drops only what the log would have.

The read log still drops records and marks the gap. Reads cannot wait for a disk.

## What the tests found

`TestSyncedChangesSurviveFailureOfEveryOperation` fails each disk operation in turn and cuts the power after each sync.

- If the sync of a new directory's parent failed, the next attempt found the directory and took it for durable. It is now removed again.
- By reading, not by a test: spool segments whose removal a power loss undid would be copied again, and a fetch looks at only the four newest
  candidates. Each removal is now synced.

`TestAuditEntriesSurviveFullDisksAndRestart` loses entries without this change.
