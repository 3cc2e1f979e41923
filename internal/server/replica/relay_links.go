package replica

import (
	"time"

	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/network/transport"
)

// Relayed reads (R8) have connections of their own, so that reads and votes do not wait for each other.

// serveRelayLink lets the front end relay to a member, and returns why the connection ended.
func (r *replica) serveRelayLink(conn *transport.Conn, member int) error {
	effects := &frontend.Effects{Now: time.Now()}
	r.frontend.SetRelayLink(member, conn, effects)
	err := r.driver.relayPoller.serveMessages(conn, func(frame []byte, effects *frontend.Effects) bool {
		r.recordRelayError(member, r.frontend.HandleRelayResponse(member, frame, effects))
		return true
	})
	effects.Now = time.Now()
	r.frontend.SetRelayLink(member, nil, effects)
	effects.Flush(nil)
	return err
}

// serveRelayChannel answers a member's relay until the connection ends or the member opens another.
// The connection carries no authority, so its binding is not renewed.
func (r *replica) serveRelayChannel(conn *transport.Conn, member int) {
	if previous := r.relayChannels[member].Swap(conn); previous != nil {
		previous.Close()
	}
	defer r.relayChannels[member].CompareAndSwap(conn, nil)
	r.relayLinks.links[member].isReachable.signal()
	conn.SetMaxFrameBytes(frontend.MaxRelayRequestBytes)
	handleRequest := func(frame []byte, effects *frontend.Effects) bool {
		r.recordRelayError(member, r.frontend.HandleRelayRequest(conn, frame, effects))
		return conn.GetQueuedBytes() <= clientBackpressureBytes
	}
	for r.driver.relayPoller.serveMessages(conn, handleRequest) == nil { // The member's dialer reports the cause of the end.
		conn.WaitForSpace(clientBackpressureBytes)
	}
}

func (r *replica) recordRelayError(member int, err error) {
	if err != nil {
		r.monitor.recordRejection(malformedRule, r.members.getName(member), err)
	}
}
