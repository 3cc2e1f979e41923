package replica

import (
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
)

const (
	// progressInterval is how long a message arrives before its first report, and the least time between two.
	progressInterval = 10 * time.Millisecond
	// maxOvertakingBytes exceeds a status or a vote.
	maxOvertakingBytes = 16 << 10
)

// progressReporter tells the node of a peer's message that is slow to arrive (O9). It belongs to the connection's reader.
type progressReporter struct {
	inbox *inbox
	// source is nil until the connection is bound.
	source *peerSource
	// byteCount has arrived since reportTime, which is zero between large messages.
	byteCount  int
	reportTime time.Time
}

func (p *progressReporter) recordBytes(byteCount int) {
	now := time.Now()
	if p.byteCount += byteCount; p.reportTime.IsZero() {
		p.reportTime = now
	} else if p.source != nil && now.Sub(p.reportTime) >= progressInterval {
		p.inbox.pushPeerEvent(p.source, node.BytesArriving{Member: p.source.member, ByteCount: p.byteCount}, 0)
		p.byteCount, p.reportTime = 0, now
	}
}

// recordMessage ignores a small message, which may have overtaken the incomplete one.
func (p *progressReporter) recordMessage(byteCount int) {
	if byteCount > maxOvertakingBytes {
		p.byteCount, p.reportTime = 0, time.Time{}
	}
}

// reportDuring counts a slow verification as a part of the message's arrival, because the sender's later messages
// stay unread meanwhile.
func (p *progressReporter) reportDuring(byteCount int, verify func()) {
	if byteCount > maxOvertakingBytes {
		defer time.AfterFunc(progressInterval, func() {
			p.inbox.pushPeerEvent(p.source, node.BytesArriving{Member: p.source.member, ByteCount: byteCount}, 0)
		}).Stop()
	}
	verify()
}
