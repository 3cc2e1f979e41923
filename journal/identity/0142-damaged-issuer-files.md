# Damage to the issuer's files

## Problem

One flipped bit in the issuer's log let a spent token enroll again: Pebble takes a damaged record for the torn tail of a crash, and drops it
with all later ones. One changed character in the wrapping key gave another valid key, so the issuer was ready while every read failed.

## The store

| Option | Verdict |
|---|---|
| Pebble's newer log format, which records sync offsets | Not enough. Nothing follows the last record to vouch for it, and that is the latest spent token |
| A new token secret after every unclean stop | Rejected. Each crash would invalidate the unspent tokens, and a lost WAL position would go unnoticed |
| A seal: the number of commits, with a checksum, in a file of its own | Chosen |

The seal is raised after the database's sync and before the answer, so it is a lower bound that no crash violates. It costs tokens a second
sync. Position reports write it without one. A count of token records in every commit covers a lost table, and a scan at start reads every
checksum. The test flips a bit at up to 200 offsets of each file, and deletes each file: the store refuses to open, twice, or has lost nothing.

A directory of the first release has no seal, and its crashes look like damage. It opens whole if its last log ends cleanly. Otherwise it opens
with a new token secret and logs an error, since refusing would stop an upgrade after a mere crash.

Pebble's default listener ends the process at a damaged table, which killed the first run of the test. The store now sets its own.

## The wrapping key

New files carry the public key in a PEM header. `pem.Decode` skips a malformed block silently, so the blocks are counted too. An old file is
confirmed by the genesis record or, if the key has been replaced since, by the cluster; until then the issuer is not ready. It keeps running,
because its replica needs it. The same check finds a second issuer that was not given a new key.
