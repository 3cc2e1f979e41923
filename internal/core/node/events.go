package node

import (
	"time"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Event is an input of Node.HandleEvent.
type Event interface {
	applyTo(n *Node)
}

// jobResult is the Event that a Job returns: the step that follows it.
type jobResult func()

func (r jobResult) applyTo(*Node) { r() }

// PeerBound reports that a member has bound its channel to this replica (K3). The caller has
// verified Binding against the connection's exporter value; the node checks that it has not lapsed.
type PeerBound struct {
	Member  int
	Binding *membership.Binding
	// IsNewConnection discards what the member stated on earlier connections. The caller delivers
	// no message of an earlier connection after this event.
	IsNewConnection bool
}

// PeerDisconnected reports that the connection on which a member sends has closed.
type PeerDisconnected struct {
	Member int
}

// BytesArriving reports further bytes of a message that is taking long to arrive from a member (O9).
type BytesArriving struct {
	Member    int
	ByteCount int
}

// MessageReceived delivers a message from a member's current connection. Node.DecodeMessage
// constructs it.
type MessageReceived struct {
	member  int
	message consensus.Message
	// listStatement is the verified content of a NextMemberList.
	listStatement listStatement
	// isOwnCommand reports an OwnRequest that its sender's replica has signed.
	isOwnCommand bool
}

// SetVerificationTime records how long Node.DecodeMessage took, which counts toward the timeout (V4).
func (e *MessageReceived) SetVerificationTime(duration time.Duration) {
	e.message.VerificationTime = duration
}

// RequestReceived delivers an admitted client request. Node.AdmitRequest constructs it.
type RequestReceived struct {
	Request *operation.Request
	// GatewayCompany is the member whose gateway delivered the request (O10). It defaults to the signer's.
	GatewayCompany int
	signer         *membership.Identity
}

// RecordsSynced reports that every WAL record up to and including Index is durable.
type RecordsSynced struct {
	Index uint64
}

// AllIssuersAnswered delivers the position that Config.IsIssuerPositionIncomplete left open.
type AllIssuersAnswered struct {
	Position Position
}

// KeysCreated answers Effects.KeyRequest. Both private keys are durable.
type KeysCreated struct {
	Active, Standby SigningKey
}

// KeyRecertified delivers a later certificate for the active key, which the replica could not replace in time.
// It only binds client channels, and is not stored.
type KeyRecertified struct {
	Key SigningKey
}

// ClockStepped reports that the wall clock is now Offset ahead of the times that the caller passes to
// the node. Those never step.
type ClockStepped struct {
	Offset time.Duration
}

func (e ClockStepped) applyTo(n *Node) { n.clock.SetWallOffset(e.Offset) }

// ShutdownStarted makes the replica ask its peers for another primary if it is the current one.
type ShutdownStarted struct{}

// SigningKey is one of this replica's certified signing keys.
type SigningKey struct {
	Signer   signature.Signer
	Chain    *wire.CertificateChain
	NotAfter time.Time
	// Generation is the member's key generation once the key is installed; 0 for genesis keys.
	Generation uint64
	// IsInterim marks a key that votes without being in the log (M7).
	IsInterim bool
}

// KeyRequest asks the caller to generate two signing keys, have the issuer certify them, sync
// them and deliver KeysCreated. The caller retries until it succeeds; the node has at most one
// KeyRequest outstanding.
type KeyRequest struct {
	Generation uint64
	EpochClaim *wire.EpochClaim
}

// Position is a replica's progress as its issuer stores it (C3). Positions are ordered by
// KeyGeneration, then RecordIndex, so a recovered replica is ahead of each of its old disks.
type Position struct {
	KeyGeneration uint64
	RecordIndex   uint64
}

// IsBefore reports whether p is lower than other.
func (p Position) IsBefore(other Position) bool {
	if p.KeyGeneration != other.KeyGeneration {
		return p.KeyGeneration < other.KeyGeneration
	}
	return p.RecordIndex < other.RecordIndex
}

// Lane selects the worker that runs a Job. Jobs of one lane run one at a time, in order; lanes
// run concurrently with each other and with HandleEvent.
type Lane int

const (
	// ExecutionLane executes blocks.
	ExecutionLane Lane = iota
	// CheckpointLane digests and persists checkpoints.
	CheckpointLane
	// TransferLane reads and writes snapshot chunks and the spilled log.
	TransferLane
	// LaneCount is the number of lanes.
	LaneCount
)

// Job is work on the state machine that would delay votes. The caller passes the Event that Run
// returns to HandleEvent, in lane order. The node bounds the number of outstanding jobs.
type Job struct {
	Lane Lane
	Run  func() Event
}

// Envelope is a message for one member.
type Envelope = consensus.Envelope

// SignedBlock holds what a replica needs to reply to the requests of an executed block (W3).
type SignedBlock struct {
	Epoch     *membership.Epoch
	Results   *operation.BlockResults
	Signature []byte
}

// Effects lists what the caller must do after one or more events. Everything in it is safe to do
// at once: the node holds back whatever depends on a record until RecordsSynced covers that record.
type Effects struct {
	// Records are appended to the WAL in order. One with StartsSegment opens a new segment.
	Records []*wire.Record
	// MustSync asks for a sync of all records so far. Until then, the caller may hold them back.
	MustSync bool
	// TruncateIndex, if not zero, allows the caller to delete segments whose records are all below it.
	TruncateIndex uint64
	// Position, if not nil, is durable and is reported to the issuer (C3).
	Position *Position

	// Messages may be dropped when a peer's queue is full; the node resends what matters (O7).
	Messages []Envelope
	Jobs     []Job

	SignedBlocks []*SignedBlock
	// AuditBatches are stored before any checkpoint job of these or later effects runs.
	AuditBatches []audit.Batch
	// DeniedWrites omits the blocks that a start replays from the WAL.
	DeniedWrites []audit.DeniedWrite
	// RefusedRequests were not queued, because a queue is full or the replica is not ready.
	RefusedRequests []*operation.Request
	// HasReadStateChanged reports that held reads may now be answerable, and that
	// Node.GetServingState may return another value.
	HasReadStateChanged bool
	Changes             Changes

	KeyRequest        *KeyRequest
	InterimKeyRequest *InterimKeyRequest
	// ErasedKeys lists public keys whose private keys the caller erases from its disk (M2).
	ErasedKeys [][]byte
	// MustRebind reports that a peer no longer accepts this replica's binding.
	MustRebind bool

	Notices        []Notice
	StageDurations []StageDuration
	// Deadline is the latest time at which the caller must call TakeEffects again.
	Deadline time.Time
	// Failure, if not nil, stops the replica (O6, C6). If MustReopen holds for it, the caller opens another node.
	Failure error
}

// Notice reports a protocol event to operators, metrics and tests.
type Notice = consensus.Notice

// NoticeKind classifies a Notice.
type NoticeKind = consensus.NoticeKind

// Notice kinds.
const (
	NoticeViewEntered      = consensus.NoticeViewEntered
	NoticeEpochStarted     = consensus.NoticeEpochStarted
	NoticePrimarySuspected = consensus.NoticePrimarySuspected
	NoticeMessageRejected  = consensus.NoticeMessageRejected
	NoticeEquivocation     = consensus.NoticeEquivocation

	NoticeSynchronized      NoticeKind = "synchronized"
	NoticeRecoveryStarted   NoticeKind = "recovery_started"
	NoticeKeyDistrusted     NoticeKind = "key_distrusted"
	NoticeInterimKeyRefused NoticeKind = "interim_key_refused"
	NoticeRecoveryFinished  NoticeKind = "recovery_finished"
	NoticeSnapshotInstalled NoticeKind = "snapshot_installed"
	NoticeStateDamaged      NoticeKind = "state_damaged"
	NoticeStateRepaired     NoticeKind = "state_repaired"
	NoticeCheckpointSaved   NoticeKind = "checkpoint_saved"
	NoticeLogSpillFailed    NoticeKind = "log_spill_failed"
	// NoticeCheckpointNotReopened reports that a checkpoint from before the start is no longer on the disk.
	NoticeCheckpointNotReopened NoticeKind = "checkpoint_not_reopened"
)

// Changes describes the blocks that were executed since the previous Effects, for watches (R6).
type Changes struct {
	// Sequence is the last executed block.
	Sequence uint64
	// SkippedSequence is the last block that no Effects has described, because it came with a checkpoint or snapshot.
	SkippedSequence uint64
	// Keys and AccessScopes concatenate those of each state.Execution.
	Keys         []state.ChangedKey
	AccessScopes []string
}

// ServingState is what the client-facing side of a replica needs to know.
type ServingState struct {
	// Epoch is the epoch that the replica has started.
	Epoch *membership.Epoch
	// Members lists the replicas to connect to: Epoch's member list, or Config.TrustedMembers while
	// that is later.
	Members *membership.MemberList
	// IsMemberListConfirmed reports that Members has committed a block, and so may be saved (R7).
	IsMemberListConfirmed bool
	// MemberListSteps leads from the genesis member list to that of Epoch, as far as the lists are confirmed.
	MemberListSteps []*wire.MemberListStep
	// These three are the same in every ServingState of a node.
	RequestedCheckpoints *RequestedCheckpoints
	PreparedWrites       *PreparedWrites
	LogFreshness         *LogFreshness
	// ActiveKey binds client channels (R3). It is nil while the replica must not answer.
	ActiveKey *SigningKey
}
