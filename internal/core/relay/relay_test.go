package relay_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/relay"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	roundTrip       = 500 * time.Microsecond
	currentSequence = 100
)

var testEpoch = pkitest.NewCluster(pkitest.Options{MemberCount: 7}).Genesis.Epoch

// behavior edits a correct member's response, and returns its delay. A negative delay drops the response.
type behavior func(response *wire.RelayResponse) time.Duration

type scheduledResponse struct {
	*wire.RelayResponse
	member      int
	arrivalTime time.Time
}

// fixture is the relay of member 0 of 7. Its frames read one key, which changes in every block.
type fixture struct {
	*relay.Relay
	t         *testing.T
	now       time.Time
	effects   relay.Effects
	behaviors map[int]behavior
	responses []scheduledResponse
	// requestCounts is indexed by member.
	requestCounts [7]int
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Relay: relay.New(0, pkitest.DefaultTime), t: t, now: pkitest.DefaultTime}
	for member := 1; member < testEpoch.GetMemberCount(); member++ {
		f.HandleConnected(member)
	}
	return f
}

func buildAnswer(member int, sequence uint64) *wire.FrameAnswer {
	statement := wire.NewStatement(sequence, nil)
	answer := &wire.FrameAnswer{Member: uint32(member), EpochDigest: testEpoch.Digest[:], Sequence: sequence, Statements: statement[:]}
	if member == 0 {
		answer.Results = []byte{1, 'v'}
	}
	return answer
}

func (f *fixture) startFrame(members ...uint8) {
	frame := &wire.ReadFrame{IncludesResults: true}
	for _, member := range members {
		frame.Tickets = (&wire.RelayTicket{Member: member, ConnectionID: uint64(member)}).Append(frame.Tickets)
	}
	require.NoError(f.t, relay.CheckTickets(frame))
	f.effects = relay.Effects{}
	f.StartFrame(f.now, relay.Frame{Message: frame, OwnAnswer: buildAnswer(0, currentSequence), Members: testEpoch.MemberList}, &f.effects)
}

func (f *fixture) scheduleResponses() {
	for _, request := range f.effects.Requests {
		f.requestCounts[request.Member]++
		require.EqualValues(f.t, request.Member, request.Message.ConnectionId)
		response, delay := &wire.RelayResponse{Handle: request.Message.Handle, SendTimeNs: request.Message.SendTimeNs}, roundTrip
		if request.Message.Frame.MinSequence <= currentSequence {
			response.Answer = buildAnswer(request.Member, currentSequence)
		}
		if edit := f.behaviors[request.Member]; edit != nil {
			delay = edit(response)
		}
		if delay >= 0 {
			f.responses = append(f.responses, scheduledResponse{RelayResponse: response, member: request.Member, arrivalTime: f.now.Add(delay)})
		}
	}
	f.effects.Requests = nil
	slices.SortStableFunc(f.responses, func(first, second scheduledResponse) int { return first.arrivalTime.Compare(second.arrivalTime) })
}

// finishFrame delivers responses and timers until the frame is complete, and returns what the client makes of it.
func (f *fixture) finishFrame() *quorum.ReadTally {
	for f.scheduleResponses(); len(f.effects.Completions) == 0; f.scheduleResponses() {
		if deadline := f.GetDeadline(); len(f.responses) == 0 || deadline.Before(f.responses[0].arrivalTime) {
			f.now = deadline
			f.HandleTimer(f.now, &f.effects)
			continue
		}
		next := f.responses[0]
		f.now, f.responses = next.arrivalTime, f.responses[1:]
		f.HandleResponse(f.now, next.member, next.RelayResponse, &f.effects)
	}
	require.Len(f.t, f.effects.Completions, 1)
	require.True(f.t, f.GetDeadline().IsZero())
	tally := &quorum.ReadTally{}
	tally.Start(testEpoch.MemberList, 1)
	for _, answer := range f.effects.Completions[0].Answers {
		require.NoError(f.t, tally.AddAnswer(answer))
	}
	return tally
}

// countSlowFrames relays frames one after another, and counts those that take more than one round trip.
func (f *fixture) countSlowFrames(frameCount int) (slowCount int) {
	f.requestCounts = [7]int{}
	for range frameCount {
		startTime := f.now
		f.startFrame(1, 2, 3, 4, 5, 6)
		tally := f.finishFrame()
		require.Equal(f.t, quorum.ReadDecided, tally.GetState(0))
		require.EqualValues(f.t, currentSequence, tally.GetOutcome(0).LastChange)
		if f.now.Sub(startTime) > roundTrip {
			slowCount++
		}
	}
	return slowCount
}

func TestHealthyClusterNeedsOneRequestPerQuorumMember(t *testing.T) {
	f := newFixture(t)
	require.Zero(t, f.countSlowFrames(100))
	require.Equal(t, [7]int{0, 100, 100, 100, 100, 0, 0}, f.requestCounts)
}

func replaceAnswer(answer *wire.FrameAnswer) behavior {
	return func(response *wire.RelayResponse) time.Duration {
		response.Answer = answer
		return roundTrip
	}
}

func TestRelayReplacesAvoidsAndReadmitsFaultyMembers(t *testing.T) {
	const frameCount = 4000
	for name, fault := range map[string]behavior{
		"silent":        func(*wire.RelayResponse) time.Duration { return -1 },
		"slow":          func(*wire.RelayResponse) time.Duration { return 20 * roundTrip },
		"declining":     replaceAnswer(nil),
		"malformed":     replaceAnswer(&wire.FrameAnswer{Statements: []byte{0}}),
		"stale":         replaceAnswer(buildAnswer(1, currentSequence-1)),
		"future states": replaceAnswer(buildAnswer(1, math.MaxUint64)),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.behaviors = map[int]behavior{1: fault, 2: fault}
			slowCount := f.countSlowFrames(frameCount)
			require.Positive(t, slowCount)
			require.Less(t, slowCount, frameCount/100)

			f.behaviors, f.responses, f.now = nil, nil, f.now.Add(time.Minute)
			for _, member := range []int{1, 2} {
				f.HandleDisconnected(f.now, member, &f.effects)
				f.HandleConnected(member)
			}
			require.Zero(t, f.countSlowFrames(10))
			require.Equal(t, []int{10, 10}, f.requestCounts[1:3])
		})
	}
}

func TestMemberAnswersOnlyForItselfAndOnlyOnce(t *testing.T) {
	f := newFixture(t)
	f.startFrame(0, 1, 1, 2, 3, 4, 9, math.MaxUint8)
	require.Len(t, f.effects.Requests, 4)
	handle, inflated := f.effects.Requests[0].Message.Handle, buildAnswer(0, currentSequence)
	inflated.Member, inflated.Mac = 6, make([]byte, 1000)
	f.HandleResponse(f.now, 2, &wire.RelayResponse{Handle: handle + 2, Answer: buildAnswer(2, 1)}, &f.effects)
	f.HandleResponse(f.now, 5, &wire.RelayResponse{Handle: handle, Answer: buildAnswer(5, currentSequence)}, &f.effects)
	f.HandleResponse(f.now, 1, &wire.RelayResponse{Handle: handle, Answer: inflated}, &f.effects)
	f.HandleResponse(f.now, 1, &wire.RelayResponse{Handle: handle, Answer: buildAnswer(1, 1)}, &f.effects)
	tally := f.finishFrame()
	require.Equal(t, quorum.ReadDecided, tally.GetState(0))
	require.Equal(t, quorum.MemberSet(0b11111), tally.GetAnsweredMembers())
	forwarded := f.effects.Completions[0].Answers[1]
	require.Empty(t, forwarded.Results)
	require.Len(t, forwarded.Mac, wire.RelayMACSize)
}

func TestMembersWaitForNewestChangeThatRelayHasSeen(t *testing.T) {
	f := newFixture(t)
	f.startFrame(1, 2, 3, 4)
	for _, request := range f.effects.Requests {
		require.EqualValues(t, currentSequence, request.Message.Frame.MinSequence)
	}
	require.Len(t, f.effects.Requests, 4)
}

func TestDisconnectedMemberIsReplacedWithoutTimeout(t *testing.T) {
	f := newFixture(t)
	f.startFrame(1, 2, 3, 4, 5, 6)
	f.effects.Requests = f.effects.Requests[1:]
	f.HandleDisconnected(f.now, 1, &f.effects)
	require.Equal(t, quorum.MemberSet(0b111101), f.finishFrame().GetAnsweredMembers())
	require.Equal(t, roundTrip, f.now.Sub(pkitest.DefaultTime))
	require.Zero(t, f.countSlowFrames(10))
	require.Zero(t, f.requestCounts[1])
}

func TestFrameWithoutQuorumEndsWithWhatThereIs(t *testing.T) {
	f := newFixture(t)
	f.startFrame(1, 2, 3, 4)
	f.effects.Requests = f.effects.Requests[:2]
	require.Equal(t, quorum.MemberSet(0b111), f.finishFrame().GetAnsweredMembers())
	require.Less(t, f.now.Sub(pkitest.DefaultTime), 2*time.Second)
}
