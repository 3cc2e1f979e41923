package clientcore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

// A correct member's answer can be unusable once, as during a rotation. Beside f silent members, every relay needs it.
func TestLateRelayEndsOmissionOfMembersFromRelayedFrames(t *testing.T) {
	requireOneFrameWithOmission(t, func(f *fixture) *request { return f.startValueRead(testKey) })
}

// The two members owe answers to small reads, so with the late relay more than f are silent.
func TestLateRelayEndsOmissionBesideMembersThatAreKnownToBeSilent(t *testing.T) {
	requireOneFrameWithOmission(t, func(f *fixture) *request { return f.startDefaultGet() })
}

func requireOneFrameWithOmission(t *testing.T, startRead func(*fixture) *request) {
	const quorumSize = 5
	f := newFixture(t, localRoundTrip)
	f.requireSuccess(f.startDefaultGet())
	relay := f.listReadFrames()[0].member
	omitted := (relay + 1) % len(allMembers)
	f.SetScript(dropReadReplies, (relay+2)%len(allMembers), (relay+3)%len(allMembers))
	f.SetRelayScript(func(answers []*wire.FrameAnswer) []*wire.FrameAnswer {
		for _, answer := range answers {
			if int(answer.Member) == omitted {
				answer.Mac[0]++
			}
		}
		return answers
	})
	f.requireSuccess(f.startDefaultGet())

	f.SetRelayScript(func(answers []*wire.FrameAnswer) []*wire.FrameAnswer {
		if len(answers) < quorumSize { // The relay waits for the others.
			return nil
		}
		return answers
	})
	f.sent = nil
	f.requireSuccess(startRead(f))
	var ticketCounts []int
	for _, frame := range f.listReadFrames() {
		ticketCounts = append(ticketCounts, len(frame.GetRead().Tickets)/wire.RelayTicketSize)
	}
	require.Equal(t, []int{len(allMembers) - 2, len(allMembers) - 1}, ticketCounts)
}
