# One liar kept `audit reads` running for ever

**Found by** a model tester (`liars-6`). It answered with empty pages and a later segment. The command printed nothing, because the others' lines stayed in its buffer.

**Cause.** A log's end is its replica's own statement, and each page restarted the timeout.

**Fix.** Once all but f replicas have finished, the rest get as much waiting time again, at least 5 s, and are then named as failed. Output is flushed after each page, and an empty page restarts no timeout.
A limit on empty pages would not stop a liar that sends junk. The change log has a verified end.

**Cost.** A correct replica whose log is far longer than the others' can be cut off. The error says so, and `--replica` has no such limit.

**Test.** `TestLiarsCannotProlongListingOfReads`.
