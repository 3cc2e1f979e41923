package replica

import (
	"time"

	"github.com/rivenmoor/heptad/internal/frontend"
	"github.com/rivenmoor/heptad/internal/transport"
)

// Relayed reads (R8) have connections of their own, so that reads and votes do not wait for each other.

// serveRelayLink lets the front end relay to a member, and returns why the connection ended.
func (r *replica) serveRelayLink(conn *transport.Conn, member int) error {
	effects := &frontend.Effects{Now: time.Now()}
	r.frontend.SetRelayLink(member, conn, effects)
	err := r.receiveRelayMessages(conn, member, func(frame []byte, effects *frontend.Effects) error {
		return r.frontend.HandleRelayResponse(member, frame, effects)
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
	_ = r.receiveRelayMessages(conn, member, func(frame []byte, effects *frontend.Effects) error { // The member's dialer reports the cause.
		defer conn.WaitForSpace(clientBackpressureBytes)
		return r.frontend.HandleRelayRequest(conn, frame, effects)
	})
}

func (r *replica) receiveRelayMessages(conn *transport.Conn, member int, handle func(frame []byte, effects *frontend.Effects) error) error {
	for effects := (&frontend.Effects{}); ; effects.Flush(conn) {
		frame, err := conn.ReadFrame()
		if err != nil {
			return err
		}
		effects.Now = time.Now()
		if err := handle(frame, effects); err != nil {
			r.monitor.recordRejection(malformedRule, r.members.getName(member), err)
		}
	}
}
