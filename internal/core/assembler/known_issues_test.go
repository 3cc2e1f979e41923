package assembler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestHeldReadsDelayNoWatchReadOfAnotherHost(t *testing.T) {
	const class = wire.RequestClass_REQUEST_CLASS_READ
	n := newWarmNetwork(t)
	for _, member := range n.members {
		member.changeAnswer = func(row *wire.RequestRow, _ *wire.AnswerRow) bool {
			return len(row.Content) < wire.MaxFrameLength
		}
	}
	attacker := n.addHost()
	for range 10 {
		content := &wire.RequestContent{Class: class, Reads: make([]byte, wire.MaxFrameLength), MinSequence: 1000}
		attacker.send(content, &wire.HostRequest{})
	}
	content := &wire.RequestContent{Class: class, Reads: make([]byte, 1), MinSequence: 1}
	sent := n.addHost().send(content, &wire.HostRequest{})
	n.runFor(time.Second)
	knownbugtest.ExpectFailure(t, `END_REASON_OVERLOADED`, func(t require.TestingT) {
		require.NotEmpty(t, sent.decisions, "end=%v", sent.end)
	})
}
