// Package credrotation decides when and in which steps a rotator replaces a database credential.
//
// Rotators share one Record per credential, and write it only by compare-and-swap. Its lock expires, so it
// only avoids duplicate work. Safety rests on the order of the steps, and on no clock: see Step.
package credrotation

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"
)

// Record is the shared state of one credential. Consumers cannot read it.
type Record struct {
	// Generation counts the published rotations.
	Generation uint64 `json:"generation"`
	// RequiredGeneration makes rotations due until Generation reaches it, so a request outlives its process.
	RequiredGeneration uint64 `json:"required_generation,omitempty"`
	// PublishedUsername and PublishedDigest describe the last value that a rotator has published.
	PublishedUsername string `json:"published_username,omitempty"`
	PublishedDigest   []byte `json:"published_digest,omitempty"`
	// PendingPassword is not published, and may or may not be PendingUsername's password in the database.
	PendingUsername string `json:"pending_username,omitempty"`
	PendingPassword string `json:"pending_password,omitempty"`
	IsLocked        bool   `json:"is_locked,omitempty"`
	LastError       string `json:"last_error,omitempty"`
}

// Policy is the configuration of one credential.
type Policy struct {
	// Usernames are used in turn. If there is none, the published user's password is replaced.
	Usernames   []string
	Period      time.Duration
	LockTimeout time.Duration
}

// Observation is a record and its published key, read at one sequence number. Its times are the store's, so
// a rotator's pause before a write does not shorten the period.
type Observation struct {
	Record     Record
	RecordTime time.Time
	// PublishedValue is empty if the key has no value, and PublishedUsername also if that is no credential.
	PublishedValue    []byte
	PublishedUsername string
	PublishedTime     time.Time
}

// GetDueTime returns when the next rotation should start. It is zero if a rotation was requested or
// interrupted, or if the key does not hold what a rotator has published.
func (o Observation) GetDueTime(policy Policy) time.Time {
	isIntact := bytes.Equal(o.Record.PublishedDigest, computeDigest(o.PublishedValue))
	isRequested := o.Record.Generation < o.Record.RequiredGeneration
	if !isIntact || isRequested || o.Record.PendingPassword != "" {
		return time.Time{}
	}
	return o.PublishedTime.Add(policy.Period)
}

// GetStartTime returns the earliest time for NewAttempt: the expiry of the lock, or else the due time.
func (o Observation) GetStartTime(policy Policy) time.Time {
	if o.Record.IsLocked {
		return o.RecordTime.Add(policy.LockTimeout)
	}
	return o.GetDueTime(policy)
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

// selectNextUsername returns the user that consumers are not told to use.
func (o Observation) selectNextUsername(policy Policy) string {
	if len(policy.Usernames) == 0 {
		return o.PublishedUsername
	}
	index := slices.Index(policy.Usernames, o.PublishedUsername)
	if index < 0 { // Consumers may still hold the value that was deleted or overwritten.
		index = slices.Index(policy.Usernames, o.Record.PublishedUsername)
	}
	return policy.Usernames[(index+1)%len(policy.Usernames)]
}

func computeDigest(value []byte) []byte {
	digest := sha256.Sum256(value)
	return digest[:]
}
