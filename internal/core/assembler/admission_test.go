package assembler

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	capacityPerSecond = 10_000
	readDeadline      = 150 * ms
)

// fleet is many hosts of members with a limited capacity.
type fleet struct {
	*network
	hosts  []*fakeHost
	random *rand.Rand
}

func newFleet(t *testing.T) *fleet {
	f := &fleet{network: newWarmNetwork(t), random: rand.New(rand.NewPCG(1, 2))}
	for _, member := range f.members {
		member.rowDuration = time.Second / capacityPerSecond
	}
	for range 500 {
		f.hosts = append(f.hosts, f.addHost())
	}
	return f
}

// runLoad sends reads as a Poisson process, at a multiple of the capacity.
func (f *fleet) runLoad(load float64, duration time.Duration) (sent []*sentRequest) {
	for endTime := f.now + duration; f.now < endTime; {
		sent = append(sent, f.hosts[f.random.IntN(len(f.hosts))].sendRead(1))
		f.runFor(time.Duration(f.random.ExpFloat64() * float64(time.Second) / (load * capacityPerSecond)))
	}
	return sent
}

func countWithin(sent []*sentRequest, deadline time.Duration) (count int) {
	for _, request := range sent {
		if request.latency != 0 && request.latency <= deadline {
			count++
		}
	}
	return count
}

func checkAllWithin(t *testing.T, sent []*sentRequest, deadline time.Duration) {
	t.Helper()
	if count := countWithin(sent, deadline); count != len(sent) {
		t.Fatalf("%d of %d reads took at most %s", count, len(sent), deadline)
	}
}

func TestOverloadKeepsTheCapacityOnTimeAndEndsWithItsCause(t *testing.T) {
	t.Parallel()
	for name, corrupt := range map[string]func(*fakeMember){
		"correct members": func(*fakeMember) {},
		// They would give every window room if their credit counted.
		"two members answer falsely and at once": func(m *fakeMember) { m.rowDuration, m.falseValue = 0, "false " },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t)
			corrupt(f.members[2])
			corrupt(f.members[4])
			f.runLoad(0.8, 2*time.Second)
			rowCount := f.gateway.statistics.RowCount
			overload := f.runLoad(3, 5*time.Second)
			rowCount = f.gateway.statistics.RowCount - rowCount
			f.runLoad(0.8, 500*ms)
			afterward := f.runLoad(0.8, time.Second)
			f.runFor(time.Second)
			onTimeCount := countWithin(overload, readDeadline)
			t.Logf("on_time=%.3f of the capacity, rows_per_timely_read=%.2f",
				float64(onTimeCount)/(5*capacityPerSecond), float64(rowCount)/float64(onTimeCount))
			if onTimeCount < 5*capacityPerSecond*9/10 || float64(rowCount) > 1.15*memberCount*float64(onTimeCount) {
				t.Fatalf("on_time_count=%d row_count=%d in 5 s", onTimeCount, rowCount)
			}
			checkAllWithin(t, afterward, readDeadline)
			f.checkIdle()
		})
	}
}

func TestSuddenDoubleLoadAndAMembersPauseRefuseNothing(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	sent := append(f.runLoad(0.4, time.Second), f.runLoad(0.8, time.Second)...)
	for _, member := range f.members[:3] {
		member.busyTime = f.now + 60*ms
	}
	sent = append(sent, f.runLoad(0.5, time.Second)...)
	f.runFor(time.Second)
	checkAllWithin(t, sent, readDeadline)
}

func TestSlowMemberIsSkippedAndDelaysNobody(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.members[1].rowDuration *= 10
	sent := f.runLoad(0.8, 2*time.Second)
	f.runFor(time.Second)
	checkAllWithin(t, sent, 50*ms)
	if count := f.gateway.statistics.RowCount; float64(count) > 6.5*float64(len(sent)) {
		t.Fatalf("row_count=%d for %d reads, expected few for the slow member", count, len(sent))
	}
}

func TestF3QueueInTheNetworkOfAnUnneededMemberStaysShort(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	// The member reports no delay, and its connection carries half of the rows.
	narrow, maxQueueDelay := f.members[2], time.Duration(0)
	narrow.rowDuration = 4 * time.Second / capacityPerSecond
	narrow.changeAnswer = func(_ *wire.RequestRow, answer *wire.AnswerRow) bool {
		maxQueueDelay, answer.QueueDelayMs = max(maxQueueDelay, time.Duration(answer.QueueDelayMs)*ms), 0
		return true
	}
	sent := f.runLoad(0.5, time.Second)
	maxQueueDelay = 0
	sent = append(sent, f.runLoad(0.5, 2*time.Second)...)
	f.runFor(time.Second)
	checkAllWithin(t, sent, readDeadline)
	if maxQueueDelay > 60*ms {
		t.Fatalf("F3 violated: queue_delay=%s, expected at most 60 ms", maxQueueDelay)
	}
}

func TestF3LongerRouteStopsCountingAsAQueue(t *testing.T) {
	n := newWarmNetwork(t)
	n.members[1].roundTrip = 60 * ms
	host, window := n.addHost(), &n.gateway.links[1].windows[wire.RequestClass_REQUEST_CLASS_READ]
	if n.sendReads(host, 1200, 50*ms); window.size >= minCalmWindow {
		t.Fatalf("window_size=%.0f after a minute, expected a congested window", window.size)
	}
	if n.sendReads(host, 9000, 50*ms); window.size < minCalmWindow {
		t.Fatalf("window_size=%.0f after 8.5 minutes, expected at least %d", window.size, minCalmWindow)
	}
}

func TestMemberThatIsBehindStillGetsControlAndWrites(t *testing.T) {
	n := newWarmNetwork(t)
	n.gateway.links[1].windows[wire.RequestClass_REQUEST_CLASS_READ].openCost = 2 * minCalmWindow
	host := n.addHost()
	host.sendRead(1)
	host.send(&wire.RequestContent{Reads: []byte{0}, Control: []byte{0}}, &wire.HostRequest{})
	host.send(&wire.RequestContent{Write: []byte{0}}, &wire.HostRequest{})
	if n.runFor(time.Second); len(n.members[1].rows) != 2 || len(n.members[2].rows) != 3 {
		t.Fatalf("row_counts=%d and %d, expected 2 and 3", len(n.members[1].rows), len(n.members[2].rows))
	}
}

func TestSkippedMemberIsAskedOnceAQuorumNeedsIt(t *testing.T) {
	n := newWarmNetwork(t)
	n.members[1].sink.queuedBytes = maxLinkBacklogBytes + 1
	n.members[2].changeAnswer, n.members[3].changeAnswer = omitAnswer, omitAnswer
	n.sendReads(n.addHost(), 1, time.Second)[0].checkResult(t, "value 0", 2*39*ms+3*lateMargin)
}

func TestFloodingHostGetsOnlyWhatTheOthersLeave(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	flooder := f.addHost()
	var flood func()
	flood = func() {
		if flooder.sendRead(32); f.now < 5*time.Second {
			f.schedule(ms/4, flood)
		}
	}
	f.runLoad(0.3, time.Second)
	flood()
	f.runLoad(0.3, time.Second)
	sent := f.runLoad(0.3, 2*time.Second)
	f.runFor(2 * time.Second)
	checkAllWithin(t, sent, 80*ms)
	f.checkIdle()
}

func TestReadsThatWaitForABlockFillNoWindowOfOtherRequests(t *testing.T) {
	for class := range wire.RequestClass_REQUEST_CLASS_BULK {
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
		sent := n.addHost().send(&wire.RequestContent{Class: class, Reads: make([]byte, 1)}, &wire.HostRequest{})
		n.runFor(time.Second)
		sent.checkResult(t, "value 0", 50*ms)
	}
}

func TestRevocationPassesAFullWindowOfReads(t *testing.T) {
	n := newWarmNetwork(t)
	for _, member := range n.members {
		member.changeAnswer = func(row *wire.RequestRow, answer *wire.AnswerRow) bool { return answer.Signature != nil }
	}
	host := n.addHost()
	for range 10 {
		host.sendRead(wire.MaxFrameLength)
	}
	sent := host.send(
		&wire.RequestContent{Class: wire.RequestClass_REQUEST_CLASS_REVOCATION, Write: []byte{1}},
		&wire.HostRequest{},
	)
	n.runFor(time.Second)
	sent.checkResult(t, "value 0", 41*ms)
	if count := n.gateway.statistics.RefusedCount; count != 6 {
		t.Fatalf("refused_count=%d, expected the 6 requests beyond the window", count)
	}
	n.runFor(readLifetime)
	n.checkIdle()
}

func TestHostsOpenRequestsAndRetainedBytesAreBounded(t *testing.T) {
	n := newWarmNetwork(t)
	for _, member := range n.members {
		member.sink.deliver = func([]byte) {}
	}
	small, large := n.addHost(), n.addHost()
	for range 2 * exchange.MaxOpenRequestCount {
		small.sendRead(1)
		large.send(
			&wire.RequestContent{Class: wire.RequestClass_REQUEST_CLASS_BULK, Write: make([]byte, 1<<20)},
			&wire.HostRequest{},
		)
	}
	if small.openRequestCount != exchange.MaxOpenRequestCount || large.share.retainedBytes > maxRetainedBytes/4+2<<20 {
		t.Fatalf("open_requests=%d retained_bytes=%d", small.openRequestCount, large.share.retainedBytes)
	}
	large.Close()
	n.runFor(2 * writeLifetime)
	n.checkIdle()
}

// Beside the two Byzantine members, every quorum needs the two slow ones.
func TestF3MembersWithoutAPartInQuorumsGiveNoCredit(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	for _, member := range f.members[:2] {
		member.rowDuration, member.falseValue = 0, "false "
	}
	for _, member := range f.members[2:4] {
		member.rowDuration *= 4
	}
	f.runLoad(0.1, 2*time.Second)
	f.runLoad(0.75, time.Second)
	overload := f.runLoad(0.75, 2*time.Second)
	f.runFor(time.Second)
	if share := float64(countWithin(overload, readDeadline)) / (2 * capacityPerSecond / 4); share < 0.9 {
		t.Fatalf("F3 violated: on_time=%.2f of the capacity of the slow members", share)
	}
}

// closeWindows leaves the members without room for a request of any class.
func (n *network) closeWindows(members ...int) {
	for _, member := range members {
		for class := range n.gateway.links[member].windows {
			n.gateway.links[member].windows[class].size = 0
		}
	}
}

func TestF3AdmittedWriteGoesToMembersWithoutRoom(t *testing.T) {
	n := newWarmNetwork(t)
	n.closeWindows(0, 6)
	write := &wire.RequestContent{Class: wire.RequestClass_REQUEST_CLASS_WRITE, Write: []byte{1}}
	n.addHost().send(write, &wire.HostRequest{})
	n.runFor(time.Second)
	for _, member := range n.members {
		if len(member.rows) != 1 {
			t.Fatalf("F3 violated: member=%d has row_count=%d, expected 1", member.index, len(member.rows))
		}
	}
}

func TestF3LaterRoundsNeedNoRoom(t *testing.T) {
	n := newWarmNetwork(t)
	n.splitMembers(20 * ms)
	sent := n.addHost().sendRead(1)
	n.runFor(5 * ms)
	for range 100 { // An answer may resize a window.
		n.closeWindows(0, 1, 2, 3, 4, 5, 6)
		n.runFor(ms)
	}
	sent.checkResult(t, "value 11", 45*ms)
	n.checkLaterRoundCount(3)
}

func TestF3RepetitionsAndBulkRequestsGetOnlyTheSpareCapacity(t *testing.T) {
	t.Parallel()
	for _, class := range []wire.RequestClass{smallReads, smallWrites, wire.RequestClass_REQUEST_CLASS_BULK} {
		f := newFleet(t)
		var firstCopies, others []*sentRequest
		for index := range 3000 {
			content := &wire.RequestContent{Class: class, Reads: make([]byte, 10)}
			others = append(others, f.hosts[index%len(f.hosts)].send(content, &wire.HostRequest{IsRepetition: true}))
			firstCopies = append(firstCopies, f.runLoad(2, ms)...)
		}
		duration := f.now - firstCopies[0].sendTime
		f.runFor(time.Second)
		onTimeCount := countWithin(firstCopies[len(firstCopies)/2:], readDeadline)
		share := float64(onTimeCount) / (duration / 2).Seconds() / capacityPerSecond
		if otherCount := countWithin(others[len(others)/2:], time.Second); share < 0.9 || otherCount == 0 {
			t.Fatalf("F3 violated: %s leaves on_time=%.2f of the capacity, and has decided_count=%d", class, share, otherCount)
		}
	}
}

// The members' processors are busy with writes and garbage collections, so fewer rows would not shorten the delay.
func TestF3DelayThatIsSmallBesideTheRoundTripRefusesNothing(t *testing.T) {
	t.Parallel()
	const delay = 20 * ms
	f := newFleet(t)
	for _, member := range f.members {
		member.changeAnswer = func(_ *wire.RequestRow, answer *wire.AnswerRow) bool {
			answer.QueueDelayMs += uint32(delay / ms)
			f.schedule(delay, func() { member.send(exchange.KindAnswerRow, answer) })
			return false
		}
	}
	sent := f.runLoad(0.5, 3*time.Second)
	f.runFor(time.Second)
	checkAllWithin(t, sent, readDeadline)
}

func TestF3EpisodesOfDelayAtEachMemberRefuseNothing(t *testing.T) {
	t.Parallel()
	const duration = 8 * time.Second
	f := newFleet(t)
	drawDuration := func(mean time.Duration) time.Duration { return time.Duration(f.random.ExpFloat64() * float64(mean)) }
	for _, member := range f.members {
		var delay time.Duration
		for startTime := drawDuration(600 * ms); startTime < duration; startTime += drawDuration(600 * ms) {
			f.schedule(startTime, func() { delay = 10*ms + drawDuration(25*ms) })
			startTime += drawDuration(300 * ms)
			f.schedule(startTime, func() { delay = 0 })
		}
		member.changeAnswer = func(_ *wire.RequestRow, answer *wire.AnswerRow) bool {
			answer.QueueDelayMs += uint32(delay / ms)
			f.schedule(delay, func() { member.send(exchange.KindAnswerRow, answer) })
			return false
		}
	}
	f.runLoad(0.5, duration)
	if refusedCount := f.gateway.statistics.RefusedCount; refusedCount != 0 {
		t.Fatalf("F3 violated: refused_count=%d at half of the capacity", refusedCount)
	}
}
