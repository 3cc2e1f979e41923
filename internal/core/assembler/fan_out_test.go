package assembler

import (
	"testing"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// newOneSiteNetwork returns a warm network whose members are all 1 ms away, and idle.
func newOneSiteNetwork(t *testing.T) *network {
	n := newNetwork(t)
	for _, member := range n.members {
		member.roundTrip = ms
	}
	n.runFor(100 * ms)
	n.sendReads(n.addHost(), 20, 10*ms)
	n.runFor(100 * ms)
	n.gateway.statistics = Statistics{LinkedMembers: allMembers}
	return n
}

// delayMembers adds a delay that no member reports, and lets the gateway measure it.
func (n *network) delayMembers() *network {
	for _, member := range n.members {
		member.roundTrip += 3 * minBusyDelay
	}
	n.sendReads(n.addHost(), 100, ms)
	n.runFor(100 * ms)
	for _, member := range n.members {
		member.rows = nil
	}
	n.gateway.statistics = Statistics{LinkedMembers: allMembers}
	return n
}

// sendBatches sends 200 requests of minBusyReadCount reads in 1 s, and waits for their ends.
func (n *network) sendBatches() (sent []*sentRequest) {
	host := n.addHost()
	for range 200 {
		sent = append(sent, host.sendRead(minBusyReadCount))
		n.runFor(5 * ms)
	}
	n.runFor(time.Second)
	return sent
}

func TestQ5BusyNearMembersTakeTurnsInAQuorum(t *testing.T) {
	n := newOneSiteNetwork(t).delayMembers()
	sent := n.sendBatches()
	for _, request := range sent {
		request.checkResult(t, "value 0", 9*ms)
	}
	if rowCount := n.gateway.GetStatistics().RowCount; rowCount != uint64(quorumSize*len(sent)) {
		t.Fatalf("rows=%d for %d requests, expected %d each", rowCount, len(sent), quorumSize)
	}
	for _, member := range n.members[1:] { // The first is the source.
		if count := len(member.rows); count < len(sent)/2 || count > len(sent)*3/4 {
			t.Errorf("member=%d has %d of %d requests, expected about two thirds", member.index, count, len(sent))
		}
	}
	n.checkIdle()
}

func TestQ5FewReadsIdleMembersAndDistantQuorumsOmitNoMember(t *testing.T) {
	few, idle, far := newOneSiteNetwork(t).delayMembers(), newOneSiteNetwork(t), newWarmNetwork(t).delayMembers()
	few.sendReads(few.addHost(), 200, 5*ms)
	idle.sendBatches()
	far.sendBatches()
	for name, n := range map[string]*network{"few": few, "idle": idle, "far": far} {
		if rowCount := n.gateway.GetStatistics().RowCount; rowCount != 200*memberCount {
			t.Errorf("%s: rows=%d for 200 requests, expected %d each", name, rowCount, memberCount)
		}
	}
}

func TestQ5SaturatedMembersAnswerMoreThanEachCanEvaluate(t *testing.T) {
	const rowDuration, interval, requestCount = ms / 5, ms / 6, 18_000
	n := newOneSiteNetwork(t)
	for _, member := range n.members {
		member.rowDuration = rowDuration
	}
	n.members[0].rowDuration /= 2 // The source evaluates every request.
	sent, answeredCount := n.sendReads(n.addHost(), requestCount, interval), 0
	n.runFor(time.Second)
	for _, request := range sent {
		if request.latency != 0 && request.latency < 100*ms {
			answeredCount++
		}
	}
	if answeredCount < requestCount*99/100 {
		t.Fatalf("answered=%d of %d within 100 ms at 1.2 times a member's capacity, expected 99%%",
			answeredCount, requestCount)
	}
}

func TestQ5TwoFaultyMembersDelayFewBatchesBriefly(t *testing.T) {
	for name, changeAnswer := range map[string]func(*wire.RequestRow, *wire.AnswerRow) bool{
		"silent":           func(*wire.RequestRow, *wire.AnswerRow) bool { return false },
		"sometimes silent": func(row *wire.RequestRow, _ *wire.AnswerRow) bool { return row.Id/exchange.SlotCount%3 != 0 },
		"rejecting": func(row *wire.RequestRow, answer *wire.AnswerRow) bool {
			*answer = wire.AnswerRow{Id: row.Id, Rejection: wire.Rejection_REJECTION_UNKNOWN_CHANNEL}
			return true
		},
		"wrong on one read": func(_ *wire.RequestRow, answer *wire.AnswerRow) bool {
			answer.Statements[1]++
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newOneSiteNetwork(t).delayMembers()
			n.members[2].changeAnswer, n.members[5].changeAnswer = changeAnswer, changeAnswer
			sent := n.sendBatches()
			for _, request := range sent {
				request.checkResult(t, "value 0", 60*ms)
			}
			if count := n.gateway.GetStatistics().WidenedCount; count == 0 || count > uint64(len(sent)/10) {
				t.Fatalf("widened=%d of %d requests, expected up to a tenth, and some", count, len(sent))
			}
			n.checkIdle()
		})
	}
}
