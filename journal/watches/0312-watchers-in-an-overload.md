# Watchers lagged beside an overload of lists

**Found by** one benchmark run with ten replicas, and listed as K35: watchers lagged 18 s at the median, and the harness's own read of the epoch could fail the run.

**Causes found by reading.** A host's read for all watches waited behind the backlog of the session that carried it, and could be skipped for ever ([301](../request-path/0301-skipped-reads.md)). The harness took `ErrOverloaded` for a failure.

**Fix.** The reads of running watches lead the next frame, and the harness repeats a refused read of the epoch. The run with ten replicas was not repeated, so other causes may remain, also for its slow rotation.

**Test.** `TestWatchReadOvertakesBacklogOfItsSession` fails without the fix.
