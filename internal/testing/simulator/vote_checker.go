package simulator

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// votePosition orders votes, locks and voting states.
type votePosition struct {
	epoch, view, sequence uint64
}

func getBallotPosition(ballot *wire.Ballot) votePosition {
	return votePosition{ballot.GetEpoch(), ballot.GetView(), ballot.GetSequence()}
}

func (p votePosition) compare(other votePosition) int {
	return cmp.Or(cmp.Compare(p.epoch, other.epoch), cmp.Compare(p.view, other.view), cmp.Compare(p.sequence, other.sequence))
}

func (p votePosition) isBefore(other votePosition) bool { return p.compare(other) < 0 }

// durableState summarizes the synced records of one WAL.
type durableState struct {
	voting, lock      votePosition
	committedSequence uint64
	blocks            map[wire.Digest]bool
	// checkpoints holds the sequence numbers of the latest record's digests.
	checkpoints []uint64
}

func (s *Simulation) addDurableRecord(state *durableState, record *wire.Record) {
	switch body := record.Body.(type) {
	case *wire.Record_Block:
		if block := s.ledger.addBlock(body.Block); block != nil {
			state.blocks[block.Digest] = true
		}
	case *wire.Record_VotingState:
		state.voting = votePosition{body.VotingState.Epoch, body.VotingState.View, body.VotingState.HighestSequence}
	case *wire.Record_ReplicaState:
		state.checkpoints = nil
		for _, checkpoint := range slices.Concat(body.ReplicaState.Checkpoints, body.ReplicaState.EchoedCheckpoints) {
			state.checkpoints = append(state.checkpoints, checkpoint.Sequence)
		}
	case *wire.Record_Lock:
		state.lock = getBallotPosition(body.Lock.GetBallot())
	case *wire.Record_Commit:
		state.committedSequence = max(state.committedSequence, body.Commit.GetBallot().GetSequence())
	}
}

// voteSlot names the one ballot that a correct member may sign for it.
type voteSlot struct {
	phase    wire.Phase
	position votePosition
}

// epochVotes summarizes a member's votes in one epoch.
type epochVotes struct {
	highestView                   uint64
	highestPrepare, highestCommit *wire.Ballot
}

// voteHistory holds every vote that a member has sent, across crashes and lost disks.
type voteHistory struct {
	ballots map[voteSlot]*wire.Ballot
	tips    map[votePosition][]byte
	epochs  map[uint64]*epochVotes
	// firstCheckedEpoch excludes the epochs in which an undetected rollback made the member faulty.
	firstCheckedEpoch uint64
}

func newVoteHistory() *voteHistory {
	return &voteHistory{ballots: map[voteSlot]*wire.Ballot{}, tips: map[votePosition][]byte{}, epochs: map[uint64]*epochVotes{}}
}

// getOwnVote returns the sender's vote in a message, or nil.
func getOwnVote(message *wire.PeerMessage) *wire.Vote {
	switch body := message.Body.(type) {
	case *wire.PeerMessage_Proposal:
		return body.Proposal.GetVote()
	case *wire.PeerMessage_Prepare:
		return body.Prepare.GetVote()
	case *wire.PeerMessage_Commit:
		return body.Commit
	case *wire.PeerMessage_ViewChange:
		return body.ViewChange.GetVote()
	default:
		return nil
	}
}

// checkSentMessage checks one message of a correct replica.
func (s *Simulation) checkSentMessage(sender *process, message *wire.PeerMessage) {
	if status := message.GetStatus(); status != nil {
		s.checkStatus(sender, status)
	}
	if answer := message.GetExecutedAnswer(); len(answer.GetDigest()) > 0 {
		s.checkBlockReference(sender, answer)
		s.checkExecutionIsDurable(sender, answer.Sequence)
	}
	if response := message.GetLogResponse(); response != nil {
		s.checkDecisionIsDurable(sender, response.Commit.GetBallot().GetSequence())
	}
	if newView := message.GetNewView(); newView != nil {
		s.checkNewView(sender, newView)
	}
	if vote := getOwnVote(message); vote != nil && int(vote.Member) == sender.member {
		s.checkVote(sender, vote)
	}
}

// checkNewView requires the tip to be the highest lock of a quorum, and a correct primary to announce
// one tip per epoch and view (V3). A replica relays only what it has accepted.
func (s *Simulation) checkNewView(sender *process, newView *wire.NewView) {
	var highest votePosition
	signers := map[uint32]bool{}
	for _, vote := range newView.ViewChanges {
		if ballot := vote.Ballot; ballot.Epoch == newView.Epoch && ballot.View == newView.View && s.isSignedByVotingKey(ballot, vote.Member, vote.Signature) {
			signers[vote.Member] = true
			if lock := (votePosition{0, ballot.LockView, ballot.Sequence}); highest.isBefore(lock) {
				highest = lock
			}
		}
	}
	tip := newView.Tip.GetBallot()
	if !s.isQuorum(newView.Epoch, len(signers)) || highest != (votePosition{0, tip.GetView(), tip.GetSequence()}) {
		s.failf(RuleConflictingVotes, "%s sent a NEW-VIEW for view=%d with tip %s, signer_count=%d and highest lock %+v", sender.name, newView.View, formatBallot(tip), len(signers), highest)
	}
	if tip != nil {
		s.checkCertificate(sender, newView.Tip, wire.Phase_PHASE_PREPARE)
	}
	history, position := sender.company.votes, votePosition{epoch: newView.Epoch, view: newView.View}
	if s.ledger.getMembers(newView.Epoch).GetPrimary(newView.View) != sender.member || newView.Epoch < history.firstCheckedEpoch {
		return
	}
	if earlier, isKnown := history.tips[position]; isKnown && !bytes.Equal(earlier, tip.GetDigest()) {
		s.failf(RuleConflictingVotes, "%s announced tips %s and %s in epoch=%d view=%d", sender.name, formatDigest(earlier), formatDigest(tip.GetDigest()), newView.Epoch, newView.View)
	}
	history.tips[position] = tip.GetDigest()
}

// checkCommittableBlock finds a fork before it happens. A block is committable once the Byzantine
// members could complete its COMMIT quorum, and every PREPARE of a later view must then agree with
// it. An epoch that has ended is exempt: with its retired keys, liars can forge a NEW-VIEW (K6).
func (s *Simulation) checkCommittableBlock(sender *process, ballot *wire.Ballot) {
	committable := s.committableBallot
	switch {
	case ballot.Phase == wire.Phase_PHASE_COMMIT:
		key := string(wire.Encode(ballot))
		if s.commitCounts[key]++; s.isQuorum(ballot.Epoch, s.commitCounts[key]+s.countByzantineVoters(ballot.Epoch)) {
			s.committableBallot = selectHigherBallot(committable, ballot)
		}
	case ballot.Phase != wire.Phase_PHASE_PREPARE || committable == nil || ballot.Epoch < s.startedEpoch:
	case ballot.Epoch == committable.Epoch && ballot.View > committable.View:
		if ballot.Sequence < committable.Sequence || !s.ledger.areOnOneChain(committable, ballot) {
			s.failf(RuleFork, "%s signed %s, which does not extend the committable %s", sender.name, formatBallot(ballot), formatBallot(committable))
		}
	}
}

func (s *Simulation) checkVote(sender *process, vote *wire.Vote) {
	history, ballot := sender.company.votes, vote.Ballot
	if ballot.Epoch < history.firstCheckedEpoch {
		return
	}
	slot := voteSlot{ballot.Phase, getBallotPosition(ballot)}
	if ballot.Phase == wire.Phase_PHASE_VIEW_CHANGE {
		slot.position.sequence = 0
	}
	if earlier := history.ballots[slot]; earlier != nil {
		if !bytes.Equal(earlier.Digest, ballot.Digest) || earlier.Sequence != ballot.Sequence || earlier.LockView != ballot.LockView {
			s.failf(RuleConflictingVotes, "%s signed %s and %s", sender.name, formatBallot(earlier), formatBallot(ballot))
		}
		return
	}
	history.ballots[slot] = ballot
	if !s.isSignedByVotingKey(ballot, vote.Member, vote.Signature) {
		s.failf(RuleRetiredKey, "%s signed %s with a key that is not its active key in that epoch", sender.name, formatBallot(ballot))
	}
	s.checkVoteIsDurable(sender, ballot)
	s.checkCommittableBlock(sender, ballot)
	if history.epochs[ballot.Epoch] == nil {
		history.epochs[ballot.Epoch] = &epochVotes{}
	}
	s.checkVoteOrder(sender, history.epochs[ballot.Epoch], ballot)
}

// checkVoteIsDurable requires the records of O2, O4 and V2 to be synced when a vote first leaves.
func (s *Simulation) checkVoteIsDurable(sender *process, ballot *wire.Ballot) {
	durable, position := &sender.durable, getBallotPosition(ballot)
	var isDurable bool
	switch ballot.Phase {
	case wire.Phase_PHASE_PREPARE:
		hasBlock := durable.blocks[wire.Digest(ballot.Digest)] || sender.isDecisionDurable(ballot.Sequence)
		isDurable = hasBlock && !durable.voting.isBefore(position)
	case wire.Phase_PHASE_COMMIT:
		isDurable = !durable.lock.isBefore(position)
	default:
		isDurable = !durable.voting.isBefore(votePosition{epoch: ballot.Epoch, view: ballot.View})
	}
	if !isDurable {
		s.failf(RuleUnsyncedVote, "%s sent %s with synced voting_state=%+v lock=%+v", sender.name, formatBallot(ballot), durable.voting, durable.lock)
	}
}

// checkVoteOrder checks a new vote against the member's earlier votes in the same epoch.
func (s *Simulation) checkVoteOrder(sender *process, votes *epochVotes, ballot *wire.Ballot) {
	if ballot.View < votes.highestView {
		s.failf(RuleConflictingVotes, "%s signed %s after a vote in view %d", sender.name, formatBallot(ballot), votes.highestView)
	}
	votes.highestView = max(votes.highestView, ballot.View)
	switch ballot.Phase {
	case wire.Phase_PHASE_PREPARE:
		earlier := votes.highestPrepare
		if earlier != nil && earlier.View == ballot.View && !s.ledger.areOnOneChain(earlier, ballot) {
			if s.ledger.isSupersededByCommit(earlier, ballot) {
				earlier = nil
			} else {
				s.failf(RuleConflictingVotes, "%s signed %s and %s, which are not on one chain", sender.name, formatBallot(earlier), formatBallot(ballot))
			}
		}
		votes.highestPrepare = selectHigherBallot(earlier, ballot)
	case wire.Phase_PHASE_COMMIT:
		votes.highestCommit = selectHigherBallot(votes.highestCommit, ballot)
	default:
		lock, commit := votePosition{ballot.Epoch, ballot.LockView, ballot.Sequence}, votes.highestCommit
		if commit != nil && commit.View < ballot.View && lock.isBefore(getBallotPosition(commit)) {
			s.failf(RuleConflictingVotes, "%s signed %s, whose lock is below its earlier %s", sender.name, formatBallot(ballot), formatBallot(commit))
		}
	}
}

func selectHigherBallot(earlier, later *wire.Ballot) *wire.Ballot {
	if earlier != nil && getBallotPosition(later).isBefore(getBallotPosition(earlier)) {
		return earlier
	}
	return later
}
