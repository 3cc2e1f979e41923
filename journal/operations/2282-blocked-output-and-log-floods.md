# A blocked output stopped `sync`, and a full disk flooded an issuer's log

**Blocked output** (`report-32`). Only the servers' logger had a queue, so `sync` blocked in a progress line and kept revoked secrets. Even a server wrote its final error, and its session's log, past that queue.
The queue is now an `io.Writer` that replaces the command's outputs, so no call site can miss it. It is bounded by bytes: the earlier 4,096 records would drop lines when `sync` reports a large first snapshot at once.
The output of `kv watch` and `audit` is their result, so dropping is wrong there. They wait, but give up a second after a signal. SIGPIPE is caught and not ignored, because the child of `exec` would inherit that.

**Full disk** (`report-28`). Pebble repeats a failed flush at once, inside `Open`, which takes no context: 35,000 errors in 10 s. A sleep in its error callback would hold the database's mutex.
So the file system delays the next table by a second, which also covers compactions, and the start fails at the first failed flush.
A handler limits each warning and error of every server. It leaves `Info` alone, since those lines record logins and rotations.
