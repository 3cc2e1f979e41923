package eventloop

import (
	"net"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

// poller is what a Loop needs of the operating system. Only wake and convertConn are safe for concurrent use.
type poller interface {
	// convertConn takes over tcp, or returns nil if the poller cannot watch it.
	convertConn(tcp net.Conn) (device, error)
	// pollSockets reports the events since its last call to their sockets, without blocking.
	pollSockets()
	// waitForEvent returns at the next event of a socket, at a call of wake or at deadline. It may return earlier.
	waitForEvent(deadline time.Time)
	// sleepUntil returns at deadline, and ignores sockets. It may return earlier.
	sleepUntil(deadline time.Time)
	wake()
	close()
}

// device carries the ciphertext of a socket. After ErrWouldBlock or a partial write, it reports when it is ready again.
type device interface {
	transport.PolledSocket
	// start is called on the loop. From then on, the device calls markReadable and markWritable of owner there.
	start(owner *socket) error
	// close may precede start.
	close()
}

// channelPoller watches no socket, so every connection gets a goroutineDevice.
type channelPoller struct{ wakeups chan struct{} }

func newChannelPoller() poller { return &channelPoller{wakeups: make(chan struct{}, 1)} }

func (*channelPoller) convertConn(net.Conn) (device, error) { return nil, nil }

func (*channelPoller) pollSockets() {}

func (p *channelPoller) waitForEvent(deadline time.Time) {
	defer time.AfterFunc(time.Until(deadline), p.wake).Stop()
	<-p.wakeups
}

func (*channelPoller) sleepUntil(deadline time.Time) { time.Sleep(time.Until(deadline)) }

func (p *channelPoller) wake() { signalChannel(p.wakeups) }

func (*channelPoller) close() {}

// signalChannel never blocks. signals must have a capacity of 1.
func signalChannel(signals chan struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}
