package replica

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/responder"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	classWrite = wire.RequestClass_REQUEST_CLASS_WRITE
	classBulk  = wire.RequestClass_REQUEST_CLASS_BULK

	reasonNone        = wire.RefusalReason_REFUSAL_REASON_UNSPECIFIED
	reasonInvalid     = wire.RefusalReason_REFUSAL_REASON_INVALID
	reasonOverloaded  = wire.RefusalReason_REFUSAL_REASON_OVERLOADED
	reasonNotServing  = wire.RefusalReason_REFUSAL_REASON_NOT_SERVING
	reasonNotAdmitted = wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED
	reasonTimeout     = wire.RefusalReason_REFUSAL_REASON_TIMEOUT
	reasonNoSession   = wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED
)

// testReply is all that the replica has sent about one request.
type testReply struct {
	// message is nil without a notice.
	message *wire.MemberMessage
	answer  *wire.AnswerRow
	// epoch is the link's last epoch record before the answer.
	epoch []byte
}

// getRefusalReason returns the reason for the request, or else for its first refused read.
func (r *testReply) getRefusalReason() wire.RefusalReason {
	if refusals := r.message.GetReadRefusals(); len(refusals) > 0 {
		return wire.RefusalReason(refusals[1])
	}
	return r.message.GetRefusal().GetReason()
}

func (k *testLink) getReply(id uint32) *testReply {
	if k.replies[id] == nil {
		k.replies[id] = &testReply{}
	}
	return k.replies[id]
}

// storeNextItem adds the link's next item to replies, pushedMessages or lastEpoch.
func (k *testLink) storeNextItem() {
	k.t.Helper()
	switch kind, payload := k.receiveNextItem(); kind {
	case exchange.KindEpoch:
		k.lastEpoch = payload
	case exchange.KindAnswerRow:
		answer := &wire.AnswerRow{}
		require.NoError(k.t, answer.UnmarshalVT(payload))
		// On a starved machine a row waits too long, and is rejected before its number counts as used.
		hasWaited := time.Duration(answer.QueueDelayMs)*time.Millisecond >= responder.MaxRowWait
		if row := k.sentRows[answer.Id]; row != nil && hasWaited && answer.Rejection == wire.Rejection_REJECTION_OVERLOADED {
			delete(k.sentRows, answer.Id)
			k.sendItem(exchange.KindRequestRow, row)
			return
		}
		reply := k.getReply(answer.Id)
		require.Nil(k.t, reply.answer, "row %d has two answers", answer.Id)
		reply.answer, reply.epoch = answer, k.lastEpoch
	case exchange.KindNotice:
		notice, message := &wire.Notice{}, &wire.MemberMessage{}
		require.NoError(k.t, notice.UnmarshalVT(payload))
		require.NoError(k.t, message.UnmarshalVT(notice.Message))
		if notice.Number == 0 {
			k.pushedMessages = append(k.pushedMessages, message)
		} else {
			k.getReply(uint32(notice.Number >> 1)).message = message
		}
	}
}

// receiveReply waits for the answer to the row with this id, and keeps the replies to other rows.
func (k *testLink) receiveReply(id uint32) *testReply {
	k.t.Helper()
	for k.getReply(id).answer == nil {
		k.storeNextItem()
	}
	return k.replies[id]
}

func (k *testLink) sendReads(minSequence uint64, reads ...*wire.Read) uint32 {
	content := &wire.RequestContent{MinSequence: minSequence}
	for _, read := range reads {
		content.Reads = wire.AppendPacked(content.Reads, read)
	}
	return k.sendRequest(content)
}

func buildGet(session uint32) *wire.Read {
	return &wire.Read{Session: session, Query: wire.NewGetQuery("org2/default/key", 0)}
}

func (k *testLink) sendGet(session uint32, minSequence uint64) uint32 {
	return k.sendReads(minSequence, buildGet(session))
}

func (k *testLink) sendWrite(encoded []byte) uint32 {
	return k.sendRequest(&wire.RequestContent{Class: classWrite, Write: encoded})
}

func (k *testLink) sendControl(control *wire.RequestControl) uint32 {
	return k.sendRequest(&wire.RequestContent{Class: classBulk, Control: wire.Encode(control)})
}

func (k *testLink) sendStatusCall() uint32 {
	return k.sendControl(&wire.RequestControl{Call: &wire.RequestControl_Status{Status: true}})
}

// requireSessionResult requires the reason, which is reasonNone for an open session, for the one proof in control.
func (k *testLink) requireSessionResult(control *wire.RequestControl, expected wire.RefusalReason) {
	k.t.Helper()
	results := k.receiveReply(k.sendControl(control)).message.GetSessions()
	require.Len(k.t, results, 1)
	require.Equal(k.t, expected, results[0].GetRefusal().GetReason(), results[0])
}

// buildResumption returns a proof that only its token can make valid.
func (k *testLink) buildResumption(session uint32, key pkitest.Key) *wire.RequestControl {
	control := k.buildProof(session, key)
	proof := control.Sessions[0]
	proof.Signature = nil
	proof.ResumptionToken = k.resumptionKey.IssueToken(
		k.genesis.Epoch.MemberList, proof.Chain, control.HostKey, key.Identity)
	return control
}

// requireResult returns the result of the first read of a request.
func (k *testLink) requireResult(id uint32) []byte {
	k.t.Helper()
	reply := k.receiveReply(id)
	require.Equal(k.t, reasonNone, reply.getRefusalReason(), reply.message)
	require.NotEmpty(k.t, reply.answer.Statements, reply.answer)
	_, result, _, err := exchange.CutResult(reply.answer.Results)
	require.NoError(k.t, err)
	return result
}

func (k *testLink) requireRefusal(id uint32, expected wire.RefusalReason) {
	k.t.Helper()
	reply := k.receiveReply(id)
	require.Equal(k.t, expected, reply.getRefusalReason(), "message=%v answer=%v", reply.message, reply.answer)
	require.Empty(k.t, reply.answer.Statements)
}

func (k *testLink) requireWriteReply(id uint32, request *operation.Request) {
	k.t.Helper()
	proof := &wire.RangeProof{}
	require.NoError(k.t, proof.UnmarshalVT(k.requireResult(id)))
	_, err := operation.VerifyRangeProof(request, proof)
	require.NoError(k.t, err)
	require.Equal(k.t, "signature", string(k.replies[id].answer.Signature))
}

// requireBindings verifies the bindings in the reply to a request, and names their version in later requests.
func (k *testLink) requireBindings(id uint32) (verified []*membership.Binding) {
	k.t.Helper()
	set := k.receiveReply(id).message.GetBindings()
	require.NotEmpty(k.t, set.GetBindings())
	for _, encoded := range set.Bindings {
		members, clusterID := k.genesis.Epoch.MemberList, k.genesis.ClusterID
		binding, err := membership.VerifyRebinding(members, k.lastBinding, clusterID, k.exporter, encoded, time.Now())
		require.NoError(k.t, err)
		verified, k.lastBinding = append(verified, binding), binding
	}
	k.bindingVersion = uint16(set.Version)
	return verified
}

func (k *testLink) sendSubscription(id, session uint32, keyOrPrefix string) uint32 {
	subscription := &wire.Subscribe{Subscription: id, Session: session, KeyOrPrefix: keyOrPrefix}
	return k.sendControl(&wire.RequestControl{Subscriptions: []*wire.Subscribe{subscription}})
}

// requireHints requires the sequence number of each subscription in the next hints.
func (k *testLink) requireHints(expected map[uint32]uint64) {
	k.t.Helper()
	sequences := map[uint32]uint64{}
	for len(sequences) < len(expected) {
		for len(k.pushedMessages) == 0 {
			k.storeNextItem()
		}
		hints := k.pushedMessages[0].GetHints()
		require.NotNil(k.t, hints)
		k.pushedMessages = k.pushedMessages[1:]
		for index, id := range hints.Subscriptions {
			sequences[id] = hints.Sequences[index]
		}
	}
	require.Equal(k.t, expected, sequences)
}
