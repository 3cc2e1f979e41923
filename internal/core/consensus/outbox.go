package consensus

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// Envelope is a message for one member. A broadcast shares one Message among its envelopes, which
// are adjacent. Message is immutable.
type Envelope struct {
	Member  int
	Message *wire.PeerMessage
}

// NoticeKind classifies a Notice.
type NoticeKind string

// The notice kinds of this package.
const (
	NoticeViewEntered      NoticeKind = "view_entered"
	NoticeEpochStarted     NoticeKind = "epoch_started"
	NoticePrimarySuspected NoticeKind = "primary_suspected"
	NoticeMessageRejected  NoticeKind = "message_rejected"
	NoticeEquivocation     NoticeKind = "equivocation"
)

// Notice reports a protocol event to operators, metrics and tests. Peers can cause notices
// at any rate, so the caller limits how many it logs.
type Notice struct {
	Kind NoticeKind
	// Member is the member that the notice is about.
	Member int
	// Rule is the rule of docs/internals/protocol.md that rejected a message or raised a suspicion.
	Rule   string
	Detail string
	// Proof accompanies NoticeEquivocation. The node adds its SignerChain, that of SignerKey.
	Proof     *wire.EquivocationProof
	SignerKey string
}

// Record is a WAL record and the highest block sequence number that it holds or commits.
type Record struct {
	*wire.Record
	Sequence uint64
}

// Outbox collects a replica's output, and defers actions until the records before them are durable.
type Outbox struct {
	Records  []Record
	Messages []Envelope
	Notices  []Notice

	// recipients are the members that receive broadcasts.
	recipients             []int
	lastIndex, syncedIndex uint64
	// requiredIndex is the last record that must be synced without delay.
	requiredIndex uint64
	// oldIndex is lastIndex at the latest RequireOldRecords.
	oldIndex uint64
	deferred []deferredAction
}

type deferredAction struct {
	index uint64
	run   func()
}

// NewOutbox returns an Outbox for a WAL whose last durable record has lastIndex.
func NewOutbox(lastIndex uint64) *Outbox {
	return &Outbox{lastIndex: lastIndex, syncedIndex: lastIndex}
}

// Append numbers a record and adds it to the WAL. sequence is 0 for a record that can be truncated
// as soon as a later segment repeats it.
func (o *Outbox) Append(record *wire.Record, sequence uint64) {
	o.appendLazily(record, sequence)
	o.requiredIndex = o.lastIndex
}

// appendLazily is Append for a record that can wait for the next sync that something else needs.
func (o *Outbox) appendLazily(record *wire.Record, sequence uint64) {
	o.lastIndex++
	record.Index = o.lastIndex
	o.Records = append(o.Records, Record{Record: record, Sequence: sequence})
}

// RunAfterSync runs action once every record appended so far is durable. Actions run in order.
func (o *Outbox) RunAfterSync(action func()) {
	if o.syncedIndex == o.lastIndex && len(o.deferred) == 0 {
		action()
		return
	}
	o.deferred, o.requiredIndex = append(o.deferred, deferredAction{index: o.lastIndex, run: action}), o.lastIndex
}

// runAfterRecord runs action once the record at index, which Append added, is durable.
func (o *Outbox) runAfterRecord(index uint64, action func()) {
	if index <= o.syncedIndex {
		action()
		return
	}
	position := len(o.deferred)
	for position > 0 && o.deferred[position-1].index > index {
		position--
	}
	o.deferred = slices.Insert(o.deferred, position, deferredAction{index: index, run: action})
}

// RequireOldRecords ends the wait of the lazy records that preceded its previous call.
func (o *Outbox) RequireOldRecords() {
	if o.oldIndex > o.syncedIndex {
		o.requiredIndex = max(o.requiredIndex, o.oldIndex)
	}
	o.oldIndex = o.lastIndex
}

// GetRequiredIndex returns the last record that must be synced without delay.
func (o *Outbox) GetRequiredIndex() uint64 { return o.requiredIndex }

// HandleSync runs the actions that waited for the records up to index.
func (o *Outbox) HandleSync(index uint64) {
	o.syncedIndex = max(o.syncedIndex, index)
	for len(o.deferred) > 0 && o.deferred[0].index <= o.syncedIndex {
		action := o.deferred[0]
		o.deferred[0] = deferredAction{}
		o.deferred = o.deferred[1:]
		action.run()
	}
}

// Send sends a message that depends on no unsynced record.
func (o *Outbox) Send(member int, message *wire.PeerMessage) {
	o.Messages = append(o.Messages, Envelope{Member: member, Message: message})
}

// Broadcast is Send to every other member and candidate.
func (o *Outbox) Broadcast(message *wire.PeerMessage) {
	for _, member := range o.recipients {
		o.Send(member, message)
	}
}

func (o *Outbox) broadcastAfterSync(message *wire.PeerMessage) {
	o.RunAfterSync(func() { o.Broadcast(message) })
}

// Notify adds a notice.
func (o *Outbox) Notify(kind NoticeKind, member int, rule, detail string) {
	o.Notices = append(o.Notices, Notice{Kind: kind, Member: member, Rule: rule, Detail: detail})
}

// Reject notes that a member's message violates rule.
func (o *Outbox) Reject(member int, rule string, cause error) {
	o.Notify(NoticeMessageRejected, member, rule, cause.Error())
}
