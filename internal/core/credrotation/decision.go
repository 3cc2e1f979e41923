package credrotation

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Refusal is a reason to change no password until an operator has corrected the configuration or a key.
type Refusal struct {
	// Field is the field of the [[rotation]] table that Cause concerns.
	Field string
	Cause error
}

func (r *Refusal) Error() string { return r.Cause.Error() }

// CheckAttempt returns the Refusal of NewAttempt that follows from the store alone, or nil.
func (o Observation) CheckAttempt(policy Policy) error {
	isUnknownValue := len(o.PublishedValue) > 0 && o.PublishedUsername == ""
	switch {
	case o.ConnectionErr != nil:
		return &Refusal{"connection_key", o.ConnectionErr}
	case !policy.IsAdministrator && slices.Contains(policy.Usernames, o.AdministratorUsername):
		return &Refusal{"usernames", fmt.Errorf(
			"%q is the administrator, whose rotation must have connection_key as its key", o.AdministratorUsername)}
	case isUnknownValue && !slices.Contains(policy.Usernames, o.Record.PublishedUsername):
		return &Refusal{"key", errors.New(`its value does not say which user is in use; ` +
			`save a JSON object with "username" and "password", or delete the key if neither user is`)}
	case o.HasPasswordCopy:
		return &Refusal{"key", errors.New(`its value repeats "password" in another field, ` +
			`which a rotation would invalidate; remove that field`)}
	}
	return nil
}

// RunLoginTests sets AcceptedCredential and LoginErr. It must precede NewAttempt.
func (o *Observation) RunLoginTests(policy Policy, checkLogin func(Value) (isRefused bool, err error)) {
	for _, credential := range o.ListLoginTests(policy) {
		isRefused, err := checkLogin(credential)
		if err == nil {
			o.AcceptedCredential = credential
			return
		}
		if !isRefused && o.LoginErr == nil {
			o.LoginErr = err
		}
	}
}

// ListLoginTests returns the credentials that RunLoginTests tries in order, until the database accepts one.
func (o Observation) ListLoginTests(policy Policy) []Value {
	if o.changesOwnPassword(policy) {
		// Attempts that cannot log in would prune the record's history, which may have the only valid password.
		if o.canResume(policy) {
			return nil
		}
		return o.ListAdministratorCredentials(policy)
	}
	isFirstRotation := o.Record.PublishedUsername == "" && !o.WasRotated
	needsNoTest := o.IsIntact() || isFirstRotation || o.Record.IsRevoking || o.IsDestroyed
	if needsNoTest && !o.Record.mayHaveReplacedPublished(policy) {
		return nil
	}
	credentials := []Value{o.GetPublishedCredential(), {o.Record.PublishedUsername, o.Record.PublishedPassword}}
	// A rotator writes the key and the record together, so the one that has changed last is the less reliable.
	isKeyUnreliable := !o.PublishedTime.Before(o.RecordTime) || o.PublishedUsername == o.Record.PendingUsername
	if isKeyUnreliable && !o.RecordTime.IsZero() && !o.Record.isRequested() {
		slices.Reverse(credentials)
	}
	credentials = append(credentials, o.DeletedCredential)
	if policy.IsAdministrator {
		credentials = append(credentials, o.ListAdministratorCredentials(policy)...)
	}
	return selectCredentials(credentials, policy.Usernames)
}

// selectCredentials returns each of credentials once, if it has a password and one of usernames.
func selectCredentials(credentials []Value, usernames []string) (selected []Value) {
	for _, credential := range credentials {
		isUsable := credential.Password != "" && slices.Contains(usernames, credential.Username)
		if isUsable && !slices.Contains(selected, credential) {
			selected = append(selected, credential)
		}
	}
	return selected
}

// ListAdministratorCredentials returns the credential of an administrator's URL, and then each other password
// that either administrator may have. After a rollback of the URL, the other one's may be the only valid one.
// The pending password is last, so that no rotator tests it, and remembers its refusal, before it is set.
func (o Observation) ListAdministratorCredentials(policy Policy) []Value {
	record, current := o.Record, o.GetPublishedCredential()
	others := selectCredentials(slices.Concat(record.RetainedCredentials, []Value{
		{record.PublishedUsername, record.PublishedPassword}, {record.PendingUsername, record.PendingPassword},
	}), slices.Concat(policy.Usernames, []string{current.Username}))
	return append([]Value{current}, slices.DeleteFunc(others, func(other Value) bool { return other == current })...)
}

// NewAttempt decides whether a password may change, and which. Nothing else starts a change. Its error is a Refusal
// or LoginErr.
//
// If the key and the record disagree, consumers may hold either user's password. So the attempt only publishes one
// that works again, unless the database refuses both, or an operator has requested a rotation or destroyed the key.
//
// A change sets freshPassword, because the pending password of a restored record may have been published and revoked.
func NewAttempt(policy Policy, o Observation, freshPassword string) (Attempt, error) {
	if err := o.CheckAttempt(policy); err != nil {
		return Attempt{}, err
	}
	changesOwnPassword, hasAcceptedCredential := o.changesOwnPassword(policy), o.AcceptedCredential != Value{}
	// A program without is_refused reports no refusal, so a request must suffice.
	needsRefusal := policy.IsAdministrator || !o.Record.isRequested()
	if !hasAcceptedCredential && o.LoginErr != nil && needsRefusal {
		return Attempt{}, o.LoginErr
	}
	isURLUncertain := changesOwnPassword || o.Record.mayHaveReplacedPublished(policy)
	if isURLUncertain && !hasAcceptedCredential && !o.canResume(policy) {
		return Attempt{}, &Refusal{"connection_key", fmt.Errorf(
			"login refused for every known password of %q; save a working URL", o.PublishedUsername)}
	}
	record := o.CopyRecord()
	isSingleAdministrator := changesOwnPassword && len(policy.Usernames) < 2
	if hasAcceptedCredential && !isSingleAdministrator && !record.isRequested() {
		return o.newRepublication(policy), nil
	}
	record.IsLocked, record.LockTime = true, time.Time{}
	if !o.canResume(policy) {
		username := o.selectNextUsername(policy)
		// The pending password may be dropped only if the other user can log in.
		isSuperseded := username == record.PendingUsername && username != o.AcceptedCredential.Username &&
			!changesOwnPassword
		if !isSuperseded {
			record.retainCredential(policy, Value{record.PendingUsername, record.PendingPassword})
		}
		if changesOwnPassword && username != record.PublishedUsername {
			record.retainCredential(policy, Value{record.PublishedUsername, record.PublishedPassword})
		}
		if !changesOwnPassword && username == record.PublishedUsername { // Only the key may have the other's password.
			record.retainCredential(policy, o.AcceptedCredential)
		}
		record.PendingUsername, record.PendingPassword = username, freshPassword
		record.PendingKeyVersion = o.PublishedVersion
	}
	return Attempt{LockedRecord: record, ChangesOwnPassword: changesOwnPassword}, nil
}

// newRepublication returns an attempt that only publishes AcceptedCredential.
func (o Observation) newRepublication(policy Policy) Attempt {
	record, accepted := o.CopyRecord(), o.AcceptedCredential
	namesOtherUser := o.PublishedUsername != accepted.Username && slices.Contains(policy.Usernames, o.PublishedUsername)
	if namesOtherUser || accepted != (Value{record.PublishedUsername, record.PublishedPassword}) {
		record.RotationTime = time.Time{} // A consumer may just have read the other user's password.
	}
	record.retainCredential(policy, Value{record.PendingUsername, record.PendingPassword})
	record.PendingUsername, record.PendingPassword = accepted.Username, accepted.Password
	return Attempt{Step: StepPublish, LockedRecord: record, IsRepublication: true}
}

// retainCredential keeps an administrator's password, which may be the only one of its user that logs in.
func (r *Record) retainCredential(policy Policy, credential Value) {
	if policy.IsAdministrator && credential.Password != "" && !slices.Contains(r.RetainedCredentials, credential) {
		r.RetainedCredentials = slices.Concat([]Value{credential}, r.RetainedCredentials)
	}
}

// mayHaveReplacedPublished reports whether an attempt may have changed the password of the administrator that was
// published last. The URL may then be refused although it matches the record.
func (r *Record) mayHaveReplacedPublished(policy Policy) bool {
	credentials := append([]Value{{r.PendingUsername, r.PendingPassword}}, r.RetainedCredentials...)
	return policy.IsAdministrator && len(selectCredentials(credentials, []string{r.PublishedUsername})) > 0
}

// changesOwnPassword reports whether the next change invalidates the URL with which the rotator logs in.
func (o Observation) changesOwnPassword(policy Policy) bool {
	return policy.IsAdministrator && o.selectNextUsername(policy) == o.PublishedUsername
}

// canResume reports whether the next attempt sets the pending password again. An administrator that changes its own
// password does so, or else each failed attempt would add one to try. An unchanged key shows that the password was
// never published. After a restore of the whole cluster it may have been, but then the URL no longer logs in.
func (o Observation) canResume(policy Policy) bool {
	isPending := o.Record.PendingPassword != "" && o.Record.PendingUsername == o.PublishedUsername
	return isPending && o.Record.PendingKeyVersion == o.PublishedVersion && o.changesOwnPassword(policy)
}

// selectNextUsername returns the user after the one that consumers are most likely to use.
func (o Observation) selectNextUsername(policy Policy) string {
	if len(policy.Usernames) == 0 {
		return o.PublishedUsername
	}
	usernames := []string{o.AcceptedCredential.Username, o.Record.PublishedUsername, o.PublishedUsername}
	if o.Record.IsRevoking { // It follows the record, so it reaches both users whatever happens to the key.
		usernames = usernames[1:]
	} else if policy.IsAdministrator {
		usernames = slices.Insert(usernames, 1, o.PublishedUsername) // The URL must keep working.
	}
	for _, username := range usernames {
		if index := slices.Index(policy.Usernames, username); index >= 0 {
			return policy.Usernames[(index+1)%len(policy.Usernames)]
		}
	}
	return policy.Usernames[0]
}
