package assembler

import (
	"errors"
	"testing"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (m *fakeMember) addNoticeToAnswers() {
	m.changeAnswer = func(row *wire.RequestRow, _ *wire.AnswerRow) bool {
		m.send(exchange.KindNotice, &wire.Notice{Route: row.Route, Message: []byte("message")})
		return true
	}
}

func TestNoticesTravelWithTheReplyOrWaitForTheNextPacket(t *testing.T) {
	n := newWarmNetwork(t)
	for _, member := range n.members {
		member.addNoticeToAnswers()
	}
	host := n.addHost()
	host.sendRead(1)
	if n.runFor(78*ms + maxNoticeDelay/2); len(host.notices) != 6 || host.packetCount != 1 {
		t.Fatalf("notices=%d packets=%d, expected six in the reply", len(host.notices), host.packetCount)
	}
	if n.runFor(maxNoticeDelay); len(host.notices) != 7 || host.notices[6].Member != 6 {
		t.Fatalf("notices=%v, expected the last member's too", host.notices)
	}
	n.runFor(time.Second)
	n.checkIdle()
}

func TestCallIsAnsweredAtItsQuorumAndAtItsLastAnswer(t *testing.T) {
	n := newWarmNetwork(t)
	for _, member := range n.members {
		member.addNoticeToAnswers()
	}
	host := n.addHost()
	host.send(&wire.RequestContent{Control: []byte{}}, &wire.HostRequest{})
	if n.runFor(41 * ms); len(host.notices) != 6 {
		t.Fatalf("notices=%d after the quorum", len(host.notices))
	}
	if n.runFor(39 * ms); len(host.notices) != 7 || host.packetCount != 2 {
		t.Fatalf("notices=%d packets=%d after the last answer", len(host.notices), host.packetCount)
	}
}

func TestRestartedMemberCausesNoFurtherPacket(t *testing.T) {
	n := newWarmNetwork(t)
	n.members[6].changeAnswer = func(row *wire.RequestRow, answer *wire.AnswerRow) bool {
		*answer = wire.AnswerRow{Id: row.Id, Rejection: wire.Rejection_REJECTION_UNKNOWN_CHANNEL}
		return true
	}
	host := n.addHost()
	n.sendReads(host, 3, time.Second)
	if host.packetCount != 3 || len(host.notices) != 2 || host.notices[0].Member != 6 || host.notices[0].Rejection == 0 {
		t.Fatalf("packets=%d notices=%v, expected each rejection with the next reply", host.packetCount, host.notices)
	}
}

func TestHintsOfThreeMembersMakeOnePacket(t *testing.T) {
	n := newWarmNetwork(t)
	host := n.addHost()
	for _, member := range n.members {
		member.send(exchange.KindNotice, &wire.Notice{Route: host.route, HintSequence: 11})
	}
	if n.runFor(10 * ms); host.packetCount != 0 {
		t.Fatal("the hints of two members have caused a packet")
	}
	if n.runFor(80 * ms); host.packetCount != 1 || len(host.notices) != 4 {
		t.Fatalf("packets=%d notices=%d, expected one packet with the third hint", host.packetCount, len(host.notices))
	}
}

func TestByzantineMemberCannotFillAHostsConnection(t *testing.T) {
	n := newWarmNetwork(t)
	host := n.addHost()
	for range 100 {
		n.members[0].send(exchange.KindNotice, &wire.Notice{Route: host.route, Message: make([]byte, 100<<10)})
	}
	n.members[1].send(exchange.KindNotice, &wire.Notice{Route: host.route})
	if n.runFor(time.Second); len(host.notices) != 6 || host.notices[5].Member != 1 {
		t.Fatalf("notices=%d, expected five of one member and one of another", len(host.notices))
	}
	call := &wire.RequestContent{Class: wire.RequestClass_REQUEST_CLASS_BULK}
	host.send(call, &wire.HostRequest{Members: 1, QuorumSize: 1})
	for range 2 {
		n.members[0].send(exchange.KindNotice, &wire.Notice{Route: host.route, Message: make([]byte, 4<<20)})
	}
	if n.runFor(time.Second); len(host.notices) != 7 {
		t.Fatalf("notices=%d, expected one large notice for one bulk call", len(host.notices))
	}
}

func TestHandshakesOfOneHostAreBounded(t *testing.T) {
	n := newWarmNetwork(t)
	host, forwardedBytes := n.addHost(), 0
	n.members[0].sink.deliver = func(message []byte) { forwardedBytes += len(message) }
	for range 100 {
		host.sendItem(exchange.KindHandshake, &wire.HandshakePart{Data: make([]byte, 10<<10)})
	}
	if n.runFor(ms); forwardedBytes < 400<<10 || forwardedBytes > 512<<10 || len(host.otherKinds) < 45 {
		t.Fatalf("forwarded_bytes=%d aborted_count=%d", forwardedBytes, len(host.otherKinds))
	}
}

func TestAccountNeedsThreeEqualReports(t *testing.T) {
	n := newWarmNetwork(t)
	for _, member := range n.members[:2] {
		member.changeAnswer = func(_ *wire.RequestRow, answer *wire.AnswerRow) bool {
			answer.Account = uint64(exchange.ComputeAccount(5, "other"))
			return true
		}
	}
	host := n.addHost()
	if n.sendReads(host, 1, time.Second); host.GetAccount().GetCompany() != 0 {
		t.Fatalf("company=%d, expected 0", host.GetAccount().GetCompany())
	}
}

func TestMalformedRequestIsRefusedAndReachesNoMember(t *testing.T) {
	n := newWarmNetwork(t)
	host := n.addHost()
	sent := host.send(&wire.RequestContent{Reads: []byte{9}}, &wire.HostRequest{})
	if n.runFor(time.Second); sent.end.GetReason() != wire.EndReason_END_REASON_INVALID || len(n.members[0].rows) != 0 {
		t.Fatalf("end=%v rows=%d", sent.end, len(n.members[0].rows))
	}
	if err := host.HandleMessage(
		n.getTime(),
		[]byte{byte(exchange.KindRequest), 9},
	); !errors.Is(
		err,
		exchange.ErrMalformed,
	) {
		t.Fatalf("err=%v for a truncated item", err)
	}
}

func TestMalformedAnswerEndsOnlyItsLink(t *testing.T) {
	n := newWarmNetwork(t)
	n.members[0].changeAnswer = func(_ *wire.RequestRow, answer *wire.AnswerRow) bool {
		answer.Statements[0] = 1
		return true
	}
	n.sendReads(n.addHost(), 1, time.Second)[0].checkResult(t, "value 0", 43*ms)
	if len(n.linkFailures) != 1 || !errors.Is(n.linkFailures[0], exchange.ErrMalformed) {
		t.Fatalf("link_failures=%v", n.linkFailures)
	}
	n.checkIdle()
}

// FuzzMessages has one host and one member send anything while another host's read is open.
func FuzzMessages(f *testing.F) {
	content := wire.Encode(&wire.RequestContent{Number: 2, Reads: []byte{0}})
	request := &wire.HostRequest{
		Content:     content,
		Members:     1,
		QuorumSize:  1,
		Credentials: make([]byte, exchange.CredentialSize),
	}
	answer := &wire.AnswerRow{Id: exchange.SlotCount, Statements: make([]byte, exchange.StatementSize), UpdateSequence: 1}
	f.Add(
		exchange.AppendItem(nil, exchange.KindRequest, request),
		exchange.AppendItem(nil, exchange.KindAnswerRow, answer),
	)
	f.Add(exchange.AppendItem(nil, exchange.KindHandshake, &wire.HandshakePart{Data: content}),
		exchange.AppendItem(nil, exchange.KindNotice, &wire.Notice{Route: 2, HintSequence: 1}))
	f.Fuzz(func(t *testing.T, fromHost, fromMember []byte) {
		n := newNetwork(t)
		n.gateway.config.HandleMemberListStep = func(int, []byte) error { return nil }
		sent := n.addHost().sendRead(1)
		faultyHost := n.gateway.AddHost(n.getTime(), &callbackSink{deliver: func([]byte) {}})
		if faultyHost.HandleMessage(n.getTime(), fromHost) != nil {
			faultyHost.Close()
		}
		n.members[1].falseValue = "false "
		if n.gateway.HandleLinkMessage(n.getTime(), 1, fromMember) != nil {
			n.members[1].disconnect()
		}
		n.runFor(2 * writeLifetime)
		if len(sent.decisions) != 1 || string(sent.decisions[0].Result) != "value 0" {
			t.Fatalf("decisions=%v", sent.decisions)
		}
		n.checkIdle()
	})
}
