package consensus

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// votingState is what a replica must remember so that it never contradicts its own votes.
type votingState struct {
	view uint64
	// hasTip reports that anchor is set for this epoch and view.
	hasTip bool
	// anchor is the block whose child the next PREPARE must name: the tip at first, then the last
	// block that this replica prepared (O2).
	anchor            Reference
	hasPreparedAnchor bool
	highestSequence   uint64
}

// DurableState is what a replica's WAL and state store hold after a restart.
type DurableState struct {
	// Epoch is the epoch to resume. If Head is its barrier, HasEnded is true.
	Epoch    *membership.Epoch
	HasEnded bool
	// Head is committed and executed.
	Head Head
	// Voting and Lock are the last records of their kinds, or nil.
	Voting *wire.VotingState
	Lock   *wire.Certificate
	// Blocks are the logged blocks above Head.
	Blocks []*operation.Block
}

// NewCore resumes consensus from durable state. The core does not vote until SetSigner is called.
func NewCore(config Config, durable DurableState) (*Core, error) {
	c := &Core{
		Config:           config,
		epoch:            durable.Epoch,
		hasEnded:         durable.HasEnded,
		voting:           votingState{view: durable.Voting.GetView()},
		head:             durable.Head,
		executedSequence: durable.Head.Sequence,
		queue:            newRequestQueue(),
	}
	c.adoptMembers()
	c.commits = c.newTally()
	c.resetRound()
	if durable.Voting.GetEpoch() == c.epoch.Number && durable.Voting.GetAnchor() != nil {
		anchor, err := DecodeReference(durable.Voting.Anchor)
		if err != nil {
			return nil, fmt.Errorf("voting state: %w", err)
		}
		c.voting = votingState{
			view: durable.Voting.View, hasTip: true, anchor: anchor,
			hasPreparedAnchor: durable.Voting.HasPreparedAnchor, highestSequence: durable.Voting.HighestSequence,
		}
		if c.IsPrimary() && c.voting.highestSequence > 0 {
			c.voting.highestSequence += UnsyncedProposalCount
		}
	}
	if durable.Lock != nil && durable.Lock.GetBallot().GetEpoch() == c.epoch.Number {
		if err := c.epoch.CheckBallot(durable.Lock.Ballot, wire.Phase_PHASE_PREPARE); err != nil {
			return nil, fmt.Errorf("lock: %w", err)
		}
		c.lock, c.restoredLock = durable.Lock, getLockRank(durable.Lock)
	}
	for _, block := range durable.Blocks {
		if c.storeBlock(block) {
			c.blocks.markLogged(block)
		}
	}
	return c, nil
}

// RepeatDurableState appends the voting state and the lock again, so that the WAL segments before
// the current one can be deleted.
func (c *Core) RepeatDurableState() {
	c.saveVotingState()
	if c.lock != nil {
		c.saveLock()
	}
}

func (c *Core) saveVotingState() {
	state := &wire.VotingState{Epoch: c.epoch.Number, View: c.voting.view}
	if c.voting.hasTip {
		state.Anchor = encodeReference(c.voting.anchor)
		state.HasPreparedAnchor, state.HighestSequence = c.voting.hasPreparedAnchor, c.voting.highestSequence
	}
	c.Outbox.Append(&wire.Record{Body: &wire.Record_VotingState{VotingState: state}}, 0)
}

func (c *Core) saveLock() {
	c.Outbox.Append(&wire.Record{Body: &wire.Record_Lock{Lock: c.lock}}, 0)
}

func (c *Core) saveBlocks(blocks []*operation.Block) {
	for _, block := range blocks {
		if c.blocks.markLogged(block) {
			c.Outbox.Append(&wire.Record{Body: &wire.Record_Block{Block: block.Encoded}}, block.Sequence)
		}
	}
}

// IsAboveOwnVotes reports whether ballot is later than everything that this replica remembers
// signing. A valid signature of its own on such a ballot shows that its disk is old (C3).
func (c *Core) IsAboveOwnVotes(ballot *wire.Ballot) bool {
	highest := &wire.Ballot{Epoch: c.epoch.Number, View: c.voting.view, Sequence: c.voting.highestSequence}
	if lock := c.lock.GetBallot(); lock != nil && lock.View == highest.View {
		highest.Sequence = max(highest.Sequence, lock.Sequence)
	}
	return compareSigningOrder(ballot, highest) > 0
}

// compareSigningOrder orders ballots by epoch, view and sequence number. A VIEW-CHANGE is the
// first ballot of its view.
func compareSigningOrder(first, second *wire.Ballot) int {
	buildKey := func(ballot *wire.Ballot) [3]uint64 {
		if ballot.GetPhase() == wire.Phase_PHASE_VIEW_CHANGE {
			return [3]uint64{ballot.Epoch, ballot.View, 0}
		}
		return [3]uint64{ballot.GetEpoch(), ballot.GetView(), ballot.GetSequence()}
	}
	firstKey, secondKey := buildKey(first), buildKey(second)
	return slices.Compare(firstKey[:], secondKey[:])
}

// lockRank orders locks: by view, then by sequence number (O4). The zero value is "no lock".
type lockRank struct{ view, sequence uint64 }

func (r lockRank) compare(other lockRank) int {
	return cmp.Or(cmp.Compare(r.view, other.view), cmp.Compare(r.sequence, other.sequence))
}

func getLockRank(lock *wire.Certificate) lockRank {
	return lockRank{view: lock.GetBallot().GetView(), sequence: lock.GetBallot().GetSequence()}
}

func encodeReference(block Reference) *wire.BlockReference {
	return &wire.BlockReference{Sequence: block.Sequence, Digest: block.Digest[:]}
}

// DecodeReference converts a message field to a Reference.
func DecodeReference(block *wire.BlockReference) (Reference, error) {
	digest, err := wire.ParseDigest(block.GetDigest())
	return Reference{Sequence: block.GetSequence(), Digest: digest}, err
}
