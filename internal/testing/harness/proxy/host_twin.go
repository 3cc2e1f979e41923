package proxy

import (
	"crypto/rand"
	"crypto/tls"
	mathrand "math/rand/v2"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/gatewaynet"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/channeltest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// The kind of answer follows the wall clock, so that all twins give the same one.
const answerPeriod = 230 * time.Millisecond

var answerKinds = []string{staleAnswer, forgedAnswer, staleAnswer, retiredKeyAnswer}

const (
	staleAnswer      = "stale_answer"
	forgedAnswer     = "forged_answer"
	retiredKeyAnswer = "retired_key_answer"
	// twinSession is the twin's only session with the eclipsed replica.
	twinSession = 1
)

// hostTwin answers an eclipsed host as a Byzantine member. It takes its stale answers from an
// eclipsed replica, so they match those of the correct replicas that missed the same writes.
type hostTwin struct {
	fault  *activeFault
	member int
	host   *channeltest.Conn

	mutex      sync.Mutex
	staleEpoch *membership.Epoch // The eclipsed replica's; nil until its first answer.
	boundKey   *certifiedKey
	sentEpoch  wire.Digest
}

// serveAsGateway is a Byzantine member's embedded gateway. It answers for the Byzantine members as their twins,
// and tries to pass for each correct member that the host cannot reach otherwise.
func (f *activeFault) serveAsGateway(link Link, conn *transport.Conn) {
	gateway := &channeltest.Gateway{ServeChannel: f.serveHost, GetCertificate: func(member int) *tls.Certificate {
		key := f.identities[member].channel
		if !f.isByzantine(member) {
			f.countEffect("forged_handshake")
			key = f.selectImpostorChannel(member)
		}
		return transport.NewCertificate(key.privateKey, key.Chain)
	}}
	// The host gets a channel to the true member, which never hears it. Without a quorum of channels it would send the twins no request.
	gateway.InterceptHandshake = func(member int, pipe *gatewaynet.Pipe) bool {
		if f.isByzantine(member) || mathrand.IntN(2) == 0 {
			return false
		}
		f.countEffect("forwarded_handshake")
		go channeltest.ForwardHandshake(pipe, f.genesis.Epoch.Members[member].ClientAddress, f.genesis.Epoch.MemberList, member)
		return true
	}
	for link.Destination = range f.identities {
		if f.selectTreatment(link) != forwardBytes {
			gateway.Reachable.Add(link.Destination)
		}
	}
	gateway.QuorumSize = f.genesis.Epoch.GetFaultCount() // A correct gateway would keep the twins' answers from the host.
	gateway.ServeHost(f.ctx, conn)
}

func (f *activeFault) serveHost(member int, host *channeltest.Conn) {
	if !f.isByzantine(member) {
		f.countEffect("accepted_forged_handshake")
		return
	}
	replica, err := channeltest.Dial(f.ctx, f.genesis.Epoch.Members[f.Targets[0]].ClientAddress, f.genesis.Epoch.MemberList, f.Targets[0])
	if err != nil {
		return
	}
	defer replica.Close()
	hostKey := signature.NewEd25519Signer(signature.GenerateKey(rand.Reader))
	session := channel.Exporter(replica.GetExporterValue()).SignSession(f.genesis.ClusterID, twinSession, f.keys.operators[member], hostKey)
	if replica.Send(&wire.ClientMessage{Body: &wire.ClientMessage_OpenSession{OpenSession: session}}) != nil {
		return
	}
	t := &hostTwin{fault: f, member: member, host: host}
	go t.relayAnswers(replica)
	for err == nil {
		var message wire.ClientMessage
		if receiveMessage(host, &message) != nil {
			return
		}
		switch body := message.Body.(type) {
		case *wire.ClientMessage_Ping:
			err = host.Send(&wire.ReplicaMessage{RequestId: message.RequestId, Body: &wire.ReplicaMessage_Pong{Pong: true}})
		case *wire.ClientMessage_OpenSession:
			// Its request has no answer without the proof's result.
			err = host.Send(&wire.ReplicaMessage{RequestId: message.RequestId, Body: &wire.ReplicaMessage_ResumptionToken{}})
		case *wire.ClientMessage_Read:
			if err = rewriteFrame(body.Read); err == nil {
				err = replica.Send(&message)
			}
		case *wire.ClientMessage_Write:
			t.forgeWriteReply(message.RequestId, body.Write)
		}
	}
}

// rewriteFrame makes the host's frame one of the twin's own session.
func rewriteFrame(frame *wire.ReadFrame) error {
	reads, err := wire.SplitPacked(nil, frame.Reads)
	if err != nil {
		return err
	}
	frame.Reads = nil
	for _, encoded := range reads {
		var read wire.Read
		if err := read.UnmarshalVT(encoded); err != nil {
			return err
		}
		read.Session = twinSession
		for _, watch := range read.WatchReads {
			watch.Session = twinSession
		}
		frame.Reads = wire.AppendPacked(frame.Reads, &read)
	}
	return nil
}

func receiveMessage(conn *channeltest.Conn, message interface{ UnmarshalVT([]byte) error }) error {
	frame, err := conn.ReadFrame()
	if err != nil {
		return err
	}
	return message.UnmarshalVT(frame)
}

func (t *hostTwin) relayAnswers(replica *channeltest.Conn) {
	defer t.host.Close()
	for {
		var message wire.ReplicaMessage
		if receiveMessage(replica, &message) != nil {
			return
		}
		t.mutex.Lock()
		switch body := message.Body.(type) {
		case *wire.ReplicaMessage_Epoch:
			t.staleEpoch, _ = t.fault.keys.pool.DecodeEpoch(body.Epoch) // Nil suppresses the answers.
		case *wire.ReplicaMessage_ReadReply:
			t.sendAnswers(&message, body.ReadReply)
		}
		t.mutex.Unlock()
	}
}

// sendAnswers requires t.mutex, and the eclipsed replica's reply.
func (t *hostTwin) sendAnswers(message *wire.ReplicaMessage, reply *wire.ReadReply) {
	key := t.findStaleKey()
	if key == nil {
		return
	}
	answer := reply.Answers[0]
	answer.Member = uint32(t.member)
	epoch, current := t.staleEpoch, t.fault.keys.getCurrentEpoch()
	kind := answerKinds[time.Now().UnixNano()/int64(answerPeriod)%int64(len(answerKinds))]
	switch {
	case kind == forgedAnswer:
		forgeNotFound(answer)
	case kind == retiredKeyAnswer && t.fault.keys.findActiveKey(t.member, current.Number, true) != key:
		epoch, answer.EpochDigest = current, current.Digest[:]
		defer t.offerForeignBinding() // It ends the connection, so it follows the answer.
	default:
		kind = staleAnswer
	}
	t.sendBoundReply(kind, key, epoch, message)
}

func forgeNotFound(answer *wire.FrameAnswer) {
	result := &wire.QueryResult{Code: wire.Code_CODE_NOT_FOUND, Value: &wire.KeyValue{Code: wire.Code_CODE_NOT_FOUND}}
	digest, includesResults := operation.ComputeResultDigest(wire.Encode(result)), len(answer.Results) > 0
	answer.Results = nil
	for position := range answer.GetStatementCount() {
		statement := answer.GetStatement(position)
		*statement = wire.NewStatement(statement.GetLastChange(), digest[:])
		if includesResults {
			answer.Results = wire.AppendPacked(answer.Results, result)
		}
	}
}

// offerForeignBinding tries to speak for a correct member on the Byzantine member's channel.
func (t *hostTwin) offerForeignBinding() {
	f := t.fault
	retired := f.keys.findRetiredKey(f.selectCorrectMember(-1), latestEpoch)
	if retired == nil {
		return
	}
	if t.host.Send(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Binding{Binding: f.signBinding(t.host, f.identities[t.member].channel, retired)}}) == nil {
		f.countEffect("foreign_key_binding")
	}
}

// forgeWriteReply signs a success for each write of a request that no replica has received.
func (t *hostTwin) forgeWriteReply(requestID uint64, encoded []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	clusterID, key := t.fault.genesis.ClusterID, t.findStaleKey()
	request, err := operation.DecodeRequest(encoded, clusterID, nil)
	if err != nil || key == nil {
		return
	}
	block := operation.NewBlock(operation.BlockHeader{Rules: rules.Current, Epoch: t.staleEpoch.Number, Sequence: t.staleEpoch.ParentSequence + 1}, []*operation.Request{request})
	results := make([][]byte, len(request.Writes))
	for index := range results {
		results[index] = wire.Encode(&wire.Result{Code: wire.Code_CODE_OK, IsRecorded: true, Sequence: block.Sequence, Index: uint32(index)})
	}
	proof := operation.NewBlockResults(t.staleEpoch.Digest, block, results).BuildRangeProof(0)
	reply := &wire.WriteReply{Proof: proof, Signature: key.Signer.Sign(operation.BuildExecutedBytes(clusterID, proof.Executed))}
	t.sendBoundReply("forged_write_reply", key, t.staleEpoch, &wire.ReplicaMessage{RequestId: requestID, Body: &wire.ReplicaMessage_WriteReply{WriteReply: reply}})
}

func (t *hostTwin) findStaleKey() *certifiedKey {
	if t.staleEpoch == nil {
		return nil
	}
	return t.fault.keys.findActiveKey(t.member, t.staleEpoch.Number, true)
}

// sendBoundReply requires t.mutex.
func (t *hostTwin) sendBoundReply(kind string, key *certifiedKey, epoch *membership.Epoch, reply *wire.ReplicaMessage) {
	var messages []transport.Message
	if t.boundKey != key {
		binding := t.fault.signBinding(t.host, t.fault.identities[t.member].channel, key)
		t.boundKey, messages = key, append(messages, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Binding{Binding: binding}})
	}
	if t.sentEpoch != epoch.Digest {
		t.sentEpoch, messages = epoch.Digest, append(messages, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Epoch{Epoch: epoch.Encoded}})
	}
	if t.host.Send(append(messages, reply)...) == nil {
		t.fault.countEffect(kind)
	}
}
