package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

// script edits a replica's reply before it is sent, or returns nil to drop it.
type script func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage

// scriptedReplica speaks the client protocol over TLS, and answers from the cluster's one machine.
type scriptedReplica struct {
	cluster    *testCluster
	company    *pkitest.Company
	listener   net.Listener
	channelKey pkitest.Key
	script     atomic.Pointer[script]
	// bindingKey, if set, replaces the active signing key in bindings.
	bindingKey atomic.Pointer[pkitest.Key]
	// nextKey, if set, is announced once on each connection, after its binding.
	nextKey atomic.Pointer[pkitest.Key]
	conns   sync.Map
	// relayScript, if set, makes the replica relay reads. Otherwise it ignores their tickets.
	relayScript atomic.Pointer[relayScript]
}

func (r *scriptedReplica) setScript(edit script) { r.script.Store(&edit) }

func (r *scriptedReplica) closeConnections() {
	r.conns.Range(func(conn, _ any) bool {
		conn.(*transport.Conn).Close()
		return true
	})
}

func (r *scriptedReplica) acceptConnections(ctx context.Context) {
	certificate := transport.NewCertificate(r.channelKey.PrivateKey, r.channelKey.Chain)
	config := transport.NewServerConfig(transport.ClientProtocol, func() *tls.Certificate { return certificate })
	for {
		tcp, err := r.listener.Accept()
		if err != nil {
			return
		}
		r.cluster.goroutines.Go(func() {
			conn, err := transport.Accept(ctx, tcp, config, transport.NewHandshakeLimiter(1), transport.Options{MaxFrameBytes: wire.MaxClientMessageBytes})
			if err != nil {
				return
			}
			defer conn.Close()
			defer context.AfterFunc(ctx, conn.Close)()
			r.conns.Store(conn, nil)
			(&scriptedConnection{scriptedReplica: r, conn: conn, sessions: map[uint32]*membership.Identity{}}).serveRequests()
		})
	}
}

func (r *scriptedReplica) getActiveKey(epoch *membership.Epoch) *pkitest.Key {
	if string(epoch.GetActiveKey(r.company.Index)) == string(r.company.StandbyKey.Signer.GetPublicKey()) {
		return &r.company.StandbyKey
	}
	return &r.company.ActiveKey
}

type scriptedConnection struct {
	*scriptedReplica
	conn                   *transport.Conn
	sessions               map[uint32]*membership.Identity
	boundKey, announcedKey *pkitest.Key
	sentEpoch              *membership.Epoch
}

func (c *scriptedConnection) serveRequests() {
	for {
		frame, err := c.conn.ReadFrame()
		request := &wire.ClientMessage{}
		if err != nil || request.UnmarshalVT(frame) != nil {
			return
		}
		reply := c.buildReply(request)
		if reply == nil {
			continue
		}
		reply.RequestId = request.RequestId
		if !c.relayRead(request.GetRead(), reply) {
			continue
		}
		if edit := c.script.Load(); edit != nil && *edit != nil {
			reply = (*edit)(request, reply)
		}
		if reply != nil {
			_ = c.conn.Queue(reply)
		}
	}
}

func (c *scriptedConnection) buildReply(request *wire.ClientMessage) *wire.ReplicaMessage {
	genesis := c.cluster.Genesis
	switch body := request.Body.(type) {
	case *wire.ClientMessage_OpenSession:
		identity, err := c.conn.VerifySession(genesis.ClusterID, genesis.Epoch.MemberList, nil, body.OpenSession, time.Now())
		if c.sessions[body.OpenSession.Session] = identity; err != nil {
			return buildRefusal(0, wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED)
		}
	case *wire.ClientMessage_Read:
		return c.answerRead(body.Read)
	case *wire.ClientMessage_Write:
		return c.answerWrite(body.Write)
	case *wire.ClientMessage_Ping:
		return &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Pong{Pong: true}}
	case *wire.ClientMessage_Status:
		head := c.cluster.machine.GetHead()
		report := &wire.StatusReport{Epoch: head.Epoch.Number, ExecutedSequence: head.Sequence, IsServing: true}
		for _, keys := range head.Epoch.Keys {
			report.Members = append(report.Members, &wire.MemberReport{Keys: keys})
		}
		return &wire.ReplicaMessage{Body: &wire.ReplicaMessage_StatusReport{StatusReport: report}}
	}
	return nil
}

func (c *scriptedConnection) answerRead(read *wire.ReadRequest) *wire.ReplicaMessage {
	reader := c.sessions[read.Session]
	if reader == nil || reader.CheckValidity(time.Now()) != nil {
		return buildRefusal(0, wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED)
	}
	sequence := uint64(mvcc.Latest)
	if read.AsOfSequence != nil {
		sequence = *read.AsOfSequence
	}
	answer, err := c.cluster.machine.Read(reader, read.Query, sequence)
	if err != nil {
		return buildRefusal(0, wire.RefusalReason_REFUSAL_REASON_HISTORY_UNAVAILABLE)
	}
	c.sendContext(answer.Epoch)
	digest := operation.ComputeResultDigest(answer.Result)
	message := &wire.ReadAnswer{EpochDigest: answer.Epoch.Digest[:], ExecutedSequence: answer.ExecutedSequence, LastChange: answer.LastChange, ResultDigest: digest[:]}
	if read.IncludesResult {
		message.Result = answer.Result
	}
	return &wire.ReplicaMessage{Body: &wire.ReplicaMessage_ReadAnswer{ReadAnswer: message}}
}

func (c *scriptedConnection) answerWrite(encoded []byte) *wire.ReplicaMessage {
	executed, err := c.cluster.executeRequest(encoded)
	if errors.Is(err, state.ErrUnknownSigner) {
		return buildRefusal(0, wire.RefusalReason_REFUSAL_REASON_UNKNOWN_SIGNER)
	}
	if err != nil {
		return buildRefusal(0, wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED)
	}
	c.sendContext(executed.epoch)
	signature := c.getActiveKey(executed.epoch).Signer.Sign(operation.BuildExecutedBytes(executed.epoch.ClusterID, executed.results.Executed))
	return &wire.ReplicaMessage{Body: &wire.ReplicaMessage_WriteReply{WriteReply: &wire.WriteReply{Proof: executed.results.BuildProof(0), Signature: signature}}}
}

// sendContext sends the binding and the epoch record that the next reply needs.
func (c *scriptedConnection) sendContext(epoch *membership.Epoch) {
	key := c.bindingKey.Load()
	if key == nil {
		key = c.getActiveKey(epoch)
	}
	if key != c.boundKey && key != c.announcedKey {
		c.boundKey = key
		binding := membership.SignBinding(epoch.ClusterID, c.conn.GetExporterValue(), c.channelKey.Credential, key.Credential)
		_ = c.conn.Queue(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Binding{Binding: binding}})
	}
	if next := c.nextKey.Load(); next != c.announcedKey {
		c.announcedKey = next
		binding := membership.SignBinding(epoch.ClusterID, c.conn.GetExporterValue(), c.channelKey.Credential, next.Credential)
		_ = c.conn.Queue(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_NextBinding{NextBinding: binding}})
	}
	if epoch != c.sentEpoch {
		c.sentEpoch = epoch
		_ = c.conn.Queue(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Epoch{Epoch: epoch.Encoded}})
	}
}

func buildRefusal(requestID uint64, reason wire.RefusalReason) *wire.ReplicaMessage {
	return &wire.ReplicaMessage{RequestId: requestID, Body: &wire.ReplicaMessage_Refusal{Refusal: &wire.Refusal{Reason: reason}}}
}

func dropReplies(*wire.ClientMessage, *wire.ReplicaMessage) *wire.ReplicaMessage { return nil }

func dropWriteReplies(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
	if request.GetWrite() != nil {
		return nil
	}
	return reply
}

func refuseRequests(request *wire.ClientMessage, _ *wire.ReplicaMessage) *wire.ReplicaMessage {
	return buildRefusal(request.RequestId, wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED)
}

func forgeReplies(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
	if answer := reply.GetReadAnswer(); answer != nil {
		answer.Result = wire.Encode(&wire.QueryResult{Code: wire.Code_CODE_NOT_FOUND})
		digest := operation.ComputeResultDigest(answer.Result)
		answer.ResultDigest, answer.ExecutedSequence = digest[:], 1<<60
	}
	if write := reply.GetWriteReply(); write != nil {
		write.Signature[0]++
	}
	return reply
}

func omitReplyBodies(request *wire.ClientMessage, _ *wire.ReplicaMessage) *wire.ReplicaMessage {
	return &wire.ReplicaMessage{RequestId: request.RequestId}
}
