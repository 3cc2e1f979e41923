package assembler

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pgregory.net/rapid"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

func omitAnswer(*wire.RequestRow, *wire.AnswerRow) bool { return false }

func refuseReads(_ *wire.RequestRow, answer *wire.AnswerRow) bool {
	answer.Statements, answer.Results = nil, nil
	return true
}

func spoilTags(_ *wire.RequestRow, answer *wire.AnswerRow) bool {
	answer.Statements[exchange.StatementSize-1]++
	return true
}

func (n *network) checkLaterRoundCount(expected uint64) {
	n.Helper()
	if count := n.gateway.GetStatistics().LaterRoundCount; count != expected {
		n.Fatalf("later_round_count=%d, expected %d", count, expected)
	}
}

func TestReadTakesOneRowPerMemberAndOneReply(t *testing.T) {
	n := newWarmNetwork(t)
	host := n.addHost()
	sent := host.sendRead(3)
	n.runFor(time.Second)
	sent.checkResult(t, "value 0", 41*ms)
	for index, member := range n.members {
		if len(member.rows) != 1 || member.rows[0].IncludesResults != (index == 0) {
			t.Fatalf("member=%d got %v, expected one row, and results only from the nearest", index, member.rows)
		}
	}
	if host.packetCount != 1 || len(host.otherKinds) != 0 {
		t.Fatalf("packet_count=%d other_kinds=%v, expected one packet of decisions", host.packetCount, host.otherKinds)
	}
	n.checkIdle()
}

func TestEpochRecordPrecedesDecisionsOnceForAHostThatLacksIt(t *testing.T) {
	n := newWarmNetwork(t)
	host := n.addHost()
	header := &wire.HostRequest{Members: uint64(allMembers), QuorumSize: quorumSize}
	sent := host.send(&wire.RequestContent{Reads: make([]byte, 2)}, header)
	n.runFor(time.Second)
	sent.checkResult(t, "value 0", 41*ms)
	isNamed := bytes.Equal(sent.decisions[1].EpochDigest, epochDigest[:])
	if !isNamed || !slices.Equal(host.otherKinds, []exchange.Kind{exchange.KindEpoch}) {
		t.Fatalf("epoch_digest=%x other_kinds=%v", sent.decisions[1].EpochDigest, host.otherKinds)
	}
}

func TestFaultySourceCostsOneNearRoundAndIsReplaced(t *testing.T) {
	for name, corrupt := range map[string]func(*fakeMember){
		"silent":      func(m *fakeMember) { m.changeAnswer = omitAnswer },
		"false value": func(m *fakeMember) { m.falseValue = "false " },
		"result without its digest": func(m *fakeMember) {
			m.changeAnswer = func(_ *wire.RequestRow, answer *wire.AnswerRow) bool {
				answer.Results = bytes.ToUpper(answer.Results)
				return true
			}
		},
		"no result": func(m *fakeMember) {
			m.changeAnswer = func(_ *wire.RequestRow, answer *wire.AnswerRow) bool {
				answer.Results = nil
				return true
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newWarmNetwork(t)
			corrupt(n.members[0])
			for _, sent := range n.sendReads(n.addHost(), 400, 10*ms)[:390] {
				sent.checkResult(t, "value 0", 39*ms+lateMargin+6*ms)
			}
			if count := n.gateway.GetStatistics().LaterRoundCount; count > 40 {
				t.Fatalf("later_round_count=%d for 400 reads, expected another source soon", count)
			}
			n.runFor(time.Second)
			n.checkIdle()
		})
	}
}

// countResultRows returns how many first rows have asked each member for results since the last call.
func (n *network) countResultRows() (counts [memberCount]int) {
	for index, member := range n.members {
		for _, row := range member.rows {
			if row.IncludesResults && !row.IsLaterRound {
				counts[index]++
			}
		}
		member.rows = nil
	}
	return counts
}

func TestSourceIsOwnMemberWhileItIsAsFastAsTheQuorum(t *testing.T) {
	for company, expectedCounts := range map[int][memberCount]int{
		1: {1: 600}, 3: {3: 600}, 5: {5: 600}, 6: {100, 100, 100, 100, 100, 100, 0},
	} {
		n := newWarmNetwork(t)
		n.gateway.config.Company = company
		sent := n.sendReads(n.addHost(), 600, ms)
		n.runFor(time.Second)
		require.Equal(t, expectedCounts, n.countResultRows(), "company=%d", company)
		for _, request := range sent {
			request.checkResult(t, "value 0", 41*ms)
		}
	}
}

func TestRareFailuresOrOnePauseKeepOwnSource(t *testing.T) {
	n := newWarmNetwork(t)
	host, rowCount, isPaused := n.addHost(), 0, false
	n.members[0].changeAnswer = func(*wire.RequestRow, *wire.AnswerRow) bool {
		rowCount++
		return rowCount%500 != 0 && !isPaused
	}
	n.sendReads(host, 3000, ms)
	n.runFor(time.Second)
	require.Equal(t, 3000, n.countResultRows()[0])

	isPaused = true
	n.sendReads(host, 12, ms)
	n.runFor(ms)
	isPaused = false
	n.sendReads(host, 150, 10*ms)
	n.countResultRows()
	n.sendReads(host, 100, ms)
	n.runFor(time.Second)
	require.GreaterOrEqual(t, n.countResultRows()[0], 100, "the source has not returned 1.5 s after a pause")
}

func TestLossyOrSlowSourceCostsFewLaterRounds(t *testing.T) {
	for name, isLate := range map[string]func(now time.Duration) bool{
		"lossy":  func(now time.Duration) bool { return now%(200*ms) < 40*ms },
		"narrow": func(time.Duration) bool { return true },
	} {
		n := newWarmNetwork(t)
		n.gateway.config.Company = 6
		n.members[2].changeAnswer = func(row *wire.RequestRow, _ *wire.AnswerRow) bool {
			return !row.IncludesResults || !isLate(n.now)
		}
		sent := n.sendReads(n.addHost(), 10_000, ms)
		n.runFor(time.Second)
		for _, request := range sent {
			request.checkResult(t, "value 0", 39*ms+2*lateMargin)
		}
		require.Less(t, n.gateway.GetStatistics().LaterRoundCount, uint64(50), name)
	}
}

// splitMembers has the four members at index 3 and above execute a write that the others execute after lag.
func (n *network) splitMembers(lag time.Duration) {
	for index, member := range n.members {
		member.writeSequences = []uint64{11}
		if index >= 3 {
			member.execute(11)
		} else {
			n.schedule(lag, func() { member.execute(11) })
		}
	}
}

func TestMembersThatDifferAreAskedAsOfTheLaterFloor(t *testing.T) {
	n := newWarmNetwork(t)
	n.splitMembers(20 * ms)
	sent := n.addHost().sendRead(1)
	n.runFor(time.Second)
	sent.checkResult(t, "value 11", 45*ms)
	n.checkLaterRoundCount(3)
	n.checkIdle()
}

func TestUpdatesReplaceASecondRound(t *testing.T) {
	n := newWarmNetwork(t)
	n.splitMembers(50 * ms)
	for _, member := range n.members {
		member.prepared = 11
	}
	sent := n.addHost().sendRead(1)
	n.runFor(time.Second)
	sent.checkResult(t, "value 11", 53*ms)
	n.checkLaterRoundCount(0)
	n.checkIdle()
}

func TestOnlyDistanceEnablesUpdates(t *testing.T) {
	n := newNetwork(t)
	host := n.addHost()
	acceptsUpdatesAfter := func(roundTrip, duration time.Duration) bool {
		for _, member := range n.members {
			member.roundTrip = roundTrip
		}
		n.sendReads(host, int(duration/(10*ms)), 10*ms)
		rows := n.members[0].rows
		return rows[len(rows)-1].AcceptsUpdates
	}
	for index, step := range []struct {
		roundTrip, duration time.Duration
		isExpected          bool
	}{
		{1 * ms, time.Second, false},
		{40 * ms, 5 * time.Second, false}, // A queue that is empty once in 5 s.
		{1 * ms, 10 * ms, false},
		{40 * ms, 5 * time.Second, false},
		{40 * ms, 10 * time.Second, true},
		{1 * ms, 100 * ms, false},
	} {
		if actual := acceptsUpdatesAfter(step.roundTrip, step.duration); actual != step.isExpected {
			t.Fatalf("step %d: accepts_updates=%t, expected %t", index, actual, step.isExpected)
		}
	}
}

func TestFutureFloorsDelayNoRead(t *testing.T) {
	n := newWarmNetwork(t)
	for index, member := range n.members {
		member.writeSequences = []uint64{11}
		if index < 2 {
			member.falseValue, member.executed = "false ", 1000+uint64(index)
		} else if index == 2 {
			n.schedule(20*ms, func() { member.execute(11) })
		} else {
			member.execute(11)
		}
	}
	sent := n.addHost().sendRead(1)
	n.runFor(time.Second)
	// The fifth correct member answers after 78 ms. One of 31 ms then answers as of its floor, and one supplies the
	// result.
	sent.checkResult(t, "value 11", 78*ms+2*31*ms+lateMargin+5*ms)
}

// Two members state the latest value, one as of a past floor and one as of a future one, and then fall silent.
func TestMemberThatIsHeldForAFalseFloorIsAlsoAskedForATrueOne(t *testing.T) {
	n := newWarmNetwork(t)
	falseFloors := map[int]uint64{3: 10, 5: 30}
	for index, member := range n.members {
		member.writeSequences = []uint64{16}
		n.schedule(25*ms, func() { member.execute(16) })
		if floor, isFaulty := falseFloors[index]; isFaulty {
			member.executed = 16
			member.changeAnswer = func(row *wire.RequestRow, answer *wire.AnswerRow) bool {
				answer.Sequence = floor
				return !row.IsLaterRound
			}
		}
	}
	n.members[4].roundTrip = 38 * ms
	sent := n.addHost().sendRead(1)
	n.runFor(time.Second)
	sent.checkResult(t, "value 16", 250*ms)
}

func TestMembersThatUsuallyLieCauseNoSecondRound(t *testing.T) {
	n := newWarmNetwork(t)
	for _, index := range []int{2, 3} {
		n.members[index].falseValue, n.members[index].executed = "false ", 11
	}
	host := n.addHost()
	n.sendReads(host, 50, 10*ms)
	n.gateway.statistics.LaterRoundCount = 0
	for _, sent := range n.sendReads(host, 100, 10*ms)[:90] {
		sent.checkResult(t, "value 0", 80*ms)
	}
	n.checkLaterRoundCount(0)
	n.runFor(time.Second)
	if count := n.gateway.GetStatistics().OutvotedReadCount; count != 2*150 {
		t.Fatalf("outvoted_read_count=%d, expected 2 for each of 150 reads", count)
	}
}

func TestAvoidedMembersCountOnlyWithoutAnotherQuorum(t *testing.T) {
	const avoided = 0b110
	sendAvoiding := func(n *network, content *wire.RequestContent) *sentRequest {
		sent := n.addHost().send(content, &wire.HostRequest{AvoidedMembers: avoided})
		n.runFor(time.Second)
		return sent
	}
	for _, content := range []*wire.RequestContent{{Reads: []byte{0}}, {Write: []byte{0}}} {
		n := newWarmNetwork(t)
		n.members[1].changeAnswer, n.members[2].changeAnswer = spoilTags, spoilTags
		sendAvoiding(n, content).checkResult(t, "value 0", 80*ms)
		n.members[1].changeAnswer, n.members[2].changeAnswer, n.members[5].changeAnswer = nil, nil, omitAnswer
		sendAvoiding(n, content).checkResult(t, "value 0", 39*ms+avoidedDelay+5*ms)
		n.members[5].disconnect()
		sendAvoiding(n, content).checkResult(t, "value 0", 80*ms)
		n.checkIdle()
	}
}

func TestRefusedReadBlocksNoOther(t *testing.T) {
	n := newWarmNetwork(t)
	for _, member := range n.members[:3] {
		member.changeAnswer = func(_ *wire.RequestRow, answer *wire.AnswerRow) bool {
			answer.Statements = answer.Statements[exchange.StatementSize:]
			if len(answer.Results) > 0 {
				_, _, answer.Results, _ = exchange.CutResult(answer.Results)
			}
			return true
		}
	}
	sent := n.addHost().sendRead(2)
	n.runFor(41 * ms)
	if len(sent.decisions) != 1 || sent.decisions[0].Index != 1 {
		t.Fatalf("decisions=%v, expected that of read 1", sent.decisions)
	}
	n.runFor(time.Second)
	if sent.end == nil || sent.end.Reason != wire.EndReason_END_REASON_NO_QUORUM {
		t.Fatalf("end=%v", sent.end)
	}
	n.checkLaterRoundCount(0)
	n.checkIdle()
}

func TestRefusalsOfAQuorumEndARequestBesideSilentMembers(t *testing.T) {
	n := newWarmNetwork(t)
	for index, member := range n.members {
		if member.changeAnswer = refuseReads; index >= quorumSize {
			member.changeAnswer = omitAnswer
		}
	}
	sent := n.addHost().sendRead(1)
	if n.runFor(41 * ms); sent.end == nil {
		t.Fatal("the request has not ended with the fifth refusal")
	}
}

func TestFullAnswerIsContinuedUntilEveryResultHasArrived(t *testing.T) {
	n := newWarmNetwork(t)
	n.members[0].changeAnswer = func(_ *wire.RequestRow, answer *wire.AnswerRow) bool {
		_, _, rest, _ := exchange.CutResult(answer.Results)
		answer.Statements = answer.Statements[:exchange.StatementSize]
		answer.Results = answer.Results[:len(answer.Results)-len(rest)]
		return true
	}
	sent := n.addHost().sendRead(4)
	n.runFor(time.Second)
	sent.checkResult(t, "value 0", 50*ms)
	n.checkIdle()
}

func TestWriteGoesToUnnamedMembersAndItsDecisionHasTheSignatures(t *testing.T) {
	n := newWarmNetwork(t)
	host := n.addHost()
	sendWrite := func() *sentRequest {
		header := &wire.HostRequest{Members: uint64(allMembers &^ 1), QuorumSize: quorumSize, EpochDigest: epochDigest[:]}
		sent := host.send(&wire.RequestContent{Class: wire.RequestClass_REQUEST_CLASS_WRITE, Write: []byte{1}}, header)
		n.runFor(time.Second)
		return sent
	}
	if sendWrite(); len(n.members[0].rows) != 0 {
		t.Fatal("a host without an account has reached a member without a credential")
	}
	sent := sendWrite()
	sent.checkResult(t, "value 0", 41*ms)
	if expected := []byte{1, 1, 1, 2, 1, 3, 1, 4, 1, 5}; !bytes.Equal(sent.decisions[0].Signatures, expected) {
		t.Fatalf("signatures=%v, expected %v", sent.decisions[0].Signatures, expected)
	}
	if rows := n.members[0].rows; len(rows) != 1 || rows[0].Credential != nil {
		t.Fatalf("rows=%v, expected one without a credential", rows)
	}
	n.checkIdle()
}

func TestLostLinksEndOnlyTheRequestsThatNeedThem(t *testing.T) {
	n := newWarmNetwork(t)
	host, idleHost := n.addHost(), n.addHost()
	sent := host.sendRead(1)
	n.runFor(ms / 2)
	n.members[0].disconnect()
	n.members[3].disconnect()
	n.runFor(time.Second)
	sent.checkResult(t, "value 0", 82*ms)
	sent = host.sendRead(1)
	n.runFor(5 * ms)
	n.members[6].disconnect()
	n.runFor(time.Second)
	later := host.sendRead(1)
	n.runFor(ms)
	if sent.end == nil || later.end.GetReason() != wire.EndReason_END_REASON_UNREACHABLE || idleHost.packetCount != 0 {
		t.Fatalf("ends=%v and %v, idle_host_packets=%d", sent.end, later.end, idleHost.packetCount)
	}
	n.checkIdle()
}

func TestCheckOfMembersGetsEveryFirstStatement(t *testing.T) {
	n := newWarmNetwork(t)
	n.members[6].falseValue = "false "
	sent := n.addHost().send(&wire.RequestContent{Reads: []byte{0}}, &wire.HostRequest{AsksForAllResults: true})
	n.runFor(time.Second)
	var single quorum.MemberSet
	for _, decision := range sent.decisions {
		if members := quorum.MemberSet(decision.Members); members.GetCount() == 1 && decision.Sequence == 10 {
			single |= members
		}
	}
	if last := sent.decisions[len(sent.decisions)-1]; single != allMembers || string(last.Result) != "false value 0" {
		t.Fatalf("single=%b last=%v", single, last)
	}
	n.checkIdle()
}

// Whatever two members do, and wherever the others are in a log that changes the key in every block, a read is decided.
func TestReadIsDecidedBesideAnyTwoFaultyMembers(t *testing.T) {
	rapid.Check(t, func(generator *rapid.T) {
		n := newWarmNetwork(t)
		faulty := rapid.Permutation([]int{0, 1, 2, 3, 4, 5, 6}).Draw(generator, "faulty")[:2]
		for index, member := range n.members {
			member.writeSequences = []uint64{11, 12, 13, 14, 15, 16}
			member.executed = rapid.Uint64Range(10, 16).Draw(generator, "executed")
			member.prepared = rapid.Uint64Range(10, 16).Draw(generator, "prepared")
			n.schedule(time.Duration(rapid.IntRange(1, 100).Draw(generator, "lag"))*ms, func() { member.execute(16) })
			if !slices.Contains(faulty, index) {
				continue
			}
			member.falseValue = rapid.SampledFrom([]string{"", "false "}).Draw(generator, "value")
			falseFloor := rapid.Uint64Range(0, 30).Draw(generator, "floor")
			answerCount := rapid.IntRange(0, 3).Draw(generator, "answer_count")
			hasResults := rapid.Bool().Draw(generator, "has_results")
			member.changeAnswer = func(_ *wire.RequestRow, answer *wire.AnswerRow) bool {
				if answer.Sequence = falseFloor; !hasResults {
					answer.Results = nil
				}
				answerCount--
				return answerCount >= 0
			}
		}
		sent := n.addHost().sendRead(rapid.IntRange(1, 3).Draw(generator, "read_count"))
		if n.runFor(time.Second); sent.latency == 0 || sent.latency > 400*ms {
			generator.Fatalf("latency=%s end=%v", sent.latency, sent.end)
		}
		n.checkIdle()
	})
}

func TestPausedSourceWithoutANearMemberIsReplacedBeforeTheQuorum(t *testing.T) {
	n := newNetwork(t)
	for index, roundTrip := range []time.Duration{ms, 43 * ms, 43 * ms, 57 * ms, 57 * ms, 78 * ms, 78 * ms} {
		n.members[index].roundTrip = roundTrip
	}
	host := n.addHost()
	n.sendReads(host, 50, 10*ms)
	n.runFor(time.Second)
	laterRoundCount := n.gateway.GetStatistics().LaterRoundCount
	n.members[0].changeAnswer = omitAnswer
	sent := host.sendRead(3)
	n.runFor(time.Second)
	sent.checkResult(t, "value 0", 2*43*ms+3*ms)
	require.Equal(t, laterRoundCount+1, n.gateway.GetStatistics().LaterRoundCount)
	n.checkIdle()
}
