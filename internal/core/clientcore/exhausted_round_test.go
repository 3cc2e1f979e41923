package clientcore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// The member that is asked for the results is silent. When the frame is late, none of the others supplies them.
func TestExhaustedRoundIsRetriedWithoutWaitingForSilentMember(t *testing.T) {
	for name, editRepeatedReply := range map[string]replicatest.Script{
		"floor raised by a barrier": func(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
			reply.GetReadReply().Answers[0].Sequence++
			return reply
		},
		"floor left the history": func(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
			answer := reply.GetReadReply().Answers[0]
			*answer.GetStatement(0), answer.Results = wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_HISTORY_UNAVAILABLE), []byte{0}
			return reply
		},
		"refused": func(request *wire.ClientMessage, _ *wire.ReplicaMessage) *wire.ReplicaMessage {
			return replicatest.BuildRefusal(request.RequestId, wire.RefusalReason_REFUSAL_REASON_NOT_SERVING)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, wideRoundTrip)
			// Slow answers raise the timeout to its maximum of 2.32 s, and the lifetime to over 10 s.
			f.delayReplies(time.Second)
			f.requireSuccess(f.startValueRead(testKey))
			f.runFor(wideRoundTrip)
			f.delayReplies(0)
			f.sent = nil

			read := f.startValueRead(testKey)
			first := f.listReadFrames()[0]
			require.True(t, first.GetRead().IncludesResults)
			f.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
				switch frame := request.GetRead(); {
				case frame.GetNumber() != first.GetRead().Number:
				case frame.IncludesResults:
					return editRepeatedReply(request, reply)
				case frame.MinSequence == 0 && reply.GetReadReply().Answers[0].Member%2 == 0: // Lagging members give the round a target.
					answer := reply.GetReadReply().Answers[0]
					answer.Sequence--
					*answer.GetStatement(0) = wire.NewStatement(0, make([]byte, len(wire.Digest{})))
				}
				return reply
			}, allMembers...)
			f.SetScript(dropReadReplies, first.member)
			f.requireValue(read, "initial")
			require.Len(t, f.listReadFrames(), 2)
			require.Less(t, read.latency, 4*time.Second)
		})
	}
}

func dropReadReplies(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
	if request.GetRead() != nil {
		return nil
	}
	return reply
}

// The quorum needs the slow member, whose latency does not raise the median.
func TestReadWaitsForSlowMemberBesideForgingMembers(t *testing.T) {
	const slowMember = 4
	for _, roundTrip := range []time.Duration{localRoundTrip, wideRoundTrip} {
		for _, delay := range []time.Duration{1500 * time.Millisecond, 3 * time.Second} {
			t.Run(fmt.Sprintf("round_trip=%s/delay=%s", roundTrip, delay), func(t *testing.T) {
				f := newFixture(t, roundTrip)
				f.SetScript(replicatest.ForgeReplies, 5, 6)
				f.getReplyDelay = func(member int, request *wire.ClientMessage) time.Duration {
					if member == slowMember && request.GetRead() != nil {
						return delay
					}
					return 0
				}
				for range 3 {
					f.requireSuccess(f.startDefaultGet())
				}
			})
		}
	}
}
