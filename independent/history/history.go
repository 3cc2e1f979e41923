// Package history defines the file that the recorder writes and the checker reads.
package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"
)

// FormatVersion is the version of the history file.
const FormatVersion = 1

// GroupKeyCount is the number of keys in a group. A request never spans groups.
const GroupKeyCount = 4

// Kinds of event.
const (
	KindRead  = "read"
	KindWrite = "write"
	KindList  = "list"
	// KindSnapshot is a read of the prefix in Target, as of Position.Sequence. Steps holds the keys with a value.
	KindSnapshot = "snapshot"
	// KindWatch is one return of Watcher.Next.
	KindWatch = "watch"
	// KindRemoveGrant and KindRevokeWorkload name an actor in Target, and KindRevokeKey a company.
	KindRemoveGrant    = "remove_grant"
	KindRevokeWorkload = "revoke_workload"
	KindRevokeKey      = "revoke_key"
	// KindFault names a fault in Target. Count is the number of its effects.
	KindFault = "fault"
	// KindOutage is an interval during which more than f replicas are stopped or unreachable.
	KindOutage = "outage"
	// KindSplit is an interval during which clients reach every replica, but no q replicas reach each other.
	KindSplit = "split"
	// KindEquivocation names in Target a company that was made to sign conflicting proposals.
	KindEquivocation = "equivocation"
	// KindByzantine is an interval that contains all the misbehavior of the company in Target.
	KindByzantine = "byzantine"
	// KindAccusation is an interval during which the host in Actor counted Count false answers of the company in Target.
	KindAccusation = "accusation"
	// KindProofs is the final status. Names holds the companies with a proof of conflicting proposals.
	KindProofs = "proofs"
	// KindAudit is the run's part of the change log of the namespace's owner. Steps holds the entries
	// that the replicas supplied, in order, and Count is the number that a quorum states.
	KindAudit = "audit"
	// KindAuditedRead is a get after the last fault. Names holds the replicas whose read log has it.
	KindAuditedRead = "audited_read"
	// KindScan is a search of the servers' files. Names holds the files with plaintext, and Count the
	// number of files with a key name, which shows that the search reads stored requests.
	KindScan = "scan"
)

// Outcomes of a request.
const (
	OutcomeOK       = "ok"
	OutcomeNotFound = "not_found"
	OutcomeConflict = "conflict"
	OutcomeDenied   = "denied"
	OutcomeNoQuorum = "no_quorum"
	OutcomeUnknown  = "unknown"
	// OutcomeOverloaded is a refusal by the client itself.
	OutcomeOverloaded = "overloaded"
	// OutcomeFailed is any other error. The client documents that such a write is never applied.
	OutcomeFailed = "failed"
)

// Actors with a special role.
const (
	// ActorOutsider belongs to a company that never has a grant.
	ActorOutsider = "outsider"
	// ActorReadBack reads every key after the last fault.
	ActorReadBack = "read-back"
)

// Position is a write's sequence number and its index in that block.
type Position struct{ Sequence, Index uint64 }

// IsBefore reports whether p precedes other in the log.
func (p Position) IsBefore(other Position) bool {
	return p.Sequence < other.Sequence || p.Sequence == other.Sequence && p.Index < other.Index
}

// Step is the part of a request, or of a watch result, that concerns one key.
type Step struct {
	Key string
	// Value is the digest of the value that was sent or returned. It is empty for a delete or "not found".
	Value           string  `json:",omitempty"`
	ExpectedVersion *uint64 `json:",omitempty"`
	// Version is the key's current version in the answer.
	Version uint64
	// Position and Change, such as "put" or "delete", are set in watch results and audit entries.
	Position Position `json:",omitzero"`
	Change   string   `json:",omitempty"`
	// Actor is the last segment of the SPIFFE ID in an audit entry.
	Actor string `json:",omitempty"`
}

// Event is one call with its result, or one fault. Start and End are on one monotonic clock.
type Event struct {
	Kind, Actor, Outcome string
	Start, End           time.Duration
	// Group is the key prefix of a request on hot keys. It is empty for a key that is written once.
	Group     string   `json:",omitempty"`
	Target    string   `json:",omitempty"`
	Error     string   `json:",omitempty"`
	Steps     []Step   `json:",omitempty"`
	Names     []string `json:",omitempty"`
	Count     int      `json:",omitempty"`
	IsOddHost bool     `json:",omitempty"`
	Position  Position `json:",omitzero"`
	// Deadline is when the context of a read, list or write ends.
	Deadline time.Duration `json:",omitempty"`
	// FailedIndex is the step that caused OutcomeConflict.
	FailedIndex int `json:",omitempty"`
	// Receipt is the result of Receipt.MarshalBinary, and ReceiptFile of Session.MarshalReceipt.
	Receipt     []byte `json:",omitempty"`
	ReceiptFile []byte `json:",omitempty"`
}

// History is one run.
type History struct {
	FormatVersion int
	Seed          uint64
	// StartTime is the wall-clock time from which the events' times count.
	StartTime time.Time
	// Trust is the content of the trust file.
	Trust  string
	Events []Event
}

// Save writes h to path.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(h), file.Close())
}

// Load reads the history at path.
func Load(path string) (*History, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	loaded := &History{}
	if err := json.Unmarshal(content, loaded); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if loaded.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("%s: format version is %d, expected %d", path, loaded.FormatVersion, FormatVersion)
	}
	return loaded, nil
}
