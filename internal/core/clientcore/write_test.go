package clientcore_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const sharedKey = "org1/default/shared"

// startWriteFrame fills the window, so that one write of each session then shares a frame.
func (f *fixture) startWriteFrame(sessions ...*clientcore.Session) (writes []*request) {
	f.startRepeatedly(4, 0, f.startDefaultWrite)
	f.sent = nil
	for _, session := range sessions {
		writes = append(writes, f.startWrite(session, sharedKey, "framed"))
	}
	require.Empty(f.t, f.listWriteFrames())
	return writes
}

// editFrameReplies applies edit to the replies to requests that write sharedKey.
func (f *fixture) editFrameReplies(edit replicatest.Script, members ...int) {
	f.SetScript(f.EditWrites(func(body *wire.RequestBody) bool { return strings.Contains(string(body.Transaction), sharedKey) }, edit), members...)
}

func TestRefusedSignerHoldsUpNoOtherWriteOfItsFrame(t *testing.T) {
	for name, openRefusedSession := range map[string]func(*fixture) *clientcore.Session{
		"revoked": func(f *fixture) *clientcore.Session {
			session := f.openSession(0, "revoked")
			f.requireSuccess(f.startRevocation("revoked"))
			return session
		},
		"untrusted": func(f *fixture) *clientcore.Session {
			other := pkitest.NewCluster(pkitest.Options{MemberCount: 7, Time: f.now, Seed: 1})
			return f.host.NewSession(other.Companies[0].Issue(pki.RoleOperator, "untrusted", f.now).Credential)
		},
	} {
		for index, position := range []string{"first", "middle", "last"} {
			t.Run(name+" "+position, func(t *testing.T) {
				f := newFixture(t, localRoundTrip)
				writes := f.startWriteFrame(slices.Insert([]*clientcore.Session{f.openSession(0, "a"), f.openSession(0, "b")}, index, openRefusedSession(f))...)
				f.waitForCompletion(writes...)
				require.Equal(t, 3, f.listWriteFrameLengths()[0])
				require.Less(t, findMaxLatency(writes), 10*localRoundTrip)
				require.ErrorIs(t, writes[index].err, clientcore.ErrNotAdmitted)
				f.requireSuccess(slices.Delete(writes, index, index+1)...)
			})
		}
	}
}

func TestUnknownSignerSendsItsChainAndHoldsUpNoOther(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	sessions := []*clientcore.Session{f.openSession(0, "a"), f.openSession(0, "forgotten"), f.openSession(0, "b")}
	forgottenKey := f.ListExecutedRequests()[2].Body.SignerKey
	f.editFrameReplies(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		decoded, err := operation.DecodeRequest(request.GetWrite(), f.Genesis.ClusterID, nil)
		require.NoError(t, err)
		for index, write := range decoded.Writes {
			if slices.Equal(write.Body.SignerKey, forgottenKey) && write.Body.SignerChain == nil {
				reply = replicatest.BuildRefusal(request.RequestId, wire.RefusalReason_REFUSAL_REASON_UNKNOWN_SIGNER)
				reply.GetRefusal().WriteIndex = uint32(index)
			}
		}
		return reply
	}, allMembers...)
	writes := f.startWriteFrame(sessions...)
	f.requireSuccess(writes...)
	require.Equal(t, 3, f.listWriteFrameLengths()[0])
	require.Less(t, findMaxLatency(writes), 10*localRoundTrip)
	for index, write := range writes {
		require.Equal(t, index == 1, write.write.Outcome.Request.Writes[write.write.Index].Body.SignerChain != nil, "index=%d", index)
	}
}

func TestW5TwoRefusalsDoNotDissolveFrame(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.editFrameReplies(replicatest.RefuseRequests, 0, 1)
	f.requireSuccess(f.startWriteFrame(f.session, f.session, f.session)...)
	require.Equal(t, []int{3}, f.listWriteFrameLengths())
}

func TestW2RepeatedFrameAppliesOnce(t *testing.T) {
	for name, repeatFrame := range map[string]func(f *fixture, frame *operation.Request){
		"signed again": func(*fixture, *operation.Request) {},
		"executed twice": func(f *fixture, frame *operation.Request) {
			require.NoError(f.t, f.ExecuteBlock(0, frame))
			f.stopMembers(allMembers...) // The new connections get the same frame, and reply for its second block.
			clear(f.isDown[:])
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, localRoundTrip)
			other := f.openSession(0, "other")
			f.editFrameReplies(replicatest.DropReplies, allMembers...)
			writes := f.startWriteFrame(f.session, other)
			f.runFor(10 * localRoundTrip)
			frame, firstSequence := f.listWriteFrames()[0], f.Machine.GetExecutedSequence()
			require.Len(t, frame.Writes, 2)
			f.SetScript(nil, allMembers...)
			f.requireSuccess(f.startWrite(f.session, sharedKey, "later"))
			require.False(t, writes[0].isDone)

			repeatFrame(f, frame)
			f.requireSuccess(writes...)
			for index, write := range writes {
				require.Equal(t, name == "executed twice", write.write.Outcome.Request.Digest == frame.Digest)
				require.Equal(t, firstSequence+2, write.write.Outcome.Executed.Sequence)
				require.Equal(t, firstSequence, write.write.Result.Sequence)
				require.Equal(t, uint32(index), write.write.Result.Index)
			}
			f.requireValue(f.startValueRead(sharedKey), "later")
		})
	}
}

func TestUnansweredWriteIsNotSentTwiceAndEndsAtItsDeadline(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.editFrameReplies(replicatest.DropReplies, allMembers...)
	write := f.startWrite(f.session, sharedKey, "value")
	f.runFor(70 * time.Second)
	require.ErrorContains(t, write.err, "deadline")
	require.True(t, write.write.WasSent())
	frames := f.listWriteFrames()
	require.InDelta(t, 9, len(frames), 2)
	for index, frame := range frames {
		require.Equal(t, uint32(index), frame.Body.Attempt)
	}
}

func TestExpensiveWriteThatWaitsAtQuorumIsNotSignedAgain(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.delayReplies(5 * time.Second)
	write := f.startWrite(f.session, sharedKey, strings.Repeat("v", 100<<10))
	f.waitForCompletion(write)
	require.NoError(t, write.err)
	require.Len(t, f.listWriteFrames(), 1)
}
