package channeltest

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// awaitedRequest collects the outcome of one request.
type awaitedRequest struct {
	requestID uint64
	isWrite   bool
	// decisions and refusals are by the index of the read.
	decisions []*wire.Decision
	refusals  map[int]wire.RefusalReason
}

func newAwaitedRequest(requestID uint64, content *wire.RequestContent) *awaitedRequest {
	readCount, _ := exchange.CountReads(content.Reads) // The gateway ends a malformed request.
	return &awaitedRequest{
		requestID: requestID, isWrite: len(content.Write) > 0, decisions: make([]*wire.Decision, readCount),
	}
}

// handleItem ignores what does not decode.
func (r *requester) handleItem(kind exchange.Kind, payload []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var decision wire.Decision
	var notice wire.Notice
	var end wire.RequestEnd
	switch {
	case r.conn == nil:
	case kind == exchange.KindEpoch:
		r.conn.deliverMessage(wire.Encode(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Epoch{Epoch: payload}}))
	case kind == exchange.KindReachability:
		r.conn.deliverMessage(wire.Encode(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Pong{Pong: true}}))
	case kind == exchange.KindDecision && decision.UnmarshalVT(payload) == nil:
		r.handleDecision(&decision)
	case kind == exchange.KindNotice && notice.UnmarshalVT(payload) == nil && int(notice.Member) == r.member:
		r.handleNotice(&notice)
	case kind == exchange.KindRequestEnd && end.UnmarshalVT(payload) == nil:
		if end.Reason == wire.EndReason_END_REASON_OVERLOADED {
			r.refuseRequest(end.Number, wire.RefusalReason_REFUSAL_REASON_OVERLOADED, end.Reason.String())
		}
		delete(r.awaited, end.Number)
	}
}

// finishRequest delivers reply. A replayed request can have several.
func (r *requester) finishRequest(number uint64, reply *wire.ReplicaMessage) {
	if awaited := r.awaited[number]; awaited != nil {
		reply.RequestId = awaited.requestID
	}
	delete(r.awaited, number)
	r.conn.deliverMessage(wire.Encode(reply))
}

func (r *requester) refuseRequest(number uint64, reason wire.RefusalReason, detail string) {
	refusal := &wire.Refusal{Reason: reason, Detail: detail}
	r.finishRequest(number, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Refusal{Refusal: refusal}})
}

func (r *requester) handleNotice(notice *wire.Notice) {
	var message wire.MemberMessage
	if message.UnmarshalVT(notice.Message) != nil {
		return
	}
	if message.Bindings != nil {
		r.bindingVersion = uint16(message.Bindings.Version)
	}
	refusal, awaited := message.Refusal, r.awaited[notice.Number]
	for _, result := range message.Sessions {
		refusal = cmp.Or(refusal, result.Refusal)
	}
	switch {
	case notice.Rejection == wire.Rejection_REJECTION_OVERLOADED:
		r.refuseRequest(notice.Number, wire.RefusalReason_REFUSAL_REASON_OVERLOADED, notice.Rejection.String())
	case notice.Rejection != wire.Rejection_REJECTION_NONE:
		r.refuseRequest(notice.Number, wire.RefusalReason_REFUSAL_REASON_INVALID, notice.Rejection.String())
	case refusal != nil:
		r.refuseRequest(notice.Number, refusal.Reason, refusal.Detail)
	case message.StatusReport != nil:
		body := &wire.ReplicaMessage_StatusReport{StatusReport: message.StatusReport}
		r.finishRequest(notice.Number, &wire.ReplicaMessage{Body: body})
	case len(message.Sessions) > 0:
		body := &wire.ReplicaMessage_ResumptionToken{ResumptionToken: message.Sessions[0].ResumptionToken}
		r.finishRequest(notice.Number, &wire.ReplicaMessage{Body: body})
	case awaited != nil && len(message.ReadRefusals) > 0:
		awaited.refusals = map[int]wire.RefusalReason{}
		for pair := range slices.Chunk(message.ReadRefusals, 2) {
			awaited.refusals[int(pair[0])] = wire.RefusalReason(pair[len(pair)-1])
		}
		r.finishReads(notice.Number, awaited)
	}
}

func (r *requester) handleDecision(decision *wire.Decision) {
	awaited, proof := r.awaited[decision.Number], &wire.RangeProof{}
	switch {
	case awaited == nil:
	case awaited.isWrite && proof.UnmarshalVT(decision.Result) == nil:
		signature, _ := protowire.ConsumeBytes(decision.Signatures)
		body := &wire.ReplicaMessage_WriteReply{WriteReply: &wire.WriteReply{Proof: proof, Signature: signature}}
		r.finishRequest(decision.Number, &wire.ReplicaMessage{Body: body})
	case int(decision.Index) < len(awaited.decisions) && awaited.decisions[decision.Index] == nil:
		awaited.decisions[decision.Index] = decision // Only the first of the two has the sequence number.
		r.finishReads(decision.Number, awaited)
	}
}

// finishReads delivers the answer once each read has a decision or a refusal.
func (r *requester) finishReads(number uint64, awaited *awaitedRequest) {
	for index, decision := range awaited.decisions {
		if decision == nil && awaited.refusals[index] == 0 {
			return
		}
	}
	answer := &wire.FrameAnswer{Member: uint32(r.member)}
	for index, decision := range awaited.decisions {
		statement := wire.NewRefusedStatement(awaited.refusals[index])
		if decision != nil {
			digest := exchange.ComputeResultDigest(decision.Result)
			statement = wire.NewStatement(decision.LastChange, digest[:])
			answer.Sequence, answer.EpochDigest = decision.Sequence, decision.EpochDigest
		}
		answer.Statements = append(answer.Statements, statement[:]...)
		answer.Results = protowire.AppendBytes(answer.Results, decision.GetResult())
	}
	reply := &wire.ReadReply{Answers: []*wire.FrameAnswer{answer}}
	r.finishRequest(number, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_ReadReply{ReadReply: reply}})
}
