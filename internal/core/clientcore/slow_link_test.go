package clientcore_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	partBytes       = 16 << 10
	largeValueBytes = 1 << 20
	wideRoundTrip   = 50 * time.Millisecond
)

// sharedLink is one direction of a lossless link. Its connections take turns, and each keeps its order.
type sharedLink struct {
	bytesPerSecond, sentBytes int
	// members, if not nil, are the only ones behind the link.
	members  []int
	messages []*transmittedMessage
}

type transmittedMessage struct {
	link           *testLink
	remainingBytes int
	deliver        func()
}

// transmit calls deliver once the message has had its delay and passed shared, which may be nil.
func (l *testLink) transmit(shared *sharedLink, delay time.Duration, byteCount int, deliver func()) {
	f := l.fixture
	if shared == nil || shared.members != nil && !slices.Contains(shared.members, l.member) {
		f.scheduleEvent(delay, deliver)
		return
	}
	f.scheduleEvent(delay, func() {
		if shared.messages = append(shared.messages, &transmittedMessage{link: l, remainingBytes: byteCount, deliver: deliver}); len(shared.messages) == 1 {
			f.transmitPart(shared)
		}
	})
}

func (f *fixture) transmitPart(shared *sharedLink) {
	message := shared.messages[0]
	byteCount := min(partBytes, message.remainingBytes)
	f.scheduleEvent(time.Duration(byteCount)*time.Second/time.Duration(shared.bytesPerSecond), func() {
		shared.sentBytes, message.remainingBytes = shared.sentBytes+byteCount, message.remainingBytes-byteCount
		switch {
		case message.link.isClosed:
		case message.remainingBytes == 0:
			shared.messages = shared.messages[1:]
			message.deliver()
		case shared == f.downlink:
			f.host.HandleProgress(f.now, message.link.member)
		default:
			message.link.deliverReply(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Pong{Pong: true}})
		}
		var others, own []*transmittedMessage
		for _, waiting := range shared.messages {
			if waiting.link != message.link {
				others = append(others, waiting)
			} else if !waiting.link.isClosed {
				own = append(own, waiting)
			}
		}
		if shared.messages = append(others, own...); len(shared.messages) > 0 {
			f.transmitPart(shared)
		}
	})
}

// enlargeValues has the members answer each get with largeValueBytes.
func (f *fixture) enlargeValues(members ...int) {
	f.SetScript(replicatest.EditResults(func(_ *wire.Read, result *wire.QueryResult) bool {
		result.Reset()
		result.Value = &wire.KeyValue{Ciphertext: make([]byte, largeValueBytes)}
		return true
	}), members...)
}

// runOnSlowLinks passes fixtures on a local and a wide-area network.
func runOnSlowLinks(t *testing.T, test func(t *testing.T, f *fixture, link *sharedLink)) {
	for _, roundTrip := range []time.Duration{localRoundTrip, wideRoundTrip} {
		for _, megabitsPerSecond := range []int{2, 10, 100} {
			t.Run(fmt.Sprintf("round_trip=%s/mbit=%d", roundTrip, megabitsPerSecond), func(t *testing.T) {
				test(t, newFixture(t, roundTrip), &sharedLink{bytesPerSecond: megabitsPerSecond * 125_000})
			})
		}
	}
}

func TestLargeResultCrossesSlowLinkAtMostFPlusOneTimes(t *testing.T) {
	runOnSlowLinks(t, func(t *testing.T, f *fixture, link *sharedLink) {
		f.enlargeValues(allMembers...)
		f.downlink = link
		f.requireSuccess(f.startDefaultGet())
		f.runFor(completionTimeout)
		maxCopyCount := 3
		if link.bytesPerSecond > 4*largeValueBytes {
			maxCopyCount = 1
		}
		require.LessOrEqual(t, link.sentBytes/largeValueBytes, maxCopyCount)
		require.Equal(t, len(allMembers), f.dialCount)
	})
}

func TestLargeWriteCrossesSlowLinkOncePerMember(t *testing.T) {
	runOnSlowLinks(t, func(t *testing.T, f *fixture, link *sharedLink) {
		f.uplink = link
		write := f.startWrite(f.session, testKey, strings.Repeat("v", largeValueBytes))
		f.runFor(completionTimeout)
		f.waitForCompletion(write)
		require.NoError(t, write.err)
		require.Len(t, f.listWriteFrames(), 1)
		require.Equal(t, len(allMembers), f.dialCount)
	})
}

func TestWriteReachesSlowMemberBesideSilentLiars(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.editFrameReplies(replicatest.DropReplies, 0, 1)
	f.uplink = &sharedLink{bytesPerSecond: largeValueBytes / 25, members: []int{6}}
	write := f.startWrite(f.session, sharedKey, strings.Repeat("v", largeValueBytes))
	f.waitForCompletion(write)
	f.runFor(completionTimeout)
	require.NoError(t, write.err)
	require.Equal(t, 1, f.uplink.sentBytes/largeValueBytes)
}

func TestLiarsThatTrickleBytesDelayReadBriefly(t *testing.T) {
	for _, roundTrip := range []time.Duration{localRoundTrip, wideRoundTrip} {
		f := newFixture(t, roundTrip)
		var liars []int
		for _, member := range allMembers { // The first two that are asked for the results are the liars.
			f.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
				if request.GetRead().GetIncludesResults() && len(liars) < 2 {
					liars = append(liars, member)
				}
				if slices.Contains(liars, member) {
					return nil
				}
				return reply
			}, member)
		}
		read := f.startDefaultGet()
		for !read.isDone {
			require.Less(t, f.now.Sub(read.startTime), 2*time.Second)
			for _, liar := range liars {
				f.host.HandleProgress(f.now, liar)
			}
			f.runFor(10 * time.Millisecond)
		}
		require.NoError(t, read.err)
		require.Len(t, liars, 2)
	}
}

func TestReadsAdaptToSlowReplies(t *testing.T) {
	for name, slowMembers := range map[string][]int{"all members": allMembers, "one member beside silent liars": {6}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, localRoundTrip)
			if len(slowMembers) == 1 {
				f.SetScript(replicatest.DropReplies, 0, 1)
			}
			f.getReplyDelay = func(member int, _ *wire.ClientMessage) time.Duration {
				if slices.Contains(slowMembers, member) {
					return 2 * time.Second
				}
				return 0
			}
			f.requireSuccess(f.startDefaultGet())
			f.requireSuccess(f.startValueRead(testKey))
		})
	}
}

// Correct members hold a request for a liar's floor, which must not pass for a slow link.
func TestLiarThatTricklesBytesProlongsNoWaitForFutureFloor(t *testing.T) {
	const futureSequence = 1 << 60
	f := newFixture(t, wideRoundTrip)
	f.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if request.GetRead().GetMinSequence() == futureSequence {
			return nil
		}
		return reply
	}, allMembers...)
	f.SetScript(replicatest.ForgeReplies, 0)
	f.getReplyDelay = func(member int, _ *wire.ClientMessage) time.Duration { return time.Duration(member) * time.Millisecond }
	f.SetScript(replicatest.DropReplies, 1)
	f.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		switch frame := request.GetRead(); {
		case frame.GetMinSequence() == futureSequence:
			return nil
		case frame != nil && frame.MinSequence == 0: // It is one block behind at first.
			answer := reply.GetReadReply().Answers[0]
			answer.Sequence--
			answer.Statements[1]++
		}
		return reply
	}, 2)
	read := f.startDefaultGet()
	for !read.isDone {
		require.Less(t, f.now.Sub(read.startTime), 2*time.Second)
		f.host.HandleProgress(f.now, 1)
		f.runFor(10 * time.Millisecond)
	}
	require.NoError(t, read.err)
}

func TestTransferHidesNoOutage(t *testing.T) {
	f := newFixture(t, wideRoundTrip)
	f.enlargeValues(allMembers...)
	f.downlink = &sharedLink{bytesPerSecond: largeValueBytes / 20}
	read := f.startDefaultGet()
	f.runFor(3 * time.Second)
	require.True(t, f.host.HasReadInTransit(f.now, read.startTime))
	var idle []int
	for _, member := range allMembers {
		if !f.host.IsTransferring(f.now, member) {
			idle = append(idle, member)
		}
	}
	f.stopMembers(idle[:3]...)
	f.runFor(3 * time.Second)
	require.False(t, f.host.HasReadInTransit(f.now, read.startTime))
	require.False(t, f.host.IsReadInTransit(f.now, read.read))
}
