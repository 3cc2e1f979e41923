# A long step of the clocks had permanent effects

**Found** in entries 101, 116 and 160 (K8). Clocks that stayed ahead for ten minutes expired values for good and could purge temporary keys, and writes were refused after the correction. Even in a shorter step, a write made
a key's expiry permanent, and a watcher missed a value's return.

**Cause.** Timers ignored a leap for ten minutes and then believed it. No duration is safe, because clocks that are wrong from the start look right.

**Fix.** The probation is replaced by three rules.

| Effect | Rule |
|---|---|
| Expiry | It happens at once and is reversible. A fired timer stays in a table, and a block that moves log time backward restores those versions, with an undelete in the change log. A delete makes the expiry permanent |
| Purge, and removal of outcomes, tombstones and changes | It waits for log time and for *running time*, which omits each gap of over two minutes |
| Refused writes | A request names the last correction that its host had read before the first attempt. It cannot have executed before that block, so the removed outcomes do not concern it |

**Rejected.** Remembering the removed deadlines as intervals only postpones the refusals. Signing again after a refusal could execute a write twice, since the host cannot tell whether its first attempt had executed.
A first version read the head after every unknown outcome, which delayed the next write of an outage by a second and failed `TestAgent`. Only a refusal for the deadline causes that read now.

**Cost.** An expired version keeps one more record. An outage delays a purge by its length. A host's first write, unless it is a put, follows a read of the head, for at most a second.
If a host learns of a correction only from a refused write, which a put never does, that write has an unknown outcome. Versions that revision 1 expired stay expired.

**Tests.** `internal/state/clock_step_test.go` and `TestO8WritesResumeAfterLongClockStepIsCorrected`. No test steps the clock of a real process.
