// Package consensus orders blocks: PBFT's three phases over a hash chain, view changes, and the
// hand-over between epochs. It is deterministic and performs no I/O. Rule numbers refer to
// docs/internals/protocol.md.
package consensus

import (
	"time"

	"github.com/rivenmoor/heptad/internal/core/pacemaker"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Reference names a block.
type Reference struct {
	Sequence uint64
	Digest   wire.Digest
}

// Head is the last committed block.
type Head struct {
	Reference
	Time int64
	// Commit is the block's certificate, if the replica has it.
	Commit                *wire.Certificate
	hasMembershipCommands bool
}

// Decision is a run of committed blocks and the commit certificate of the last one.
type Decision struct {
	Blocks []*operation.Block
	Commit *wire.Certificate
}

// Config is what a Core needs from the replica around it.
type Config struct {
	Self int
	// TrustedMembers is a recent member list of this cluster. While the epoch's list is older, it
	// decides whose statements count, and the caller sets no signer.
	TrustedMembers *membership.MemberList
	MaxClockSkew   time.Duration
	// FirstBlockRules is the revision that the genesis record names.
	FirstBlockRules rules.Revision
	// CoreCount is the number of the replica's cores, or zero if it is unknown.
	CoreCount int
	// IsSaturated, if not nil, reports that client requests have lately taken all of the replica's CPU.
	IsSaturated func() bool
	Verifier    *signature.Verifier
	Clock       *Clock
	Outbox      *Outbox
	// HandlePrepare, if not nil, receives each block before the replica's vote for it can be sent.
	HandlePrepare func(*operation.Block)
	// HandleDecision receives decisions in order. Their records are appended but not yet durable.
	HandleDecision func(Decision)
	// ReleaseDecisions allows the caller to execute and expose the blocks up to sequence (O5).
	ReleaseDecisions func(sequence uint64)
}

// Core is one replica's part in consensus. The caller passes it input, then calls Advance.
type Core struct {
	Config
	// PeerVotes outlasts bindings, and the caller restores it after a restart.
	PeerVotes PeerVotes

	epoch *membership.Epoch
	// members is the later of the epoch's member list and TrustedMembers.
	members *membership.MemberList
	// signer holds the member's active key in epoch, and is nil while the replica must not vote.
	signer signature.Signer
	// minRules is the highest revision that RaiseRules has taken.
	minRules rules.Revision
	// hasEnded reports that head is an executed barrier.
	hasEnded bool
	// isPaused blocks commits while the caller replaces the state with a snapshot.
	isPaused bool

	// voting and lock are durable.
	voting votingState
	lock   *wire.Certificate
	// lockIndex is the WAL record that first held lock, or 0 if an earlier process wrote it.
	lockIndex uint64
	// restoredLock is the lock from before a restart, lowered to any block that a later view commits.
	restoredLock lockRank

	head             Head
	executedSequence uint64
	nextTimerTime    int64
	backlog          backlog

	blocks  blockStore
	fetches []*fetch
	// fetchSource is asked first for a required block. lastFetchedParent is that of the last fetched one.
	fetchSource          int
	lastFetchedParent    Reference
	isReceivingAncestors bool
	logFetchSequence     uint64

	commits tally
	round   round
	peers   []peer
	// statuses holds the direct statements that count toward thresholds, by member.
	statuses  []*wire.Status
	pacemaker pacemaker.Pacemaker
	// diskLatency is how long this replica currently takes to sync or execute a block.
	diskLatency time.Duration
	// verificationTime is the longest among the proposals prepared since TakeVerificationTime.
	verificationTime    time.Duration
	isCheckpointLagging bool
	arePreparesPaused   bool

	queue   *requestQueue
	inline  inlinePolicy
	monitor primaryMonitor
}

// round is the volatile state of one epoch and view.
type round struct {
	prepares tally
	// proposals holds the primary's PREPARE for each uncommitted sequence number.
	proposals map[uint64]*proposal
	// sentVotes holds this replica's recent votes, for resending (O7).
	sentVotes []sentVote
	// viewChange is this replica's; viewChanges are those that it collects as the primary.
	viewChange       *wire.PeerMessage
	viewChanges      []*wire.ViewChange
	newView          *wire.NewView
	lastProposalTime time.Time
	lastRequestCount int
	shares           pipelineShares
	// hasRejectedProposal limits the notices about an invalid proposal to one.
	hasRejectedProposal bool
}

type proposal struct {
	*wire.Vote
	arrivalTime      time.Time
	verificationTime time.Duration
}

// Message is a peer's message with its blocks and requests decoded and their signatures checked.
type Message struct {
	*wire.PeerMessage
	Blocks   []*operation.Block
	Requests []*operation.Request
	// RequestDigests are those of a Forward or a BodyRequest.
	RequestDigests []wire.Digest
	// CompactBlock replaces Blocks in a compact proposal.
	CompactBlock *operation.CompactBlock
	// VerificationTime is how long this replica took to decode and verify the message, if measured.
	VerificationTime time.Duration
}

// HandleMessage takes a message that member sent on a bound channel (K6).
func (c *Core) HandleMessage(member int, message Message) {
	if c.deferFutureMessage(member, message) {
		return
	}
	switch body := message.Body.(type) {
	case *wire.PeerMessage_Proposal:
		c.handleProposal(member, body.Proposal.GetVote(), message)
	case *wire.PeerMessage_Prepare:
		c.handlePrepare(member, body.Prepare.GetVote(), body.Prepare.GetPrimarySignature())
	case *wire.PeerMessage_Commit:
		c.handleCommit(member, body.Commit)
	case *wire.PeerMessage_ViewChange:
		c.handleViewChange(member, body.ViewChange)
	case *wire.PeerMessage_NewView:
		c.handleNewView(member, body.NewView)
	case *wire.PeerMessage_Equivocation:
		c.handleEquivocation(member, body.Equivocation)
	case *wire.PeerMessage_Forward:
		c.handleForward(member, body.Forward.GetCommittedSequence(), message)
	case *wire.PeerMessage_BodyRequest:
		c.handleBodyRequest(member, message.RequestDigests)
	case *wire.PeerMessage_BlockResponse:
		c.handleFetchedBlock(member, message.Blocks[0])
	case *wire.PeerMessage_MissingBodies:
		c.handleFetchedBodies(member, body.MissingBodies.GetBlock(), message.Requests)
	}
}

// Advance takes every step that the input so far allows.
func (c *Core) Advance() {
	c.advancePacemaker()
	c.commitBlocks()
	c.monitorPrimary()
	c.synchronizeView()
	c.advanceViewChange()
	// Each phase can enable an earlier one: a commit opens the window for the next vote.
	for {
		head, anchor := c.head.Reference, c.voting.anchor
		c.completeCompactBlocks()
		c.prepareBlocks()
		c.lockBlocks()
		c.commitBlocks()
		c.proposeBlock()
		if head == c.head.Reference && anchor == c.voting.anchor {
			break
		}
	}
	c.forwardRequests()
	c.sendFetches()
	c.monitor.bottleneck = c.findBottleneck()
}

// SetSigner starts voting with the member's active key of the current epoch, or stops it if
// signer is nil.
func (c *Core) SetSigner(signer signature.Signer) {
	c.advancePacemaker()
	// A member that has sent nothing yet is silent from now on, since this replica has heard a quorum (C4).
	for member := range c.peers {
		if c.signer == nil && c.peers[member].status == nil {
			c.peers[member].messageTime = c.Clock.getRunningTime()
		}
	}
	c.signer = signer
}

// GetEpoch returns the epoch that the replica has started.
func (c *Core) GetEpoch() *membership.Epoch { return c.epoch }

// GetMembers returns the member list whose statements count toward thresholds.
func (c *Core) GetMembers() *membership.MemberList { return c.members }

// GetConfirmationSize returns how many members must state a block, a checkpoint or a later member list (C1).
func (c *Core) GetConfirmationSize() int { return c.members.GetConfirmationSize() }

// GetView returns the view that the replica has entered.
func (c *Core) GetView() uint64 { return c.voting.view }

// GetHead returns the last committed block.
func (c *Core) GetHead() Head { return c.head }

// GetQueuedRequestCount returns the number of requests that wait for a commit.
func (c *Core) GetQueuedRequestCount() int { return len(c.queue.entries) }

// FindEarliestArrival returns when a gateway first delivered a request of an uncommitted block, or else now.
func (c *Core) FindEarliestArrival(block *operation.Block) time.Time {
	earliestTime := c.Clock.Now
	for _, request := range block.Requests {
		entry := c.queue.entries[request.Digest]
		if entry != nil && !entry.arrivalTime.IsZero() && entry.arrivalTime.Before(earliestTime) {
			earliestTime = entry.arrivalTime
		}
	}
	return earliestTime
}

func (c *Core) getPrimary() int { return c.epoch.GetPrimary(c.voting.view) }

// IsPrimary reports whether this replica is the primary of its view.
func (c *Core) IsPrimary() bool { return c.getPrimary() == c.Self }

func (c *Core) signBallot(ballot *wire.Ballot) *wire.Vote {
	return membership.SignBallot(c.epoch.ClusterID, c.Self, c.signer, ballot)
}

func (c *Core) buildBallot(phase wire.Phase, view uint64, block Reference) *wire.Ballot {
	return &wire.Ballot{Phase: phase, Epoch: c.epoch.Number, View: view, Sequence: block.Sequence, Digest: block.Digest[:]}
}

// getBallotBlock returns the block of a ballot that passed Epoch.CheckBallot and names one.
func getBallotBlock(ballot *wire.Ballot) Reference {
	return Reference{Sequence: ballot.Sequence, Digest: wire.Digest(ballot.Digest)}
}

func getBlockReference(block *operation.Block) Reference {
	return Reference{Sequence: block.Sequence, Digest: block.Digest}
}
