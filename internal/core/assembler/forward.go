package assembler

import (
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/base/orderstat"
	"github.com/rivenmoor/heptad/internal/base/tokenbucket"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// This file has what a gateway forwards without assembling it: handshakes and notices.

const (
	// An allowance has a burst of 512 KiB, and regains 16 KiB per second.
	byteDuration      = time.Second / (16 << 10)
	allowanceDuration = 512 << 10 * byteDuration
	// A request returns noticeBytesPerRequest to the allowance of each member that it asks, and
	// noticeBytesPerControlByte times the size of its control.
	noticeBytesPerRequest     = 1 << 10
	noticeBytesPerControlByte = 4
	// itemOverheadBytes is charged per item, so that an allowance also bounds their number.
	itemOverheadBytes = 128
)

// spendAllowance bounds the bytes that one party can have a gateway forward. Without it, a Byzantine member could
// overflow the queue of every host, and a stranger that of every link.
func (g *Gateway) spendAllowance(allowance *tokenbucket.Bucket, byteCount int) bool {
	now, cost := g.origin.Add(g.now), time.Duration(byteCount+itemOverheadBytes)*byteDuration
	if allowance.GetDebt(now)+cost > allowanceDuration {
		return false
	}
	allowance.ChargeCost(now, cost)
	return true
}

// expectNotice lets a member answer a request. A bulk call, such as for a part of a backup, may get a notice of any
// size.
func (r *request) expectNotice(member int) {
	state := r.host.getMember(member)
	state.noticeAllowance.RefundCost(time.Duration(r.noticeBytes) * byteDuration)
	if r.kind == callRequest && r.class == wire.RequestClass_REQUEST_CLASS_BULK {
		state.largeNoticeCount = min(state.largeNoticeCount+1, exchange.MaxOpenRequestCount)
	}
}

// forwardHandshake answers a part that it cannot forward with an empty one.
func (h *Host) forwardHandshake(payload []byte) error {
	g := h.gateway
	part := &g.scratch.handshake
	*part = wire.HandshakePart{}
	if err := part.UnmarshalVTUnsafe(payload); err != nil || part.Member >= wire.MaxMemberCount {
		return fmt.Errorf("%w: handshake part of %d bytes for member=%d", exchange.ErrMalformed, len(payload), part.Member)
	}
	l := g.links[part.Member]
	switch size := len(part.Data); {
	case l != nil && size <= exchange.MaxHandshakeBytes && g.spendAllowance(&h.handshakeAllowance, size):
		*part = wire.HandshakePart{Route: h.route, Number: part.Number, Data: part.Data}
		l.outbox.Add(exchange.KindHandshake, part)
	case size > 0:
		*part = wire.HandshakePart{Member: part.Member, Number: part.Number}
		h.addItem(exchange.KindHandshake, part)
		h.flushAtEndOfTurn()
	}
	return nil
}

// findReceiver returns the host at route, or nil if it has left or the member has no allowance for byteCount.
func (l *link) findReceiver(route uint32, byteCount int) *Host {
	g := l.gateway
	h := g.hosts[route]
	if h == nil {
		return nil
	}
	switch state := h.getMember(l.member); {
	case byteCount > noticeBytesPerRequest && state.largeNoticeCount > 0:
		state.largeNoticeCount--
	case !g.spendAllowance(&state.noticeAllowance, byteCount):
		g.statistics.DroppedNoticeCount++
		return nil
	}
	return h
}

func (l *link) forwardHandshake(payload []byte) error {
	part := &l.gateway.scratch.handshake
	*part = wire.HandshakePart{}
	if err := part.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	if h := l.findReceiver(part.Route, len(part.Data)); h != nil {
		*part = wire.HandshakePart{Member: uint32(l.member), Number: part.Number, Data: part.Data}
		h.addItem(exchange.KindHandshake, part)
		h.flushAtEndOfTurn()
	}
	return nil
}

func (l *link) forwardNotice(payload []byte) error {
	notice := &l.gateway.scratch.notice
	*notice = wire.Notice{}
	if err := notice.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	h := l.findReceiver(notice.Route, len(payload))
	if h == nil {
		return nil
	}
	hintSequence := notice.HintSequence
	*notice = wire.Notice{Member: uint32(l.member), Number: notice.Number, Message: notice.Message, Tag: notice.Tag}
	h.addItem(exchange.KindNotice, notice)
	if hintSequence != 0 && h.recordHint(l.member, hintSequence) {
		h.flushAtEndOfTurn()
	} else {
		h.flushEventually()
	}
	return nil
}

// recordHint reports whether f+1 members have now hinted at a later block than before, so that the host will read (H1).
func (h *Host) recordHint(member int, sequence uint64) bool {
	h.getMember(member).hintSequence = sequence
	var buffer [wire.MaxMemberCount]uint64
	sequences := buffer[:len(h.members)]
	for index := range sequences {
		sequences[index] = h.members[index].hintSequence
	}
	previous := h.flushedHintSequence
	h.flushedHintSequence = orderstat.SelectKthHighest(sequences, h.gateway.config.GetMembers().GetFaultCount()+1)
	return h.flushedHintSequence > previous
}

// addRejection tells the host with its next packet. A member that has restarted rejects every row for a while.
func (h *Host) addRejection(member int, number uint64, rejection wire.Rejection) {
	notice := &h.gateway.scratch.notice
	*notice = wire.Notice{Member: uint32(member), Number: number, Rejection: rejection}
	h.addItem(exchange.KindNotice, notice)
}
