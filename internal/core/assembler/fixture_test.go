package assembler

import (
	"bytes"
	"container/heap"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	memberCount, quorumSize                  = 7, 5
	allMembers              quorum.MemberSet = 1<<memberCount - 1
	ms                                       = time.Millisecond
)

// siteRoundTrips are those from one site to seven members in four sites. A quorum takes 39 ms.
var siteRoundTrips = [memberCount]time.Duration{1 * ms, 1 * ms, 31 * ms, 31 * ms, 39 * ms, 39 * ms, 78 * ms}

var (
	epochRecordBytes = exchange.Bytes("epoch")
	epochDigest      = membership.ComputeEpochDigest(epochRecordBytes)
)

type sevenMembers struct{}

func (sevenMembers) GetFaultCount() int { return 2 }
func (sevenMembers) GetQuorumSize() int { return quorumSize }

type event struct {
	time   time.Duration
	serial int
	run    func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(a, b int) { q[a], q[b] = q[b], q[a] }
func (q eventQueue) Less(a, b int) bool {
	return q[a].time < q[b].time || (q[a].time == q[b].time && q[a].serial < q[b].serial)
}
func (q *eventQueue) Push(added any) { *q = append(*q, added.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// network runs a Gateway between modelled hosts and members on a simulated clock.
type network struct {
	testing.TB
	now          time.Duration
	events       eventQueue
	serial       int
	gateway      *Gateway
	turnTime     time.Duration
	members      [memberCount]*fakeMember
	keys         [memberCount]exchange.Key
	linkFailures []error
}

func newNetwork(t testing.TB) *network {
	n := &network{TB: t, turnTime: never}
	n.gateway = New(Config{GetMembers: func() Members { return sevenMembers{} }}, n.getTime())
	for index := range n.members {
		_, n.keys[index] = exchange.DeriveChannel([]byte{byte(index)})
		n.members[index] = &fakeMember{network: n, index: index, roundTrip: siteRoundTrips[index], executed: 10}
		n.members[index].connect()
	}
	return n
}

// newWarmNetwork returns a network whose gateway has measured its members.
func newWarmNetwork(t testing.TB) *network {
	n := newNetwork(t)
	n.sendReads(n.addHost(), 20, 10*ms)
	n.runFor(time.Second)
	for _, member := range n.members {
		member.rows = nil
	}
	n.gateway.statistics = Statistics{LinkedMembers: allMembers}
	return n
}

func (n *network) getTime() time.Time { return time.Unix(1, 0).Add(n.now) }

func (n *network) schedule(delay time.Duration, run func()) {
	n.serial++
	heap.Push(&n.events, event{time: n.now + delay, serial: n.serial, run: run})
}

func (n *network) runFor(duration time.Duration) {
	endTime := n.now + duration
	for len(n.events) > 0 && n.events[0].time <= endTime {
		next := heap.Pop(&n.events).(event)
		n.now = next.time
		next.run()
	}
	n.now = endTime
}

// scheduleTurn ends the gateway's turn after delay, unless it ends sooner.
func (n *network) scheduleTurn(delay time.Duration) {
	if turnTime := n.now + delay; turnTime < n.turnTime {
		n.turnTime = turnTime
		n.schedule(delay, func() {
			if n.turnTime != turnTime {
				return
			}
			n.turnTime = never
			if deadline := n.gateway.FinishTurn(n.getTime()); !deadline.IsZero() {
				n.scheduleTurn(deadline.Sub(n.getTime()))
			}
		})
	}
}

const turnDelay = ms / 2

func (n *network) sendReads(host *fakeHost, count int, interval time.Duration) (sent []*sentRequest) {
	for range count {
		sent = append(sent, host.sendRead(1))
		n.runFor(interval)
	}
	return sent
}

func (n *network) checkIdle() {
	n.Helper()
	g := n.gateway
	if count := g.GetStatistics().OpenRequestCount; count != 0 || g.admission.retainedBytes != 0 ||
		g.admission.heavyCosts != [classCount]int{} || len(g.admission.shares) > len(g.hosts) ||
		len(g.admission.flows) != 0 || n.turnTime != never {
		n.Fatalf("open_requests=%d retained_bytes=%d flows=%d has_timer=%t, expected an idle gateway",
			count, g.admission.retainedBytes, len(g.admission.flows), n.turnTime != never)
	}
	for _, idle := range g.admission.shares {
		if *idle != (share{key: idle.key, hostCount: idle.hostCount}) {
			n.Fatalf("share=%+v, expected nothing but hosts", *idle)
		}
	}
	for member := range g.statistics.LinkedMembers.All() {
		for class, window := range g.links[member].windows {
			if window.openCost != 0 {
				n.Fatalf("member=%d class=%d has open_cost=%d", member, class, window.openCost)
			}
		}
	}
}

// callbackSink passes a copy of each message to deliver.
type callbackSink struct {
	deliver     func(message []byte)
	queuedBytes int
}

func (s *callbackSink) Send(message []byte)     { s.deliver(bytes.Clone(message)) }
func (s *callbackSink) SendBulk(message []byte) { s.Send(message) }
func (s *callbackSink) GetQueuedBytes() int     { return s.queuedBytes }
func (s *callbackSink) Close()                  {}

// fakeMember answers every read with the last of writeSequences that it has executed.
type fakeMember struct {
	network   *network
	index     int
	roundTrip time.Duration
	sink      *callbackSink
	executed  uint64
	// writeSequences are the blocks that write the key. It announces updates for those up to prepared.
	writeSequences []uint64
	prepared       uint64
	// rowDuration is the CPU time of one read, and busyTime when its queue is empty.
	rowDuration, busyTime time.Duration
	// changeAnswer may edit an answer, or return false to omit it.
	changeAnswer func(row *wire.RequestRow, answer *wire.AnswerRow) bool
	// getAccount, if set, replaces an account of the first company for each route.
	getAccount func(route uint32) exchange.Account
	// falseValue, if set, replaces the key's value.
	falseValue string
	// changeResult, if set, may replace a result and its last change.
	changeResult func(route uint32, lastChange uint64) ([]byte, uint64)

	rows   []*wire.RequestRow
	floors map[uint32]uint64
	held   []func()
}

func (m *fakeMember) connect() {
	n := m.network
	m.floors = map[uint32]uint64{}
	m.sink = &callbackSink{deliver: func(message []byte) {
		n.schedule(m.roundTrip/2, func() { _ = forEachItem(message, m.handleItem) })
	}}
	n.gateway.SetLink(n.getTime(), m.index, m.sink)
	m.send(exchange.KindEpoch, epochRecordBytes)
}

func (m *fakeMember) disconnect() {
	m.sink = nil
	m.network.gateway.SetLink(m.network.getTime(), m.index, nil)
	m.network.scheduleTurn(0)
}

func (m *fakeMember) send(kind exchange.Kind, payload wire.Encodable) {
	n, message, sink := m.network, exchange.AppendItem(nil, kind, payload), m.sink
	n.schedule(m.roundTrip/2, func() {
		if sink == nil || sink != m.sink {
			return
		}
		if err := n.gateway.HandleLinkMessage(n.getTime(), m.index, message); err != nil {
			n.linkFailures = append(n.linkFailures, err)
			m.disconnect()
		}
		n.scheduleTurn(turnDelay)
	})
}

func (m *fakeMember) handleItem(kind exchange.Kind, payload []byte) error {
	row, n := &wire.RequestRow{}, m.network
	if kind != exchange.KindRequestRow || row.UnmarshalVT(payload) != nil {
		return nil
	}
	if m.rowDuration == 0 {
		m.rows = append(m.rows, row)
		m.answerRow(row, 0)
		return nil
	}
	queueDelay := max(0, m.busyTime-n.now)
	if queueDelay > 100*ms {
		rejection := &wire.AnswerRow{Id: row.Id, Rejection: wire.Rejection_REJECTION_OVERLOADED}
		n.schedule(100*ms, func() { m.send(exchange.KindAnswerRow, rejection) })
		return nil
	}
	readCount, _ := exchange.DecodeContent(row.Content, &wire.RequestContent{})
	m.busyTime = n.now + queueDelay + time.Duration(readCount)*m.rowDuration
	n.schedule(m.busyTime-n.now, func() { m.answerRow(row, queueDelay) })
	return nil
}

func (m *fakeMember) execute(sequence uint64) {
	held := m.held
	m.executed, m.held = sequence, nil
	for _, retry := range held {
		retry()
	}
}

func (m *fakeMember) answerRow(row *wire.RequestRow, queueDelay time.Duration) {
	if row.Credential == nil {
		return
	}
	if row.IsLaterRound && row.Content == nil {
		index := slices.IndexFunc(m.rows, func(first *wire.RequestRow) bool { return first.Id == row.Id })
		row.Content = m.rows[index].Content
	}
	if !row.IsLaterRound {
		m.floors[row.Id%exchange.SlotCount] = m.executed
	}
	m.answerAt(row, max(m.floors[row.Id%exchange.SlotCount], row.MinSequence), false, queueDelay)
}

func (m *fakeMember) answerAt(row *wire.RequestRow, sequence uint64, isUpdate bool, queueDelay time.Duration) {
	if sequence > m.executed {
		m.held = append(m.held, func() { m.answerAt(row, sequence, isUpdate, queueDelay) })
		return
	}
	answer := m.buildAnswer(row, sequence)
	answer.IsUpdate, answer.QueueDelayMs = isUpdate, uint32(queueDelay/ms)
	next := slices.IndexFunc(m.writeSequences, func(written uint64) bool { return written > sequence })
	hasUpdate := row.AcceptsUpdates && next >= 0 && m.writeSequences[next] <= m.prepared
	if hasUpdate {
		answer.UpdateSequence = m.prepared
	}
	if m.changeAnswer == nil || m.changeAnswer(row, answer) {
		m.send(exchange.KindAnswerRow, answer)
	}
	if hasUpdate {
		m.answerAt(row, m.writeSequences[next], true, 0)
	}
}

func (m *fakeMember) buildAnswer(row *wire.RequestRow, sequence uint64) *wire.AnswerRow {
	content, answer := &wire.RequestContent{}, &wire.AnswerRow{Id: row.Id, Sequence: sequence}
	readCount, _ := exchange.DecodeContent(row.Content, content)
	if len(content.Write) > 0 {
		readCount, answer.Signature = 1, []byte{byte(m.index)}
	}
	if row.AsksForAccount {
		answer.Account = uint64(exchange.ComputeAccount(0, fmt.Sprint(row.Route)))
	}
	if row.AsksForAccount && m.getAccount != nil {
		answer.Account = uint64(m.getAccount(row.Route))
	}
	claim := exchange.Claim{RequestDigest: exchange.ComputeRequestDigest(row.Content), EpochDigest: epochDigest}
	for _, written := range m.writeSequences {
		if written <= sequence {
			claim.LastChange = written
		}
	}
	result := fmt.Appendf(nil, "%svalue %d", m.falseValue, claim.LastChange)
	if m.changeResult != nil {
		result, claim.LastChange = m.changeResult(row.Route, claim.LastChange)
	}
	claim.ResultDigest = exchange.ComputeResultDigest(result)
	for index := range readCount {
		if claim.Index = uint8(index); len(row.Selection) > 0 && !slices.Contains(row.Selection, claim.Index) {
			continue
		}
		answer.Statements = m.network.keys[m.index].AppendStatement(answer.Statements, &claim)
		if row.IncludesResults {
			answer.Results, answer.EpochDigest = exchange.AppendResult(answer.Results, claim.LastChange, result), epochDigest[:]
		}
	}
	return answer
}

// fakeHost verifies decisions as a host does.
type fakeHost struct {
	*Host
	network     *network
	sink        *callbackSink
	count       uint64
	requests    map[uint64]*sentRequest
	notices     []*wire.Notice
	otherKinds  []exchange.Kind
	packetCount int
}

type sentRequest struct {
	digest    wire.Digest
	sendTime  time.Duration
	openCount int
	// latency is zero until every read has q valid tags.
	latency   time.Duration
	decisions []*wire.Decision
	end       *wire.RequestEnd
}

func (n *network) addHost() *fakeHost {
	h := &fakeHost{network: n, requests: map[uint64]*sentRequest{}}
	h.sink = &callbackSink{deliver: func(message []byte) {
		h.packetCount++
		if err := forEachItem(message, h.handleItem); err != nil {
			n.Fatal(err)
		}
	}}
	h.Host = n.gateway.AddHost(n.getTime(), h.sink)
	n.scheduleTurn(0)
	n.runFor(0)
	h.packetCount, h.otherKinds = 0, nil
	return h
}

func (h *fakeHost) sendRead(readCount int) *sentRequest {
	return h.send(&wire.RequestContent{Reads: make([]byte, readCount)}, &wire.HostRequest{})
}

func (h *fakeHost) send(content *wire.RequestContent, header *wire.HostRequest) *sentRequest {
	n := h.network
	h.count++
	content.Number = exchange.BuildRequestNumber(content.Class, h.count)
	header.Content = wire.Encode(content)
	if header.Members == 0 {
		header.Members, header.QuorumSize, header.EpochDigest = uint64(allMembers), quorumSize, epochDigest[:]
	}
	header.Credentials = make([]byte, quorum.MemberSet(header.Members).GetCount()*exchange.CredentialSize)
	sent := &sentRequest{digest: exchange.ComputeRequestDigest(header.Content), sendTime: n.now}
	readCount, _ := exchange.CountReads(content.Reads)
	sent.openCount, h.requests[content.Number] = max(1, readCount), sent
	h.sendItem(exchange.KindRequest, header)
	return sent
}

func (h *fakeHost) sendItem(kind exchange.Kind, payload wire.Encodable) {
	if err := h.HandleMessage(h.network.getTime(), exchange.AppendItem(nil, kind, payload)); err != nil {
		h.network.Fatal(err)
	}
	h.network.scheduleTurn(turnDelay)
}

func (h *fakeHost) handleItem(kind exchange.Kind, payload []byte) (err error) {
	switch kind {
	case exchange.KindDecision:
		decision := &wire.Decision{}
		err = decision.UnmarshalVT(payload)
		h.handleDecision(decision)
	case exchange.KindRequestEnd:
		end := &wire.RequestEnd{}
		err = end.UnmarshalVT(payload)
		h.requests[end.Number].end = end
	case exchange.KindNotice:
		h.notices = append(h.notices, &wire.Notice{})
		err = h.notices[len(h.notices)-1].UnmarshalVT(payload)
	default:
		h.otherKinds = append(h.otherKinds, kind)
	}
	return err
}

func (h *fakeHost) handleDecision(decision *wire.Decision) {
	sent := h.requests[decision.Number]
	sent.decisions = append(sent.decisions, decision)
	claim := exchange.Claim{
		RequestDigest: sent.digest, Index: uint8(decision.Index), EpochDigest: epochDigest,
		LastChange: decision.LastChange, ResultDigest: exchange.ComputeResultDigest(decision.Result),
	}
	digest, tags, validCount := claim.ComputeDigest(), decision.Tags, 0
	for member := range quorum.MemberSet(decision.Members).All() {
		if h.network.keys[member].VerifyTag(&digest, tags[:exchange.TagSize]) {
			validCount++
		}
		tags = tags[exchange.TagSize:]
	}
	if validCount >= quorumSize {
		if sent.openCount--; sent.openCount == 0 {
			sent.latency = h.network.now - sent.sendTime
		}
	}
}

// checkResult requires that every read was verified within maxLatency, with this result.
func (s *sentRequest) checkResult(t testing.TB, expected string, maxLatency time.Duration) {
	t.Helper()
	if s.latency == 0 || s.latency > maxLatency {
		t.Fatalf(
			"latency=%s end=%v decisions=%d, expected a quorum within %s",
			s.latency,
			s.end,
			len(s.decisions),
			maxLatency,
		)
	}
	for _, decision := range s.decisions {
		if string(decision.Result) != expected {
			t.Fatalf("result=%q, expected %q", decision.Result, expected)
		}
	}
}
