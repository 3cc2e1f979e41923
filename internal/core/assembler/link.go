package assembler

import (
	"bytes"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// link is the connection to one member.
type link struct {
	gateway *Gateway
	member  int
	outbox  exchange.Outbox
	windows [classCount]window
	health  health
	backlog linkBacklog
	// epochs holds the latest records, newest first. It has room for those that have overtaken a bulk row.
	epochs [2 * wire.RetainedEpochCount]*epochRecord
}

// linkBacklog measures how much a link sends while writes wait for it.
type linkBacklog struct {
	// addedBytes is the content of all rows so far. The marks are the part of it that was sent at markTime, and at the
	// start of the interval before.
	addedBytes, mark, previousMark int
	markTime                       instant
}

// hasTimeForWrite reports that the link's unsent data is little, or at most what it has sent in the last one to two
// windowIntervals. A write behind more would be repeated before its answer, and that only lengthens the queue.
func (l *link) hasTimeForWrite(class wire.RequestClass) bool {
	b, now := &l.backlog, l.gateway.now
	queuedBytes := l.outbox.Sink.GetQueuedBytes() + l.outbox.GetByteCount()
	if elapsed, sentBytes := now-b.markTime, b.addedBytes-queuedBytes; elapsed >= windowInterval {
		if elapsed >= 2*windowInterval {
			b.mark = sentBytes
		}
		b.previousMark, b.mark, b.markTime = b.mark, sentBytes, now
	}
	limit := max(minWriteBacklogBytes, b.addedBytes-queuedBytes-b.previousMark)
	if !isBulkClass(class) { // Large writes have a longer queue, which must not starve the small ones.
		limit += l.windows[wire.RequestClass_REQUEST_CLASS_BULK].openCost * bytesPerCost
	}
	return queuedBytes <= limit
}

type epochRecord struct {
	digest  wire.Digest
	encoded exchange.Bytes
}

// SetLink takes the link to a member, or nil when it has ended. Open requests go on without that member. Hosts are not
// told until their next packet, so a link's failure causes no traffic.
func (g *Gateway) SetLink(now time.Time, member int, sink exchange.Sink) {
	g.setTime(now)
	if previous := g.links[member]; previous != nil {
		previous.outbox.Discard()
		g.requests.visitUsed(func(r *request) { r.forgetMember(member) })
	}
	g.links[member] = nil
	g.statistics.LinkedMembers.Remove(member)
	if sink != nil {
		l := &link{gateway: g, member: member, outbox: exchange.Outbox{Sink: sink}}
		for class := range l.windows {
			l.windows[class] = newWindow(wire.RequestClass(class), g.now)
		}
		l.health = newHealth(g.now)
		g.links[member] = l
		g.statistics.LinkedMembers.Add(member)
	}
	g.refreshRanking()
}

// HandleLinkMessage takes a message from the current link to a member, and does not retain it. After an error, the
// driver closes the link.
func (g *Gateway) HandleLinkMessage(now time.Time, member int, message []byte) error {
	g.setTime(now)
	for l := g.links[member]; len(message) > 0; {
		byteCount := l.prefetchAnswers(message)
		if err := forEachItem(message[:byteCount], l.handleItem); err != nil {
			return err
		}
		message = message[byteCount:]
	}
	return nil
}

func (l *link) handleItem(kind exchange.Kind, payload []byte) error {
	switch kind {
	case exchange.KindAnswerRow:
		return l.handleAnswer(payload)
	case exchange.KindNotice:
		return l.forwardNotice(payload)
	case exchange.KindHandshake:
		return l.forwardHandshake(payload)
	case exchange.KindEpoch:
		return l.addEpoch(payload)
	case exchange.KindMemberListStep:
		return l.gateway.config.HandleMemberListStep(l.member, payload)
	default:
		return nil
	}
}

func (l *link) handleAnswer(payload []byte) error {
	answer := &l.gateway.scratch.answer
	*answer = wire.AnswerRow{}
	if err := answer.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	if r := l.gateway.requests.findRequest(answer.Id); r != nil {
		return r.handleAnswer(l, answer)
	}
	return nil
}

func (l *link) addEpoch(encoded []byte) error {
	if len(encoded) > wire.MaxEpochBytes {
		return fmt.Errorf("%w: epoch of %d bytes, limit %d", exchange.ErrMalformed, len(encoded), wire.MaxEpochBytes)
	}
	copy(l.epochs[1:], l.epochs[:])
	l.epochs[0] = &epochRecord{digest: membership.ComputeEpochDigest(encoded), encoded: bytes.Clone(encoded)}
	return nil
}

// findEpoch returns nil unless the link has carried the record.
func (l *link) findEpoch(digest []byte) *epochRecord {
	for _, epoch := range l.epochs {
		if epoch != nil && bytes.Equal(epoch.digest[:], digest) {
			return epoch
		}
	}
	return nil
}
