package replicatest

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Connection is a replica's end of one client connection.
type Connection struct {
	*Replica
	exporter channel.Exporter
	send     func(*wire.ReplicaMessage)

	sessions               map[uint32]*membership.Identity
	boundKey, announcedKey *pkitest.Key
	sentEpoch              *membership.Epoch
}

// Accept returns a connection that passes its messages to send.
func (r *Replica) Accept(exporter channel.Exporter, send func(*wire.ReplicaMessage)) *Connection {
	return &Connection{Replica: r, exporter: exporter, send: send, sessions: map[uint32]*membership.Identity{}}
}

// HandleMessage sends the reply, unless a script drops it. No script applies to the reply to a session proof.
func (c *Connection) HandleMessage(request *wire.ClientMessage) {
	reply := c.buildReply(request)
	if reply == nil {
		return
	}
	if reply.RequestId = request.RequestId; request.GetOpenSession() == nil {
		reply = c.applyScript(request, reply)
	}
	if reply.GetRefusal().GetReason().NeedsBinding() {
		c.sendContext(c.cluster.Machine.GetHead().Epoch)
	}
	if reply != nil {
		c.send(reply)
	}
}

func (c *Connection) buildReply(request *wire.ClientMessage) *wire.ReplicaMessage {
	switch body := request.Body.(type) {
	case *wire.ClientMessage_OpenSession:
		genesis := c.cluster.Genesis
		identity, err := c.exporter.VerifySession(genesis.ClusterID, genesis.Epoch.MemberList, nil, body.OpenSession, c.cluster.getTime())
		if c.sessions[body.OpenSession.Session] = identity; err != nil {
			return BuildRefusal(0, wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED)
		}
		return &wire.ReplicaMessage{Body: &wire.ReplicaMessage_ResumptionToken{}}
	case *wire.ClientMessage_Read:
		return c.answerFrame(body.Read, max(body.Read.MinSequence, c.cluster.Machine.GetExecutedSequence()))
	case *wire.ClientMessage_Write:
		return c.answerWrite(body.Write)
	case *wire.ClientMessage_IssuerCheck:
		return c.answerIssuerCheck(body.IssuerCheck)
	case *wire.ClientMessage_AuditFetch:
		if c.sessions[body.AuditFetch.Session] == nil {
			return BuildRefusal(0, wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED)
		}
		return &wire.ReplicaMessage{Body: &wire.ReplicaMessage_AuditPage{AuditPage: &wire.AuditPage{}}}
	case *wire.ClientMessage_WatchCheck: // It keeps no subscriptions.
		epoch := c.cluster.Machine.GetHead().Epoch
		c.sendContext(epoch)
		return &wire.ReplicaMessage{Body: &wire.ReplicaMessage_WatchStatus{WatchStatus: &wire.WatchStatus{EpochDigest: epoch.Digest[:]}}}
	case *wire.ClientMessage_Ping:
		return &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Pong{Pong: true}}
	case *wire.ClientMessage_Status:
		head := c.cluster.Machine.GetHead()
		report := &wire.StatusReport{Epoch: head.Epoch.Number, ExecutedSequence: head.Sequence, IsServing: true}
		for _, keys := range head.Epoch.Keys {
			report.Members = append(report.Members, &wire.MemberReport{Keys: keys})
		}
		return &wire.ReplicaMessage{Body: &wire.ReplicaMessage_StatusReport{StatusReport: report}}
	}
	return nil
}

func (c *Connection) answerIssuerCheck(check *wire.IssuerCheck) *wire.ReplicaMessage {
	if issuer, err := c.cluster.Machine.VerifyChain(check.Chain, c.cluster.getTime(), pki.RoleIssuer); err == nil {
		if answer, err := c.cluster.Machine.Read(issuer, &wire.Query{}, mvcc.Latest); err == nil && !answer.IsReaderRevoked {
			c.sendContext(answer.Epoch)
			return &wire.ReplicaMessage{Body: &wire.ReplicaMessage_IssuerAdmission{IssuerAdmission: answer.Epoch.Digest[:]}}
		}
	}
	return BuildRefusal(0, wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED)
}

func (c *Connection) answerFrame(frame *wire.ReadFrame, sequence uint64) *wire.ReplicaMessage {
	head := c.cluster.Machine.GetHead()
	if sequence > head.Sequence {
		return BuildRefusal(0, wire.RefusalReason_REFUSAL_REASON_NOT_SERVING)
	}
	epoch := head.Epoch
	answer := &wire.FrameAnswer{Member: uint32(c.Company.Index), EpochDigest: epoch.Digest[:], Sequence: sequence, Selection: frame.Selection}
	usedBytes := 0
	for _, read := range DecodeReads(frame) {
		statement, result := wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_SKIPPED), []byte(nil)
		if usedBytes < wire.FullAnswerBytes {
			statement, result = c.answerRead(read, sequence)
		}
		if answer.Statements, usedBytes = append(answer.Statements, statement[:]...), usedBytes+len(result); frame.IncludesResults {
			answer.Results = protowire.AppendBytes(answer.Results, result)
		}
	}
	c.sendContext(epoch)
	return &wire.ReplicaMessage{Body: &wire.ReplicaMessage_ReadReply{ReadReply: &wire.ReadReply{Answers: []*wire.FrameAnswer{answer}}}}
}

func (c *Connection) answerRead(read *wire.Read, sequence uint64) (statement wire.Statement, result []byte) {
	reader := c.sessions[read.Session]
	if read.Query == nil {
		reader = c.sessions[read.WatchReads[0].Session]
	}
	if reader == nil || reader.CheckValidity(c.cluster.getTime()) != nil {
		return wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED), nil
	}
	answer, err := c.cluster.Machine.Read(reader, read.Query, sequence)
	if err != nil {
		return wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_HISTORY_UNAVAILABLE), nil
	}
	digest := operation.ComputeResultDigest(answer.Result)
	return wire.NewStatement(answer.LastChange, digest[:]), answer.Result
}

func (c *Connection) answerWrite(encoded []byte) *wire.ReplicaMessage {
	request, err := operation.DecodeRequest(encoded, c.cluster.Genesis.ClusterID, nil)
	if err != nil {
		return BuildRefusal(0, wire.RefusalReason_REFUSAL_REASON_INVALID)
	}
	executed, err := c.cluster.executeRequest(request)
	if err != nil {
		reply := BuildRefusal(0, wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED)
		if errors.Is(err, state.ErrUnknownSigner) {
			reply.GetRefusal().Reason = wire.RefusalReason_REFUSAL_REASON_UNKNOWN_SIGNER
		}
		failed, _ := errors.AsType[state.WriteError](err)
		reply.GetRefusal().WriteIndex = uint32(failed.Index)
		return reply
	}
	c.sendContext(executed.epoch)
	index := slices.IndexFunc(executed.results.Requests, func(other operation.RequestRange) bool { return other.Digest == request.Digest })
	signature := c.getActiveKey(executed.epoch).Signer.Sign(operation.BuildExecutedBytes(executed.epoch.ClusterID, executed.results.Executed))
	return &wire.ReplicaMessage{Body: &wire.ReplicaMessage_WriteReply{WriteReply: &wire.WriteReply{Proof: executed.results.BuildRangeProof(index), Signature: signature}}}
}

// sendContext sends the binding and the epoch record that the next reply needs.
func (c *Connection) sendContext(epoch *membership.Epoch) {
	key := c.BindingKey.Load()
	if key == nil {
		key = c.getActiveKey(epoch)
	}
	if key != c.boundKey && key != c.announcedKey {
		c.boundKey = key
		c.send(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Binding{Binding: c.signBinding(key)}})
	}
	if next := c.NextKey.Load(); next != c.announcedKey {
		c.announcedKey = next
		c.send(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_NextBinding{NextBinding: c.signBinding(next)}})
	}
	if epoch != c.sentEpoch {
		c.sentEpoch = epoch
		c.send(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Epoch{Epoch: epoch.Encoded}})
	}
}

func (c *Connection) signBinding(key *pkitest.Key) *wire.Binding {
	return membership.SignBinding(c.cluster.Genesis.ClusterID, c.exporter, c.ChannelKey.Credential, key.Credential)
}
