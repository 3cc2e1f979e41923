package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const newViewDomain wire.Domain = "new-view"

// GetRequestedView returns the view that this replica asks for (V1): the next one while it suspects
// the primary, or a higher one that f+1 members ask for.
func (c *Core) GetRequestedView() uint64 {
	requestedView := c.voting.view
	if c.isSuspecting() {
		requestedView = c.findNextView()
	}
	return max(requestedView, c.FindKthHighest(c.members.GetFaultCount()+1, requestedView, (*wire.Status).GetRequestedView))
}

// synchronizeView enters the highest view that a quorum directly asks for (V1, K6).
func (c *Core) synchronizeView() {
	for {
		view := c.findQuorumView()
		if view <= c.voting.view {
			return
		}
		c.restartMonitor()
		c.queue.requeueAll(true)
		c.startRound(view)
		c.Outbox.Notify(NoticeViewEntered, c.getPrimary(), "V1", fmt.Sprintf("view=%d", view))
		c.monitorPrimary()
	}
}

// startRound begins a view, in a new epoch or in the current one.
func (c *Core) startRound(view uint64) {
	c.voting = votingState{view: view}
	c.saveVotingState()
	c.resetRound()
	c.replayFutureMessages()
}

func (c *Core) resetRound() {
	c.round = round{
		prepares:    c.newTally(),
		proposals:   map[uint64]*proposal{},
		shares:      pipelineShares{costs: map[shareKey]int{}},
		viewChanges: make([]*wire.ViewChange, len(c.peers)),
	}
	// Fetched blocks usually stay, or a fetch that outlasts a view would never finish.
	if c.blocks.unloggedBytes >= holdBytes {
		c.blocks.removeWhere(func(block storedBlock) bool { return block.getChargedBytes() > 0 })
	}
	c.abandonFetches()
}

// advanceViewChange sends VIEW-CHANGE (V2) and, on the primary, NEW-VIEW (V3).
func (c *Core) advanceViewChange() {
	// A lock of this view shows that the view has begun without this replica.
	if c.signer == nil || c.voting.hasTip || c.lock != nil && c.lock.Ballot.View == c.voting.view {
		return
	}
	if c.round.viewChange == nil {
		ballot := &wire.Ballot{Phase: wire.Phase_PHASE_VIEW_CHANGE, Epoch: c.epoch.Number, View: c.voting.view}
		if lock := c.lock.GetBallot(); lock != nil {
			ballot.LockView, ballot.Sequence, ballot.Digest = lock.View, lock.Sequence, lock.Digest
		}
		viewChange := &wire.ViewChange{Vote: c.signBallot(ballot), Lock: c.lock}
		c.round.viewChange = &wire.PeerMessage{Body: &wire.PeerMessage_ViewChange{ViewChange: viewChange}}
		c.round.viewChanges[c.Self] = viewChange
		if !c.IsPrimary() {
			c.sendAfterSync(c.getPrimary(), c.round.viewChange)
		}
	}
	if c.IsPrimary() {
		c.announceNewView()
	}
}

func (c *Core) handleViewChange(member int, viewChange *wire.ViewChange) {
	vote := viewChange.GetVote()
	if !c.checkDirectVote(member, vote, wire.Phase_PHASE_VIEW_CHANGE) || vote.Ballot.View != c.voting.view ||
		!c.IsPrimary() || c.voting.hasTip || c.round.viewChanges[member] != nil ||
		!c.verifyVote(member, vote, wire.Phase_PHASE_VIEW_CHANGE) {
		return
	}
	if !c.ChargeSignatureChecks(member, len(viewChange.Lock.GetSignatures())) {
		return
	}
	if err := c.verifyLock(vote.Ballot, viewChange.Lock); err != nil {
		c.Outbox.Reject(member, "V2", err)
		return
	}
	c.round.viewChanges[member] = viewChange
}

func getClaimedLockRank(viewChange *wire.Ballot) lockRank {
	return lockRank{view: viewChange.LockView, sequence: viewChange.Sequence}
}

// verifyLock checks that lock is the prepare certificate that a VIEW-CHANGE ballot describes.
func (c *Core) verifyLock(viewChange *wire.Ballot, lock *wire.Certificate) error {
	if getLockRank(lock) != getClaimedLockRank(viewChange) || !slices.Equal(lock.GetBallot().GetDigest(), viewChange.Digest) {
		return errors.New("the certificate is not for the highest lock that was signed")
	}
	if lock == nil {
		return nil
	}
	return c.epoch.VerifyCertificate(c.Verifier, lock, wire.Phase_PHASE_PREPARE)
}

func (c *Core) announceNewView() {
	newView := &wire.NewView{Epoch: c.epoch.Number, View: c.voting.view}
	for _, viewChange := range c.round.viewChanges {
		if viewChange == nil {
			continue
		}
		// Copies drop the unknown fields with which a member could push NEW-VIEW past its size limit.
		newView.ViewChanges = append(newView.ViewChanges, copyVote(viewChange.Vote))
		if getLockRank(viewChange.Lock).compare(getLockRank(newView.Tip)) > 0 {
			newView.Tip = CopyCertificate(viewChange.Lock)
		}
	}
	if len(newView.ViewChanges) < c.epoch.GetQuorumSize() {
		return
	}
	newView.PrimarySignature = c.signer.Sign(BuildNewViewBytes(c.epoch.ClusterID, newView))
	c.acceptNewView(newView)
	c.Outbox.broadcastAfterSync(wrapNewView(newView))
}

func wrapNewView(newView *wire.NewView) *wire.PeerMessage {
	return &wire.PeerMessage{Body: &wire.PeerMessage_NewView{NewView: newView}}
}

// BuildNewViewBytes returns the bytes that the primary's signature on a NEW-VIEW covers.
func BuildNewViewBytes(clusterID wire.Digest, newView *wire.NewView) []byte {
	tip := newView.Tip.GetBallot()
	var numbers []byte
	for _, number := range []uint64{newView.Epoch, newView.View, tip.GetSequence()} {
		numbers = binary.BigEndian.AppendUint64(numbers, number)
	}
	return wire.BuildSignedBytes(newViewDomain, clusterID, numbers, tip.GetDigest())
}

func (c *Core) handleNewView(member int, newView *wire.NewView) {
	if newView == nil || newView.Epoch != c.epoch.Number || newView.View != c.voting.view {
		return
	}
	known := c.round.newView
	if c.voting.hasTip && (known == nil || c.monitor.hasEquivocated || slices.Equal(known.Tip.GetBallot().GetDigest(), newView.Tip.GetBallot().GetDigest())) {
		return
	}
	if !c.ChargeSignatureChecks(member, 1+len(newView.ViewChanges)+len(newView.Tip.GetSignatures())) {
		return
	}
	if err := c.verifyNewView(newView); err != nil {
		c.Outbox.Reject(member, "V3", err)
		return
	}
	if c.voting.hasTip {
		c.reportEquivocation(wrapNewView(known), wrapNewView(newView))
		return
	}
	c.acceptNewView(newView)
}

func (c *Core) verifyNewView(newView *wire.NewView) error {
	signed := membership.SignedMessage{Member: uint32(c.getPrimary()), Message: BuildNewViewBytes(c.epoch.ClusterID, newView), Signature: newView.PrimarySignature}
	if err := c.epoch.VerifySignature(c.Verifier, signed); err != nil {
		return err
	}
	var entries []membership.SignedMessage
	var highest *wire.Ballot
	for _, vote := range newView.ViewChanges {
		ballot := vote.GetBallot()
		if err := c.epoch.CheckBallot(ballot, wire.Phase_PHASE_VIEW_CHANGE); err != nil {
			return err
		}
		if ballot.View != newView.View {
			return fmt.Errorf("VIEW-CHANGE has view %d, expected %d", ballot.View, newView.View)
		}
		if highest == nil || getClaimedLockRank(ballot).compare(getClaimedLockRank(highest)) > 0 {
			highest = ballot
		}
		entries = append(entries, membership.SignedMessage{Member: vote.Member, Message: membership.BuildBallotBytes(c.epoch.ClusterID, ballot), Signature: vote.Signature})
	}
	if err := c.epoch.VerifyQuorum(c.Verifier, entries); err != nil {
		return err
	}
	return c.verifyLock(highest, newView.Tip)
}

func (c *Core) acceptNewView(newView *wire.NewView) {
	tip := Reference{Sequence: c.epoch.ParentSequence, Digest: c.epoch.ParentDigest}
	if newView.Tip != nil {
		tip = getBallotBlock(newView.Tip.Ballot)
	}
	c.round.newView = newView
	// The epoch's parent block needs no vote.
	c.voting.hasTip, c.voting.anchor, c.voting.hasPreparedAnchor = true, tip, newView.Tip == nil
	c.saveVotingState()
}

func copyBallot(ballot *wire.Ballot) *wire.Ballot {
	return &wire.Ballot{Phase: ballot.Phase, Epoch: ballot.Epoch, View: ballot.View, Sequence: ballot.Sequence, Digest: slices.Clone(ballot.Digest), LockView: ballot.LockView}
}

func copyVote(vote *wire.Vote) *wire.Vote {
	return &wire.Vote{Ballot: copyBallot(vote.Ballot), Member: vote.Member, Signature: slices.Clone(vote.Signature)}
}

// CopyCertificate copies a verified certificate without its unknown fields.
func CopyCertificate(certificate *wire.Certificate) *wire.Certificate {
	result := &wire.Certificate{Ballot: copyBallot(certificate.Ballot)}
	for _, entry := range certificate.Signatures {
		result.Signatures = append(result.Signatures, &wire.MemberSignature{Member: entry.Member, Signature: slices.Clone(entry.Signature)})
	}
	return result
}
