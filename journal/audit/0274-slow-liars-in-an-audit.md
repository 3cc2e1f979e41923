# Two slow liars made `audit` fail

**Found by** a model tester (`liars-8`). Each answered after 2.8 s with nothing, and the command timed out beside five correct replicas.

**Cause.** It waited for one source at a time, and restarted its timeout only after up to 16,384 entries.

**Fix.** After 1 s without an answer the next source is asked too, up to f+1 at a time, and a late page still counts. Each verified page restarts the timeout.

**Rejected without a run.** Staying with a source that makes progress lets a liar supply one entry at a time. Canceling the slower request lets such a liar win every race on a slow link.

**Wrong at first.** A late answer restarted the wait for the next request, so two liars delayed a page by 2.8 s instead of 2 s.

**Cost.** A page that takes over a second crosses the link up to f+1 times.

**Test.** `TestSlowLiarsDelayChangeLogByBoundedTime`.
