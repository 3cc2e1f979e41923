package replica

import (
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxHeldRequestCount is the number of requests that fill a source's initial window (C8).
	maxHeldRequestCount = 2
	maxHeldRequestAge   = peerHandshakeTimeout
)

// heldRequests keeps the latest catch-up requests for a link that is being dialed. A replica that starts can hear a
// member before its own link is up, and the node repeats a lost request only after a timeout of up to eight base timeouts.
type heldRequests struct {
	mutex    sync.Mutex
	requests []heldRequest
}

type heldRequest struct {
	message  *wire.PeerMessage
	sendTime time.Time
}

func isCatchUpRequest(message *wire.PeerMessage) bool {
	return message.GetLogRequest() != nil || message.GetSnapshotRequest() != nil
}

func (h *heldRequests) addRequest(now time.Time, message *wire.PeerMessage) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.requests = append(h.requests[max(0, len(h.requests)+1-maxHeldRequestCount):], heldRequest{message: message, sendTime: now})
}

// takeRequests omits those older than maxHeldRequestAge, whose large responses may no longer be needed.
func (h *heldRequests) takeRequests(now time.Time) (messages []transport.Message) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, request := range h.requests {
		if now.Sub(request.sendTime) <= maxHeldRequestAge {
			messages = append(messages, request.message)
		}
	}
	h.requests = nil
	return messages
}

// sendHeldRequests follows both the addition of a request and the start of a connection, so their order does not matter.
func (l *peerLink) sendHeldRequests() {
	if conn := l.conn.Load(); conn != nil {
		_ = conn.Send(l.held.takeRequests(time.Now())...) // The node repeats a request that is lost.
	}
}
