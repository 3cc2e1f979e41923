package simulator

import (
	"errors"

	"github.com/rivenmoor/heptad/internal/core/responder"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

var errHandshakeFailed = errors.New("the handshake was altered or aborted, or has timed out")

// A handshake has the three flights of TLS 1.3.
const (
	clientHello = iota
	serverHello
	clientFinished
)

// handshakeFlight is what a flight proves. Only a random token crosses the network, so a gateway can replay a flight but not forge one.
type handshakeFlight struct {
	kind     int
	host     *client
	member   int
	exporter channel.Exporter
	// previous is the flight that this one answers.
	previous *handshakeFlight
}

// handshakeEnd is one end of a simulated TLS handshake. It implements channel.Pipe.
type handshakeEnd struct {
	simulation *Simulation
	// member is the one whose channel key the server must hold, or holds.
	member int
	// run calls a task later, as the goroutine of a real handshake does.
	run  func(task func())
	send func(token []byte)
	// finish gets the last flight, or nil after a failure.
	finish func(flight *handshakeFlight)

	sent   *handshakeFlight
	isDone bool
}

// start takes a nil host at the server's end.
func (e *handshakeEnd) start(host *client) *handshakeEnd {
	e.simulation.scheduleAfter(responder.HandshakeTimeout, e.Abort)
	if host != nil {
		e.run(func() { e.sendFlight(handshakeFlight{kind: clientHello, host: host}) })
	}
	return e
}

func (e *handshakeEnd) sendFlight(flight handshakeFlight) {
	token := e.simulation.random.drawSecret()
	e.sent, e.simulation.handshakeFlights[string(token[:])] = &flight, &flight
	e.send(token[:])
}

func (e *handshakeEnd) Deliver(received []byte) {
	flight := e.simulation.handshakeFlights[string(received)]
	e.run(func() { e.handleFlight(flight) })
}

func (e *handshakeEnd) Abort() { e.run(func() { e.handleFlight(nil) }) }

func (e *handshakeEnd) handleFlight(flight *handshakeFlight) {
	if e.isDone {
		return
	}
	switch e.isDone = true; {
	case flight == nil || flight.previous != e.sent || (flight.kind == serverHello && flight.member != e.member):
		e.finish(nil)
	case flight.kind == clientHello:
		secret := e.simulation.random.drawSecret()
		e.isDone = false
		e.sendFlight(handshakeFlight{kind: serverHello, host: flight.host, member: e.member, exporter: secret[:], previous: flight})
	case flight.kind == serverHello:
		e.sendFlight(handshakeFlight{kind: clientFinished, host: flight.host, exporter: flight.exporter, previous: flight})
		e.finish(flight)
	default:
		e.finish(flight)
	}
}
