package proxy

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// minVoteInterval bounds the signatures that one twin makes.
	minVoteInterval = 5 * time.Millisecond
	// statusesPerRetiredBinding is how often a twin binds with a retired key in mode forge.
	statusesPerRetiredBinding = 10
	replayDelay               = 200 * time.Millisecond
	maxReplayedRequestCount   = 16
)

// twin is a second instance of a Byzantine member, which one victim hears in place of the real one.
type twin struct {
	fault          *activeFault
	member, victim int
	forger         *blockForger

	output       atomic.Pointer[transport.Conn] // Nil while disconnected.
	victimStatus atomic.Pointer[wire.Status]

	mutex        sync.Mutex // Held while a message is handled.
	statusCount  int
	lastVoteTime time.Time
}

// runConnection keeps one bound connection to the victim until it fails.
func (t *twin) runConnection() {
	conn, err := t.fault.dialMember(t.victim)
	if err != nil {
		return
	}
	defer context.AfterFunc(t.fault.ctx, conn.Close)()
	defer conn.Close()
	if conn.Send(t.buildBinding(conn, t.fault.identities[t.member].signing)) == nil {
		t.output.Store(conn)
		defer t.output.Store(nil)
		_, _ = conn.ReadFrame() // A receiver sends no message, so this returns only an error.
	}
}

func (t *twin) buildBinding(conn *transport.Conn, signing *certifiedKey) *wire.PeerMessage {
	return &wire.PeerMessage{Body: &wire.PeerMessage_Binding{Binding: t.fault.signBinding(conn, t.fault.identities[t.member].channel, signing)}}
}

// sendMessages counts one effect of the given kind, unless kind is empty.
func (t *twin) sendMessages(kind string, messages ...transport.Message) {
	if conn := t.output.Load(); conn != nil && conn.Send(messages...) == nil && kind != "" {
		t.fault.countEffect(kind)
	}
}

// receiveMessages reads what the victim sends to the Byzantine member.
func (t *twin) receiveMessages(conn *transport.Conn) {
	for {
		frame, err := conn.ReadFrame()
		if err != nil {
			return
		}
		if message, err := wire.DecodePeerMessage(frame); err == nil {
			t.handleMessage(message)
		}
	}
}

func (t *twin) handleMessage(message *wire.PeerMessage) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch body := message.Body.(type) {
	case *wire.PeerMessage_Binding:
		if t.fault.Mode == workload.ModeReplay {
			t.replayBinding(body.Binding)
		}
	case *wire.PeerMessage_Status:
		t.handleStatus(body.Status)
	case *wire.PeerMessage_Proposal:
		t.handleVote(body.Proposal.GetVote(), body.Proposal.GetBlock())
	case *wire.PeerMessage_Prepare:
		t.handleVote(body.Prepare.GetVote(), nil)
	case *wire.PeerMessage_ExecutedAnswer:
		t.forger.recordExecution(body.ExecutedAnswer)
	case *wire.PeerMessage_LogRequest:
		if response, kind := t.forger.forgeLog(t.victimStatus.Load(), body.LogRequest.GetFirstSequence()); response != nil {
			t.sendMessages(kind, &wire.PeerMessage{Body: &wire.PeerMessage_LogResponse{LogResponse: response}})
		}
	case *wire.PeerMessage_ExecutedQuery:
		if reference := t.forger.findForgedBlock(body.ExecutedQuery); reference != nil {
			t.sendMessages("forged_confirmation", &wire.PeerMessage{Body: &wire.PeerMessage_ExecutedAnswer{ExecutedAnswer: reference}})
		}
	}
}

// handleStatus claims to be one block ahead of the victim, in the victim's own epoch and view.
func (t *twin) handleStatus(received *wire.Status) {
	t.victimStatus.Store(received)
	t.statusCount++
	status := &wire.Status{
		Epoch: received.GetEpoch(), View: received.GetView(), RequestedView: received.GetView(), HasTip: true, IsSynchronized: true,
		CommittedSequence: received.GetCommittedSequence(), ExecutedSequence: received.GetExecutedSequence(), LogStartSequence: 1,
		WallTimeNs: time.Now().UnixNano(),
	}
	message := &wire.PeerMessage{Body: &wire.PeerMessage_Status{Status: status}}
	if t.fault.Mode == workload.ModeReplay {
		t.sendMessages("", message)
		return
	}
	status.CommittedSequence++
	status.ExecutedSequence = status.CommittedSequence
	if t.fault.Mode == workload.ModeForge && t.statusCount%statusesPerRetiredBinding == 0 {
		if conn, retired := t.output.Load(), t.fault.keys.findRetiredKey(t.member, status.Epoch); conn != nil && retired != nil {
			t.sendMessages("retired_key_binding", t.buildBinding(conn, retired), message, t.buildBinding(conn, t.fault.identities[t.member].signing))
		}
	}
	// The answers give the parent digest of a forged block, and show whether one was executed.
	for _, sequence := range []uint64{t.forger.getForgedSequence(), received.GetExecutedSequence()} {
		t.sendMessages("", &wire.PeerMessage{Body: &wire.PeerMessage_ExecutedQuery{ExecutedQuery: sequence}})
	}
	t.sendMessages("forged_status", message)
}

// handleVote reacts to the victim's PREPARE. block is nil unless the victim is the primary.
func (t *twin) handleVote(vote *wire.Vote, block []byte) {
	if vote.GetBallot() == nil || time.Since(t.lastVoteTime) < minVoteInterval {
		return
	}
	t.lastVoteTime = time.Now()
	switch t.fault.Mode {
	case workload.ModeForge:
		t.sendMixedVotes(vote.Ballot)
	case workload.ModeReplay:
		time.AfterFunc(replayDelay, func() { t.replayVote(vote, block) })
	}
}

// sendMixedVotes sends COMMITs under old and new keys. They precede the correct members' COMMITs,
// so the victim has no quorum yet and must examine each.
func (t *twin) sendMixedVotes(prepared *wire.Ballot) {
	f := t.fault
	sendCommit := func(kind string, member int, key *certifiedKey, epochNumber uint64) {
		ballot := &wire.Ballot{Phase: wire.Phase_PHASE_COMMIT, Epoch: epochNumber, View: prepared.View, Sequence: prepared.Sequence, Digest: prepared.Digest}
		t.sendMessages(kind, &wire.PeerMessage{Body: &wire.PeerMessage_Commit{Commit: membership.SignBallot(f.genesis.ClusterID, member, key.Signer, ballot)}})
	}
	if retired := f.keys.findRetiredKey(t.member, prepared.Epoch); retired != nil {
		sendCommit("old_key_vote", t.member, retired, prepared.Epoch)
		sendCommit("old_epoch_vote", t.member, retired, prepared.Epoch-1)
	} else {
		sendCommit("unknown_key_vote", t.member, f.identities[t.member].signing, prepared.Epoch)
	}
	if active := f.keys.findActiveKey(t.member, prepared.Epoch, true); active != nil {
		sendCommit("new_key_vote", t.member, active, prepared.Epoch)
	}
	other := f.selectCorrectMember(t.victim)
	key, _ := f.findBestKey(other, prepared.Epoch)
	sendCommit("relayed_vote", other, key, prepared.Epoch)
}

// replayVote returns the victim's own vote on the twin's channel. It also has a primary order again
// the requests that it has just ordered.
func (t *twin) replayVote(vote *wire.Vote, encodedBlock []byte) {
	t.sendMessages("replayed_vote", &wire.PeerMessage{Body: &wire.PeerMessage_Prepare{Prepare: &wire.Prepare{Vote: vote}}})
	var block wire.Block
	if block.UnmarshalVTUnsafe(encodedBlock) != nil || len(block.Requests) == 0 {
		return
	}
	forward := &wire.Forward{Requests: block.Requests[:min(len(block.Requests), maxReplayedRequestCount)], CommittedSequence: math.MaxUint64}
	t.sendMessages("replayed_requests", &wire.PeerMessage{Body: &wire.PeerMessage_Forward{Forward: forward}})
}

// replayBinding offers the victim's valid binding to other replicas, on new connections.
func (t *twin) replayBinding(binding *wire.Binding) {
	go repeatUntilDone(t.fault.ctx, impostorInterval, func() {
		t.fault.offerBinding(t.fault.selectCorrectMember(t.victim), "replayed_binding", func(*transport.Conn) *wire.Binding { return binding })
	})
}
