package credrotation

import "slices"

// Step is one request to the store or the database.
//
// A rotator can be paused between any check and its next statement, so the database itself must refuse a late
// statement. StepFence, StepConfirm and StepApply achieve that. If StepConfirm succeeds, every successor takes
// the lock, and so opens its fence, after this fence was opened. The database then executes this StepApply
// before the successor's, or never.
type Step int

// The steps in their order. StepUnlock follows only a failure.
const (
	// StepLock saves the pending password and takes the lock, by compare-and-swap.
	StepLock Step = iota
	// StepFence opens a database session whose change cannot follow that of a session opened later.
	StepFence
	// StepConfirm reads that the record is still the one of StepLock, and that the key has not changed.
	StepConfirm
	// StepApply changes the password in the session of StepFence.
	StepApply
	// StepLogin logs in with the pending password.
	StepLogin
	// StepPublish writes the key and the unlocked record in one transaction, if neither has changed.
	StepPublish
	// StepUnlock saves the error, and lets a rotator that still reaches the database take over at once.
	StepUnlock
	// StepDone ends the attempt.
	StepDone
)

func (s Step) String() string {
	return [...]string{"lock", "fence", "confirm", "apply", "login", "publish", "unlock", "done"}[s]
}

// Attempt is one rotator's pass through the steps.
type Attempt struct {
	// Step is the next step to run.
	Step Step
	// LockedRecord is the record that StepLock saves.
	LockedRecord Record
	// IsRepublication reports that the attempt changes no password. It takes no lock, and has only StepPublish.
	IsRepublication bool
	// ChangesOwnPassword reports that the rotator's own URL is invalid from StepApply until StepPublish.
	ChangesOwnPassword bool
	// Err is the first failure, which occurred in FailedStep.
	Err        error
	FailedStep Step
}

// MergeRequest reports whether current is LockedRecord with a further request, and if so continues with it.
func (a *Attempt) MergeRequest(current Record) (isMerged bool) {
	isOwnLock := !a.IsRepublication && current.IsLocked && current.PendingPassword == a.LockedRecord.PendingPassword
	return isOwnLock && a.LockedRecord.AddRequest(current.RequiredGeneration, current.IsRevoking)
}

// FinishStep records the result of the current step, and selects the next.
func (a *Attempt) FinishStep(err error) {
	if err != nil && a.Err == nil {
		a.Err, a.FailedStep = err, a.Step
	}
	switch {
	case a.IsRepublication, a.Step == StepUnlock, a.Step == StepPublish && err == nil, a.Step == StepLock && err != nil:
		a.Step = StepDone
	case err != nil:
		a.Step = StepUnlock
	default:
		a.Step++
	}
}

// BuildPublishedRecord returns the record that StepPublish saves together with value, which contains password.
func (a *Attempt) BuildPublishedRecord(value []byte, password string) Record {
	locked := a.LockedRecord
	record := Record{
		Generation:         locked.Generation + 1,
		OriginSequence:     locked.OriginSequence,
		RequiredGeneration: locked.RequiredGeneration,
		PublishedUsername:  locked.PendingUsername,
		PublishedPassword:  password,
		PublishedDigest:    computeDigest(value),
		RetainedCredentials: slices.DeleteFunc(slices.Clone(locked.RetainedCredentials), func(retained Value) bool {
			return retained.Username == locked.PendingUsername
		}),
	}
	if a.IsRepublication {
		record.Generation, record.RotationTime = locked.Generation, locked.RotationTime
	}
	record.IsUnconfirmed = record.RotationTime.IsZero() || locked.IsUnconfirmed
	record.IsRevoking = locked.IsRevoking && record.isRequested()
	return record
}

// BuildUnlockedRecord returns the record that StepUnlock saves.
func (a *Attempt) BuildUnlockedRecord() Record {
	record := a.LockedRecord
	record.IsLocked, record.LastError = false, a.Err.Error()
	return record
}
