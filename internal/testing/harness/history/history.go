// Package history defines the record of what clients sent and received, and its file format.
package history

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
)

// Kind is the type of an operation.
type Kind uint8

// The values of Kind are stored in history files.
const (
	Get Kind = iota + 1
	Put
	CompareAndSwap
	Delete
	// List is what a page of a list says of one key that it covers: OK if it names the key, NotFound if not.
	List
	// Watch is one watcher, identified by RequestID. It must receive the changes to its key after the
	// block LastChange, at least through Position. Its times are those of its start. Version is the
	// block of its final cursor, which it has not read, or 0 if that is unknown.
	Watch
	// Change is a put (OK) or a delete (NotFound) that at least one watcher received.
	Change
	// Delivery is the receipt, at ReturnNs, of the watcher's next Version changes. WriteID is their digest.
	Delivery
)

// IsObservation reports whether the kind comes from a list or a watch.
func (k Kind) IsObservation() bool { return k >= List && k <= Delivery }

// ComputeChangesDigest returns a hash of changes that depends on their order. It resists only accidents.
func ComputeChangesDigest(changes []Operation) (digest uint64) {
	for index := range changes {
		change := &changes[index]
		for _, field := range [...]uint64{change.Position.Sequence, uint64(change.Position.Index)<<8 | uint64(change.Outcome), change.Version} {
			digest = (bits.RotateLeft64(digest, 29) ^ field) * 0x9e3779b97f4a7c15
		}
	}
	return digest
}

// Outcome is what the client learned about an operation.
type Outcome uint8

// The values of Outcome are stored in history files.
const (
	// Unknown is a write without an answer. It takes effect at most once, at any time after InvokeNs.
	Unknown Outcome = iota
	OK
	NotFound
	Conflict
	// Failed is a read without an answer, or a write that is known to have had no effect.
	Failed
	// Corrupt is a read that returned bytes which no write ID generates.
	Corrupt
)

// Position identifies a request in the total order.
type Position struct {
	Sequence uint64
	Index    uint32
}

// GetBlockEnd returns the position after every request of the block with this sequence number.
func GetBlockEnd(sequence uint64) Position {
	return Position{Sequence: sequence, Index: math.MaxUint32}
}

// Compare returns -1, 0 or 1 if p is before, equal to or after other.
func (p Position) Compare(other Position) int {
	if p.Sequence != other.Sequence {
		return cmp.Compare(p.Sequence, other.Sequence)
	}
	return cmp.Compare(p.Index, other.Index)
}

func (p Position) String() string {
	if p.Index == math.MaxUint32 {
		return fmt.Sprintf("%d.end", p.Sequence)
	}
	return fmt.Sprintf("%d.%d", p.Sequence, p.Index)
}

// Operation is one access to one key. A transaction is several operations with one RequestID. It
// holds no pointer, so the garbage collector does not scan a history.
type Operation struct {
	Kind    Kind
	Outcome Outcome
	// Machine identifies the clock of InvokeNs and ReturnNs, which are Unix times.
	Machine  uint16
	Key      uint32
	InvokeNs int64
	ReturnNs int64
	// RequestID is unique per write request.
	RequestID uint64
	// WriteID is unique per write and determines its value. A Get has the WriteID, Version and
	// Position of the write whose value it returned.
	WriteID uint64
	// Version is the key's latest version after the operation, or zero if the answer omits it.
	Version  uint64
	Position Position
	// ExpectedVersion is the condition of a CompareAndSwap. It must equal the key's latest version,
	// even a deleted one, or be zero if the key was never written.
	ExpectedVersion uint64
	// LastChange is set for a Get: the answer is the key's state at the end of this block (R4).
	LastChange uint64
}

// IsAnswered reports whether the client received a verified answer.
func (o *Operation) IsAnswered() bool {
	return o.Outcome == OK || o.Outcome == NotFound || o.Outcome == Conflict
}

// IsValid reports whether Kind and Outcome are defined and can occur together.
func (o *Operation) IsValid() bool {
	switch o.Outcome {
	case OK, Failed:
		return o.Kind >= Get && o.Kind <= Delivery
	case Unknown:
		return o.Kind >= Put && o.Kind <= Delete
	case NotFound:
		return o.Kind == Get || o.Kind == Delete || o.Kind == List || o.Kind == Change
	case Conflict:
		return o.Kind == CompareAndSwap
	case Corrupt:
		return o.Kind == Get || o.Kind == List || o.Kind == Change
	}
	return false
}

var (
	kindNames    = map[Kind]string{Get: "get", Put: "put", CompareAndSwap: "cas", Delete: "delete", List: "list", Watch: "watch", Change: "change", Delivery: "delivery"}
	outcomeNames = map[Outcome]string{Unknown: "unknown", OK: "ok", NotFound: "not_found", Conflict: "conflict", Failed: "failed", Corrupt: "corrupt"}
)

func (o Operation) String() string {
	text := fmt.Sprintf("%s{key=%d outcome=%s write_id=%d version=%d position=%v",
		kindNames[o.Kind], o.Key, outcomeNames[o.Outcome], o.WriteID, o.Version, o.Position)
	switch o.Kind {
	case Get, List, Watch:
		text += fmt.Sprintf(" last_change=%d", o.LastChange)
	case CompareAndSwap:
		text += fmt.Sprintf(" expected_version=%d", o.ExpectedVersion)
	}
	return fmt.Sprintf("%s machine=%d invoke_ns=%d return_ns=%d}", text, o.Machine, o.InvokeNs, o.ReturnNs)
}
