package assembler

import (
	"testing"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

// newLaggingNetwork returns a network whose two nearest members have missed a write and many blocks after it.
func newLaggingNetwork(t *testing.T) (*network, *fakeHost) {
	n := newWarmNetwork(t)
	for index, member := range n.members {
		if member.writeSequences = []uint64{11}; index >= 2 {
			member.execute(11 + 2*wire.MaxHealthyLag)
		}
	}
	host := n.addHost()
	n.sendReads(host, 200, ms)
	return n, host
}

func TestQ6LaggingMembersGetOnlyProbesUntilTheyHaveCaughtUp(t *testing.T) {
	n, host := newLaggingNetwork(t)
	rowCount, laterRoundCount := len(n.members[0].rows), n.gateway.statistics.LaterRoundCount
	sent := n.sendReads(host, 1000, ms)
	n.runFor(time.Second)
	for _, request := range sent {
		request.checkResult(t, "value 11", 81*ms)
	}
	if probeCount := len(n.members[0].rows) - rowCount; probeCount > int(time.Second/lagProbeInterval)+1 {
		t.Fatalf("Q6 violated: row_count=%d for a lagging member in 1 s", probeCount)
	}
	n.checkLaterRoundCount(laterRoundCount)

	n.members[0].execute(n.members[2].executed)
	n.members[1].execute(n.members[2].executed)
	n.sendReads(host, 100, ms)
	rowCount = len(n.members[0].rows)
	n.sendReads(host, 100, ms)
	if count := len(n.members[0].rows) - rowCount; count < 99 {
		t.Fatalf("Q6 violated: row_count=%d of 100 for a member that has caught up", count)
	}
}

func TestQ6LaggingMemberCompletesAQuorumThatNeedsIt(t *testing.T) {
	n, host := newLaggingNetwork(t)
	for _, member := range n.members {
		member.writeSequences = nil
	}
	n.members[2].changeAnswer = omitAnswer
	sent := n.sendReads(host, 500, 5*ms)
	n.runFor(time.Second)
	for _, request := range sent {
		request.checkResult(t, "value 0", 2*78*ms+3*lateMargin)
	}
}

func TestQ6FalseSequencesMakeNoCorrectMemberALaggard(t *testing.T) {
	n := newWarmNetwork(t)
	for _, member := range n.members[:2] {
		member.execute(1 << 40)
	}
	n.sendReads(n.addHost(), 200, ms)
	if laggards := n.gateway.ranking.laggards; laggards != 0 {
		t.Fatalf("Q6 violated: laggards=%b", laggards)
	}
}
