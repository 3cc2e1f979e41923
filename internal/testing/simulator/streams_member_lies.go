//go:build streams

package simulator

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// connectionLies is what a liar remembers of a client connection.
type connectionLies struct {
	// frames holds the frames of reads that await a reply, by request ID.
	frames map[uint64]*wire.ReadFrame
	// epoch is the last record that a lie has put on the connection.
	epoch *membership.Epoch
}

// observeClientMessage takes a message that reached a Byzantine member.
func (a *adversary) observeClientMessage(c *clientConnection, encoded []byte) {
	s, message := a.simulation, &wire.ClientMessage{}
	if message.UnmarshalVTUnsafe(encoded) != nil {
		return
	}
	if frame := message.GetRead(); frame != nil {
		if c.lies.frames == nil {
			c.lies.frames = map[uint64]*wire.ReadFrame{}
		}
		c.lies.frames[message.RequestId] = frame
	}
	if request, err := operation.DecodeRequest(message.GetWrite(), s.genesis.ClusterID, s.verifier); err == nil {
		a.earlierRequests = rememberElement(a.random, a.earlierRequests, request)
		if a.replyStrategy == forgeReplies && a.isLyingToClients(c.socket.owner) {
			a.forgeWriteReply(c, message.RequestId, request)
		}
	}
}

// forgeWriteReply needs no consensus, so it precedes every true reply.
func (a *adversary) forgeWriteReply(c *clientConnection, requestID uint64, request *operation.Request) {
	s := a.simulation
	epoch := s.ledger.getLatestEpoch()
	reply := buildForgedWriteReply(epoch, s.model.observedSequence+1, request)
	a.signWriteReply(c.socket.owner.member, epoch, reply)
	a.bindToEpoch(c, epoch)
	c.queueLie(&wire.ReplicaMessage{RequestId: requestID, Body: &wire.ReplicaMessage_WriteReply{WriteReply: reply}})
	c.socket.Flush()
}

func (c *clientConnection) queueLie(message *wire.ReplicaMessage) {
	if !c.socket.isClosed {
		c.socket.unflushed = append(c.socket.unflushed, wire.Encode(message))
	}
}

// bindToEpoch sends an epoch record, and a binding with the liar's active key in that epoch.
func (a *adversary) bindToEpoch(c *clientConnection, epoch *membership.Epoch) {
	s, liar := a.simulation, c.socket.owner
	key, isKnown := s.signers[string(epoch.GetActiveKey(liar.member))]
	if !isKnown || c.lies.epoch != nil && c.lies.epoch.Digest == epoch.Digest {
		return
	}
	c.lies.epoch = epoch
	binding := membership.SignBinding(s.genesis.ClusterID, c.exporter, liar.credentials.Channel, key)
	c.queueLie(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_NextBinding{NextBinding: binding}})
	c.queueLie(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Epoch{Epoch: epoch.Encoded}})
}

// alterReplicaMessage returns what a liar sends to a host instead of a message of its front end.
func (a *adversary) alterReplicaMessage(c *clientConnection, encoded []byte) [][]byte {
	liar, message := c.socket.owner, &wire.ReplicaMessage{}
	_ = message.UnmarshalVTUnsafe(encoded) // The front end has just encoded it.
	frame := c.lies.frames[message.RequestId]
	if delete(c.lies.frames, message.RequestId); message.GetBinding() != nil {
		c.lies.epoch = nil
	}
	isReply := message.GetReadReply() != nil || message.GetReadUpdate() != nil || message.GetWriteReply() != nil
	if !isReply && (a.replyStrategy != varyReplies || a.random.drawBool(0.7)) || !a.isLyingToClients(liar) {
		return [][]byte{encoded}
	}
	switch reply := message.GetWriteReply(); {
	case a.replyStrategy == withholdReplies, a.replyStrategy == forgeReplies && reply != nil:
		return nil
	case a.replyStrategy == varyReplies && a.random.drawBool(0.1):
		reason := wire.RefusalReason(a.random.IntN(int(wire.RefusalReason_REFUSAL_REASON_INTERNAL_ERROR) + 1))
		reason = drawElement(
			a.random,
			reason,
			reason,
			wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED,
			wire.RefusalReason_REFUSAL_REASON_HISTORY_CHANGED,
		)
		message.Body = &wire.ReplicaMessage_Refusal{Refusal: varyMessage(a, &wire.Refusal{Reason: reason})}
	case a.replyStrategy == varyReplies:
		if message = varyMessage(a, message); message.GetWriteReply() != nil && a.random.drawBool(0.8) {
			a.signWriteReply(liar.member, liar.node.GetServingState().Epoch, message.GetWriteReply())
		}
	case a.replyStrategy == replayReplies && reply != nil:
		reply.Signature = a.mutateBytes(reply.Signature)
	case frame != nil && reply == nil:
		a.alterAnswer(c, frame, message.GetReadReply().Answers[0])
		if a.replyStrategy == stateFutureFloors && !frame.IncludesResults {
			a.simulation.scheduleAfter(a.random.drawDuration(0, 500*time.Millisecond), func() {
				c.queueLie(message)
				c.socket.Flush()
			})
			return nil
		}
	}
	return [][]byte{wire.Encode(message)}
}

// alterAnswer replaces each statement of a liar's answer, and adds the results even if nobody asked for them.
func (a *adversary) alterAnswer(c *clientConnection, frame *wire.ReadFrame, answer *wire.FrameAnswer) {
	source := a.selectAnswerSource(c.socket.owner)
	if a.replyStrategy == copyLaggingReplica {
		epoch := source.node.GetServingState().Epoch
		answer.EpochDigest = epoch.Digest[:]
		a.bindToEpoch(c, epoch)
	}
	answer.Sequence = a.selectFalseSequence(source, answer.Sequence)
	reads, _ := wire.SplitPacked(nil, frame.Reads) // The front end has answered the frame.
	var results []byte
	answer.Statements = slices.Clone(answer.Statements)
	for position := range answer.GetStatementCount() {
		var result []byte
		if index := wire.GetSelectedIndex(answer.Selection, position); index < len(reads) {
			if lie := a.buildReadAnswer(c, source, reads[index]); lie != nil {
				digest := operation.ComputeResultDigest(lie.Result)
				*answer.GetStatement(position), result = wire.NewStatement(lie.LastChange, digest[:]), lie.Result
			}
		}
		results = protowire.AppendBytes(results, result)
	}
	answer.Results = results
}

// buildReadAnswer returns nil if source cannot answer the read.
func (a *adversary) buildReadAnswer(c *clientConnection, source *process, encoded []byte) *wire.ReadAnswer {
	read := &wire.Read{}
	_ = read.UnmarshalVT(encoded) // A malformed read has no session or no query.
	reader := c.GetIdentity(read.Session, a.simulation.GetTime())
	return a.buildFalseAnswer(source, reader, read.Query)
}
