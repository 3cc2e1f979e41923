package acceptor

import (
	"net/netip"
	"time"

	"github.com/rivenmoor/heptad/internal/base/admission"
	"github.com/rivenmoor/heptad/internal/network/transport"
)

// maxQueuedCount bounds the connections in WaitForAdmission.
const maxQueuedCount = 1 << 14

// newHostWindow bounds the hosts of a gateway that open their first channels. A host dials further gateways once a
// step has taken TargetDuration. While it waits here it does so too, so several windows are open at once.
var newHostWindow = admission.WindowConfig{
	MinSize: 4, InitialSize: 32, MaxSize: 1024, TargetDuration: 300 * time.Millisecond, MaxDuration: 2 * time.Second,
}

func (a *Acceptor) getWindow() *admission.Window[netip.Prefix] {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.window == nil {
		a.window = admission.NewWindow[netip.Prefix](newHostWindow)
	}
	return a.window
}

// AddAdmission returns options that make a host without a session wait in WaitForAdmission.
func (c *Conn) AddAdmission(options transport.Options) transport.Options {
	options.AdmitNewSession, options.SendsQueueNotice = c.WaitForAdmission, true
	return options
}

// WaitForAdmission precedes the handshake of a host without a session. The wait does not count toward the
// Acceptor's Timeout and MaxUnauthenticated. MarkServed, EndAuthentication or the connection's end admits the next host.
func (c *Conn) WaitForAdmission() error {
	a := c.acceptor
	c.timer.Stop()
	c.moveBetween(&a.unserved, &a.queued)
	release, err := a.getWindow().Acquire(c.HandshakeContext, transport.GetSource(c.TCP.RemoteAddr()))
	if err != nil {
		return err
	}
	c.endAdmission = release
	c.moveBetween(&a.queued, &a.unserved)
	c.timer.Reset(a.Timeout)
	return nil
}

// CountQueued returns the number of connections in WaitForAdmission.
func (a *Acceptor) CountQueued() int { return a.getWindow().CountWaiters() }

// evictQueuedIfFull closes the newest queued connection, whose host loses least. It needs the mutex.
func (a *Acceptor) evictQueuedIfFull() {
	openCount := a.queued.Len() + a.unserved.Len() + a.served.Len() + a.authenticated.Len()
	isFull := a.queued.Len() >= maxQueuedCount || (a.MaxOpen > 0 && openCount >= a.MaxOpen)
	if isFull && a.queued.Len() > 0 {
		newest := a.queued.Back().Value.(*Conn)
		newest.moveTo(nil)
		newest.close()
	}
}
