package credrotation

import "time"

// maxCommitDelay exceeds how long after a write's log time the store still answers with the previous value. Once the
// write's deadline and the allowed skew have passed, it refuses the read instead.
const maxCommitDelay = 2 * time.Minute

// GetSafeDueTime is GetDueTime, but at least one period after a consumer could last read the previous password.
// A publication's log time is that of its block's proposal, which full disks can separate from the commit.
func (o Observation) GetSafeDueTime(policy Policy) time.Time {
	dueTime, periodEnd := o.GetDueTime(policy), o.CopyRecord().RotationTime.Add(policy.Period)
	if o.Record.IsUnconfirmed {
		periodEnd = periodEnd.Add(maxCommitDelay)
	}
	if dueTime.IsZero() || dueTime.After(periodEnd) {
		return dueTime
	}
	return periodEnd
}

// ConfirmPublication reports whether a write of CopyRecord at now would advance GetSafeDueTime, and if so changes o
// for it. That write follows a read of the publication, so its log time follows the commit.
func (o *Observation) ConfirmPublication(policy Policy, now time.Time) (isChanged bool) {
	isRecent := now.Before(o.CopyRecord().RotationTime.Add(maxCommitDelay))
	if !o.Record.IsUnconfirmed || !isRecent || o.GetDueTime(policy).IsZero() {
		return false
	}
	o.Record.IsUnconfirmed, o.Record.RotationTime, o.RecordTime = false, time.Time{}, time.Time{}
	return true
}
