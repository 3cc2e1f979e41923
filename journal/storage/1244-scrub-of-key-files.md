# Damage to the WAL, key files and `OWNER`

**Problem** ([820](0820-scrub-and-repair.md)). Only a start found it, and it cost the disk. Checkpoints replace the WAL, and rotation the key files. `OWNER` is never
rewritten, so its damage could accumulate on several replicas until they restarted together.

| Option | Result |
|---|---|
| **Verify key files and `OWNER` each minute and at a stop, and rewrite them from memory** | Built. With a bit flipped in all of them on every replica, the cluster restarts; without the scrub it halts |
| Correct one bit of a WAL frame from its CRC-32C | Not built. Random damage to a frame of n bits passes for one flipped bit with probability n/2^32, or 3% at 16 MiB. A wrong vote is worse than a recovery |
| Scrub the WAL | Not built. The writer keeps no record to repair it from, and a checkpoint truncates it anyway |
| Write votes twice | Not built. It changes the format and the path of every write |

So `TestClusterOutlastsFlippedBitInMoreThanFaultCountLogs`, which damages the WALs of stopped replicas, is still expected to fail.

The scrub rewrites only a file with an invalid envelope. It leaves a missing file or another member's, since an operator may have replaced the directory.
