// Package credrotation decides when and in which steps a rotator replaces a database credential.
//
// Rotators share one Record per credential, and write it only by compare-and-swap. Its lock expires, so it
// only avoids duplicate work. Safety rests on the order of the steps, and on no clock: see Step.
package credrotation

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"time"
)

// Record is the shared state of one credential. Consumers cannot read it.
type Record struct {
	// Version is the version of the record's key that a rotator has written. A copy keeps it, and v0.4.0 omits it.
	Version uint64 `json:"version,omitempty"`
	// IsUnverified reports that somebody else has written the record's key since the last publication.
	IsUnverified bool `json:"is_unverified,omitempty"`
	// Generation counts the published rotations.
	Generation uint64 `json:"generation"`
	// OriginSequence identifies the history that Generation counts. Another begins if the record is discarded, or
	// rolled back past a lost version. It is 0 until a rotator saves that history, and in a record of v0.4.0.
	OriginSequence uint64 `json:"origin_sequence,omitempty"`
	// RequiredGeneration makes rotations due until Generation reaches it, so a request outlives its process.
	RequiredGeneration uint64 `json:"required_generation,omitempty"`
	// IsRevoking reports that the rotations up to RequiredGeneration must end every user's password.
	IsRevoking bool `json:"is_revoking,omitempty"`
	// PublishedUsername, PublishedPassword and PublishedDigest describe the last value that a rotator has published.
	// A record of v0.4.0 lacks the password.
	PublishedUsername string `json:"published_username,omitempty"`
	PublishedPassword string `json:"published_password,omitempty"`
	PublishedDigest   []byte `json:"published_digest,omitempty"`
	// PendingPassword is not published, and may or may not be PendingUsername's password in the database.
	PendingUsername string `json:"pending_username,omitempty"`
	PendingPassword string `json:"pending_password,omitempty"`
	// PendingKeyVersion is the version that the key had when PendingPassword was generated.
	PendingKeyVersion uint64 `json:"pending_key_version,omitempty"`
	// RetainedCredentials are an administrator's other possible passwords, newest first. They are tried and never
	// set, and stay until their user's next publication.
	RetainedCredentials []Value `json:"retained_credentials,omitempty"`
	IsLocked            bool    `json:"is_locked,omitempty"`
	LastError           string  `json:"last_error,omitempty"`
	// RotationTime is since when the key has held no other user's password, and LockTime is when the lock was taken.
	// Each is zero in the version of the record that was written at that time.
	RotationTime time.Time `json:"rotation_time,omitzero"`
	LockTime     time.Time `json:"lock_time,omitzero"`
	// IsUnconfirmed reports that RotationTime may precede the publication's commit.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
}

// AddRequest makes rotations due until requiredGeneration, and reports whether that has changed the record.
func (r *Record) AddRequest(requiredGeneration uint64, revokesPrevious bool) (isChanged bool) {
	isChanged = requiredGeneration > r.RequiredGeneration || (revokesPrevious && !r.IsRevoking)
	r.RequiredGeneration, r.IsRevoking = max(r.RequiredGeneration, requiredGeneration), r.IsRevoking || revokesPrevious
	return isChanged
}

func (r *Record) isRequested() bool { return r.Generation < r.RequiredGeneration }

// Policy is the configuration of one credential.
type Policy struct {
	// Usernames are used in turn. If there is none, the published user's password is replaced.
	Usernames   []string
	Period      time.Duration
	LockTimeout time.Duration
	// IsAdministrator reports that the key holds the URL with which the rotator logs in.
	IsAdministrator bool
}

// Observation is a record and its published key, read at one sequence number. Its times are the store's, so
// a rotator's pause before a write does not shorten the period.
type Observation struct {
	Record     Record
	RecordTime time.Time
	// ChangeSequence is the last block that changed the record's key or the published key.
	ChangeSequence uint64
	// PublishedValue is empty if the key has no value, and PublishedUsername also if that is no credential.
	PublishedValue    []byte
	PublishedUsername string
	PublishedPassword string
	PublishedVersion  uint64
	PublishedTime     time.Time
	// DeletedCredential is that of the key's soft-deleted current version, if Record lacks PublishedPassword.
	DeletedCredential Value
	// HasExpiry reports that the store will delete PublishedValue.
	HasExpiry bool
	// IsDestroyed reports that the key's current version was destroyed or purged, or never existed.
	IsDestroyed bool
	// HasPasswordCopy reports that another field of PublishedValue contains PublishedPassword.
	HasPasswordCopy bool
	// WasRotated reports that the key has the metadata of a publication, even if the record is lost.
	WasRotated bool

	// ConnectionErr is why the connection_key is unusable, and AdministratorUsername is the user that it names.
	ConnectionErr         error
	AdministratorUsername string
	// AdministratorBusyUntil is when an attempt that may have invalidated the connection_key should have ended.
	AdministratorBusyUntil time.Time

	// AcceptedCredential is the first of ListLoginTests that logs in. It is zero if none does.
	AcceptedCredential Value
	// LoginErr is the first error of ListLoginTests that is no refusal of the password, such as a timeout.
	LoginErr error
}

// GetPublishedCredential returns the credential in the key.
func (o Observation) GetPublishedCredential() Value {
	return Value{o.PublishedUsername, o.PublishedPassword}
}

// CopyRecord returns the record with explicit times, so that saving it again extends neither a period nor a lock.
func (o Observation) CopyRecord() Record {
	record := o.Record
	record.OriginSequence = o.getOriginSequence()
	if record.RotationTime.IsZero() {
		record.RotationTime = o.RecordTime
	}
	if record.IsLocked && record.LockTime.IsZero() {
		record.LockTime = o.RecordTime
	}
	return record
}

// getOriginSequence returns the OriginSequence of the next write. Processes that read the same state agree on it.
func (o Observation) getOriginSequence() uint64 {
	if o.Record.OriginSequence == 0 && (o.Record.Generation == 0 || o.Record.IsUnverified) {
		return o.ChangeSequence + 1
	}
	return o.Record.OriginSequence
}

// IsIntact reports whether the key holds the credential of the last publication, and will keep it.
func (o Observation) IsIntact() bool {
	credential := o.GetPublishedCredential()
	bareValue, _ := json.Marshal(credential) // Strings always encode.
	isRecorded := credential.Password != "" && credential == Value{o.Record.PublishedUsername, o.Record.PublishedPassword}
	hasDigest := func(value []byte) bool { return bytes.Equal(o.Record.PublishedDigest, computeDigest(value)) }
	isPublished := isRecorded || hasDigest(o.PublishedValue) || hasDigest(bareValue)
	return isPublished && !o.HasExpiry && !o.Record.IsUnverified
}

// GetDueTime returns when the next attempt should start. It is zero if a rotation was requested or
// interrupted, or if the key does not hold what a rotator has published.
func (o Observation) GetDueTime(policy Policy) time.Time {
	if !o.IsIntact() || o.Record.isRequested() || o.Record.PendingPassword != "" {
		return time.Time{}
	}
	// Each write of the key restarts the period, but frequent writes must not prevent the rotation.
	dueTime, latestTime := o.PublishedTime.Add(policy.Period), o.CopyRecord().RotationTime.Add(policy.Period)
	if latestTime.Before(o.PublishedTime) {
		return latestTime.Add(policy.Period)
	}
	return dueTime
}

// GetStartTime returns the earliest time for NewAttempt: the expiry of the lock, or else the due time. It waits
// for the administrator's rotation, because logins with an outdated URL can lock that account.
func (o Observation) GetStartTime(policy Policy) time.Time {
	startTime := o.GetSafeDueTime(policy)
	if o.Record.IsLocked {
		startTime = o.CopyRecord().LockTime.Add(policy.LockTimeout)
	}
	if startTime.Before(o.AdministratorBusyUntil) {
		return o.AdministratorBusyUntil
	}
	return startTime
}

// ComputeRequiredGeneration returns the generation that fulfills a request to rotate now. With
// revokesPrevious, no password that exists at the request is valid in that generation, not even a pending one.
func (o Observation) ComputeRequiredGeneration(policy Policy, revokesPrevious bool) uint64 {
	if !revokesPrevious {
		return o.Record.Generation + 1
	}
	generation := o.Record.Generation + uint64(max(len(policy.Usernames), 1))
	if o.Record.PendingPassword != "" {
		generation++
	}
	return generation
}

func computeDigest(value []byte) []byte {
	digest := sha256.Sum256(value)
	return digest[:]
}
