package history

import "time"

// Class is a kind of operation with a deadline of its own.
type Class uint8

// The values of Class.
const (
	ReadClass Class = iota
	WriteClass
	FirstSecretClass
	WatchClass
	ClassCount
)

func (c Class) String() string { return [...]string{"read", "write", "first_secret", "watch"}[c] }

// TimingOutcome is how a timed operation ended.
type TimingOutcome uint8

// The values of TimingOutcome.
const (
	Answered TimingOutcome = iota
	Unanswered
	// Refused is a definite refusal because of load.
	Refused
	// Excluded is an operation of a host that was lost with its site, and had not restarted.
	Excluded
)

// Origin is the company and the site of a host.
type Origin struct{ Company, Site uint8 }

// Timing is one measured operation. Its times count from the start of the first phase.
type Timing struct {
	Origin
	Class                           Class
	Outcome                         TimingOutcome
	IntendedTime, SendTime, EndTime time.Duration
}

// WatchEventKind is the type of a WatchEvent.
type WatchEventKind uint8

// The values of WatchEventKind.
const (
	// WatchStarted has in Position the end of the last block that the watcher omits.
	WatchStarted WatchEventKind = iota
	// WatchChanged is a put that the watcher received.
	WatchChanged
	// WatchCorrupted is a change to another key, or of another kind than a put.
	WatchCorrupted
	// WatchStopped has in Position the end of the last block that the watcher's cursor had passed.
	WatchStopped
	// WatchDrained is WatchStopped for a watcher that had time to receive every write of the run.
	WatchDrained
	// WatchValueChanged is a value from WatchSecret. It also stands for the earlier puts that the watcher has skipped.
	WatchValueChanged
)

// WatchEvent is a step of one watcher of one key.
type WatchEvent struct {
	Origin
	Kind      WatchEventKind
	Key       uint32
	WatcherID uint64
	// TimeNs is a Unix time. For a change, it is when the watcher had the value.
	TimeNs int64
	// CallNs is the Unix time of the call of WatchSecret, or zero for another watcher.
	CallNs   int64
	Position Position
	Version  uint64
	// ValueVersion and ValueWriteID identify the value that the watcher obtained for a change.
	ValueVersion, ValueWriteID uint64
}

// AccessKind is the type of an AccessEvent.
type AccessKind string

// The values of AccessKind.
const (
	// RevocationAccess is the revocation of the identity. The next three must not be granted after it.
	RevocationAccess AccessKind = "revocation"
	ReadAccess       AccessKind = "read"
	WriteAccess      AccessKind = "write"
	ChangeAccess     AccessKind = "watched change"
	// The others must never be granted.
	ForgedLoginAccess   AccessKind = "login with a forged JWT"
	OtherIdentityAccess AccessKind = "login as another identity"
	UngrantedReadAccess AccessKind = "read without a grant"
)

// AccessOutcome is the answer to an attempt.
type AccessOutcome uint8

// The values of AccessOutcome.
const (
	Undecided AccessOutcome = iota
	Granted
	Denied
)

// AccessEvent is a revocation, or an attempt of one identity that tests access control.
type AccessEvent struct {
	Kind               AccessKind
	Outcome            AccessOutcome
	Identity           string
	InvokeNs, ReturnNs int64
	// Sequence is the block of a revocation, a write or a change, or the last change that a read reflects.
	Sequence uint64
}

// Segment is what one generator process has completed since its previous segment.
type Segment struct {
	// HorizonNs is a Unix time before which nothing in a later segment was invoked or happened.
	HorizonNs    int64
	Operations   []Operation
	Timings      []Timing
	WatchEvents  []WatchEvent
	AccessEvents []AccessEvent
}
