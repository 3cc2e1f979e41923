package clientcore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestSourceThatAnswersJustBeforeTimeoutIsAvoided(t *testing.T) {
	const readCount, sourceDelay = 2000, 18 * time.Millisecond
	f := newFixture(t, localRoundTrip)
	slowSource, startTime := f.findSource(), f.now
	f.getReplyDelay = func(member int, request *wire.ClientMessage) time.Duration {
		if (member == slowSource || member == (slowSource+1)%len(allMembers)) && request.GetRead().GetIncludesResults() {
			return sourceDelay
		}
		return 0
	}
	for range readCount {
		f.requireSuccess(f.startDefaultGet())
	}
	require.Zero(t, f.host.GetStatistics().WidenedReadCount, "sourceDelay must be below the timeout")
	require.Less(t, f.now.Sub(startTime)/readCount, 10*time.Millisecond+4*localRoundTrip)
}

func TestW5UnrecordedOutcomeYieldsToAttemptWithChain(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	for _, member := range allMembers {
		f.editFrameReplies(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
			decoded, err := operation.DecodeRequest(request.GetWrite(), f.Genesis.ClusterID, nil)
			require.NoError(t, err)
			if decoded.Body.SignerChain == nil {
				block := operation.NewBlock(operation.BlockHeader{Rules: rules.Current, Sequence: 1}, []*operation.Request{decoded})
				results := operation.NewBlockResults(f.Genesis.Epoch.Digest, block, [][]byte{wire.Encode(&wire.Result{Code: wire.Code_CODE_NOT_ADMITTED})})
				signature := f.Companies[member].ActiveKey.Signer.Sign(operation.BuildExecutedBytes(f.Genesis.ClusterID, results.Executed))
				reply.Body = &wire.ReplicaMessage_WriteReply{WriteReply: &wire.WriteReply{Proof: results.BuildRangeProof(0), Signature: signature}}
			}
			return reply
		}, member)
	}
	write := f.startWrite(f.session, sharedKey, "value")
	f.requireSuccess(write)
	require.Equal(t, []int{1, 1}, f.listWriteFrameLengths())
	require.True(t, write.write.Result.IsRecorded)
	require.Less(t, write.latency, 10*localRoundTrip)
}
