package clientcore_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func isRelayed(message sentMessage) bool { return len(message.GetRead().GetTickets()) > 0 }

func forwardAnswers(answers []*wire.FrameAnswer) []*wire.FrameAnswer { return answers }

// findRelay returns the member through which the host reads, and clears f.sent.
func (f *fixture) findRelay() int {
	f.sent = nil
	f.requireSuccess(f.startDefaultGet())
	require.Len(f.t, f.sent, 1)
	require.True(f.t, isRelayed(f.sent[0]))
	relay := f.sent[0].member
	f.sent = nil
	return relay
}

func TestR8ReadTakesOneMessageToOneRelay(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	relay := f.findRelay()
	for range 20 {
		require.Equal(t, relay, f.findRelay())
	}
	require.Zero(t, f.host.GetStatistics().ForgedRelayedAnswerCount)
}

func TestLateRelayIsReplacedOnceForWholeHost(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	lateRelay := f.findRelay()
	f.SetScript(replicatest.DropReplies, lateRelay)
	reads := f.startRepeatedly(200, time.Millisecond, f.startDefaultGet)
	f.requireSuccess(reads...)
	require.Less(t, findMaxLatency(reads), 25*time.Millisecond)
	var recipients []int
	for _, message := range f.sent {
		if message.GetRead() != nil {
			require.True(t, isRelayed(message))
			recipients = append(recipients, message.member)
		}
	}
	require.Len(t, slices.Compact(slices.Clone(recipients)), 2)
	require.Equal(t, []int{lateRelay, lateRelay}, recipients[:2])
	require.NotContains(t, recipients[2:], lateRelay)
	require.Equal(t, uint64(2), f.host.GetStatistics().WidenedReadCount)
}

// buildReplayScript repeats the first authentic answer of each member.
func buildReplayScript() replicatest.RelayScript {
	firstAnswers := map[uint32]*wire.FrameAnswer{}
	return func(answers []*wire.FrameAnswer) []*wire.FrameAnswer {
		for index, answer := range answers {
			if firstAnswers[answer.Member] == nil {
				firstAnswers[answer.Member] = answer
			}
			if index == 0 && len(firstAnswers[answer.Member].Results) == 0 {
				continue // The relay has no stale result of its own.
			}
			answers[index] = firstAnswers[answer.Member]
		}
		return answers
	}
}

// Every member misbehaves as a relay, so no choice of relay avoids the fault.
func TestR8FaultyRelayCausesNoWrongAnswerAndNoError(t *testing.T) {
	for name, fault := range map[string]struct {
		edit     replicatest.RelayScript
		delay    time.Duration
		isForged bool
	}{
		"forges a quorum": {isForged: true, edit: func(answers []*wire.FrameAnswer) []*wire.FrameAnswer {
			for _, answer := range answers {
				replicatest.ForgeAnswer(answer)
			}
			return answers
		}},
		"swaps members": {isForged: true, edit: func(answers []*wire.FrameAnswer) []*wire.FrameAnswer {
			first, last := answers[1], answers[len(answers)-1]
			first.Mac, last.Mac = last.Mac, first.Mac
			return answers
		}},
		"replays": {isForged: true, edit: buildReplayScript()},
		"repeats itself": {edit: func(answers []*wire.FrameAnswer) []*wire.FrameAnswer {
			replicatest.ForgeAnswer(answers[0])
			return slices.Repeat(answers[:1], 5)
		}},
		"repeats one member": {edit: func(answers []*wire.FrameAnswer) []*wire.FrameAnswer {
			return append(answers[:1:1], slices.Repeat(answers[1:2], 4)...)
		}},
		"attaches a false result to other members' statements": {edit: func(answers []*wire.FrameAnswer) []*wire.FrameAnswer {
			replicatest.ForgeAnswer(answers[0])
			for _, answer := range answers {
				answer.Results = answers[0].Results
			}
			return answers
		}},
		"names unknown members": {edit: func(answers []*wire.FrameAnswer) []*wire.FrameAnswer {
			return []*wire.FrameAnswer{answers[0], {Member: 7, Statements: answers[0].Statements}, {Member: wire.MaxMemberCount - 1}, {Member: 255}, {Member: 1 << 31}}
		}},
		"drops":  {edit: func([]*wire.FrameAnswer) []*wire.FrameAnswer { return nil }},
		"delays": {edit: forwardAnswers, delay: 60 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, localRoundTrip)
			relayedCount := f.SetRelayScript(fault.edit)
			f.getReplyDelay = func(_ int, request *wire.ClientMessage) time.Duration {
				return fault.delay * time.Duration(min(1, len(request.GetRead().GetTickets())))
			}
			for index := range 20 {
				f.requireSuccess(f.startWrite(f.session, testKey, fmt.Sprint(index)))
				f.requireValue(f.startValueRead(testKey), fmt.Sprint(index))
				f.requireSuccess(f.startDefaultGet())
				f.runFor(time.Second)
			}
			require.GreaterOrEqual(t, relayedCount.Load(), int64(12))
			require.Equal(t, fault.isForged, f.host.GetStatistics().ForgedRelayedAnswerCount > 0)
		})
	}
}

func TestR8ResultsBesideRelayedStatementsAreIgnored(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.SetRelayScript(func(answers []*wire.FrameAnswer) []*wire.FrameAnswer {
		for _, answer := range answers[1:] {
			answer.Results = []byte("not covered by the MAC")
		}
		return answers
	})
	f.findRelay()
}

func TestEveryMemberIsProbedAfterSomeTimeOrSomeFrames(t *testing.T) {
	for interval, readCount := range map[time.Duration]int{time.Second: 6, time.Millisecond: 600} {
		f := newFixture(t, localRoundTrip)
		f.requireSuccess(f.startRepeatedly(readCount, interval, f.startDefaultGet)...)
		require.Len(t, slices.DeleteFunc(f.sent, isRelayed), len(allMembers), "interval=%s", interval)
	}
}

func TestHostReadsDirectlyWhileRelaysReachNoQuorum(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	relayedCount := f.SetRelayScript(func(answers []*wire.FrameAnswer) []*wire.FrameAnswer { return answers[:1] })
	reads := f.startRepeatedly(50, 10*time.Millisecond, f.startDefaultGet)
	f.requireSuccess(reads...)
	require.Equal(t, int64(3), relayedCount.Load())
	require.Equal(t, 2*localRoundTrip, findMaxLatency(reads))
	f.SetRelayScript(forwardAnswers)
	f.runFor(time.Second)
	f.findRelay()
}

func TestR8RepeatedAnswerCountsOnce(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.SetRelayScript(func(answers []*wire.FrameAnswer) []*wire.FrameAnswer { return slices.Repeat(answers[:4], 2) })
	f.requireSuccess(f.startDefaultGet())
	require.Equal(t, uint64(1), f.host.GetStatistics().WidenedReadCount)
}

func TestR8RelayedAnswerNeedsBindingWithActiveKey(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.isBusy = func() bool { return false }
	relay, relayedCount := f.findRelay(), f.SetRelayScript(forwardAnswers)
	for offset := 1; offset <= 3; offset++ {
		member := (relay + offset) % len(f.Replicas)
		f.Replicas[member].BindingKey.Store(&f.Companies[member].StandbyKey)
	}
	read := f.startDefaultGet()
	f.runFor(completionTimeout)
	require.False(t, read.isDone)
	require.Equal(t, int64(1), relayedCount.Load())
}

func TestR8OnlyTheRelayOfFrameDeliversItsAnswers(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.SetRelayScript(func(answers []*wire.FrameAnswer) []*wire.FrameAnswer {
		forged := answers[1].CloneVT()
		forged.Mac[0]++
		reply := &wire.ReplicaMessage_ReadReply{ReadReply: &wire.ReadReply{Answers: []*wire.FrameAnswer{forged}}}
		f.links[answers[2].Member].deliverReply(&wire.ReplicaMessage{RequestId: f.sent[0].RequestId, Body: reply})
		return answers
	})
	f.findRelay()
	require.Zero(t, f.host.GetStatistics().ForgedRelayedAnswerCount)
}

func TestR8AnswerUnderKeyOfClosedConnectionDoesNotCount(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	relay := f.findRelay()
	f.delayReplies(15 * time.Millisecond)
	read := f.startDefaultGet()
	f.runFor(time.Millisecond)
	f.stopMembers((relay+1)%7, (relay+2)%7, (relay+3)%7)
	f.runFor(completionTimeout)
	require.False(t, read.isDone)
}

func FuzzRelayedAnswers(fuzz *testing.F) {
	fuzz.Add([]byte{0x0a}, uint16(0))
	fuzz.Add([]byte{0xff, 0xff}, uint16(60))
	fuzz.Add([]byte{3, 0}, uint16(200))
	fuzz.Fuzz(func(t *testing.T, patch []byte, offset uint16) {
		f := newFixture(t, localRoundTrip)
		f.SetRelayScript(func(answers []*wire.FrameAnswer) []*wire.FrameAnswer {
			encoded, patched := wire.Encode(&wire.ReadReply{Answers: answers}), &wire.ReadReply{}
			copy(encoded[int(offset)%len(encoded):], patch)
			if wire.DecodeBounded(encoded, patched) != nil {
				return nil
			}
			return patched.Answers
		})
		f.requireValue(f.startValueRead(testKey), "initial")
	})
}
