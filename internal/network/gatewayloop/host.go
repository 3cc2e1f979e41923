package gatewayloop

import (
	"errors"
	"time"

	"github.com/rivenmoor/heptad/internal/base/tokenbucket"
	"github.com/rivenmoor/heptad/internal/core/assembler"
	"github.com/rivenmoor/heptad/internal/network/acceptor"
	"github.com/rivenmoor/heptad/internal/network/eventloop"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
)

// A connection is read at up to 100,000 messages or 100 MB a second, after a burst of a quarter of that. Without an
// account it gets a tenth.
const (
	messageCost         = 10 * time.Microsecond
	byteCost            = 10 * time.Nanosecond
	anonymousCostFactor = 10
	maxReadDebt         = 250 * time.Millisecond
)

var errEvicted = errors.New("the connection was evicted, or has shown no session in time")

// admissionState is what the acceptor knows about a host.
type admissionState uint8

const (
	unserved admissionState = iota
	// served has had a member's answer to a request, so the members have finished its handshakes.
	served
	// authenticated has an account, which f+1 members have reported.
	authenticated
)

// host is the eventloop.Receiver and the exchange.Sink of one host's connection.
type host struct {
	Sink
	shard     *shard
	core      *assembler.Host
	accepted  *acceptor.Conn
	onClose   func()
	admission admissionState
	readDebt  tokenbucket.Bucket
}

// adoptHost follows selectShard, which has counted the host.
func (s *shard) adoptHost(conn *transport.Conn, accepted *acceptor.Conn, onClose func()) {
	h := &host{shard: s, accepted: accepted, onClose: onClose}
	options := HostOptions
	options.OnProgress = func(int) { s.uploads.markChanged(h) }
	conn.SetOptions(options)
	err := s.loop.Adopt(conn, func(adopted *eventloop.Conn) eventloop.Receiver {
		h.Conn = adopted
		h.core = s.core.AddHost(s.loop.GetTime(), s.config.WrapSink(h, s.loop.Post))
		return h
	})
	if err != nil {
		h.releaseResources()
		return
	}
	accepted.Retain(func() { s.loop.Post(func() { h.Conn.Close(errEvicted) }) })
}

func (h *host) releaseResources() {
	h.shard.hostCount.Add(-1)
	h.accepted.Release()
	h.onClose()
}

func (h *host) HandleClose(cause error) {
	h.shard.config.Logger.Debug("host is disconnected", "error", cause)
	h.core.Close()
	h.shard.uploads.setBytes(h, 0)
	h.releaseResources()
}

func (h *host) HandleMessage(message []byte) {
	loop := h.shard.loop
	if err := h.core.HandleMessage(loop.GetTime(), message); err != nil {
		h.Conn.Close(err)
		return
	}
	if h.shard.uploads.hostBytes[h] > 0 {
		h.shard.uploads.markChanged(h)
	}
	cost := messageCost + time.Duration(len(message))*byteCost
	if h.admission != authenticated {
		cost *= anonymousCostFactor
	}
	h.readDebt.ChargeCost(loop.GetTime(), cost)
	if debt := h.readDebt.GetDebt(loop.GetTime()); debt > maxReadDebt {
		h.Conn.PauseReads()
		time.AfterFunc(max(localTick, debt-maxReadDebt), func() { loop.Post(h.Conn.ResumeReads) })
	}
}

func (h *host) Send(message []byte) {
	h.recordAnswer(message)
	h.Sink.Send(message)
}

func (h *host) SendBulk(message []byte) {
	h.recordAnswer(message)
	h.Sink.SendBulk(message)
}

// recordAnswer schedules updateAdmission if message has a member's answer to a request.
func (h *host) recordAnswer(message []byte) {
	for h.admission != authenticated && len(message) > 0 {
		var kind exchange.Kind
		kind, _, message, _ = exchange.CutItem(message) // An error ends the loop.
		if kind == exchange.KindNotice || kind == exchange.KindDecision {
			h.shard.answeredHosts = append(h.shard.answeredHosts, h)
			return
		}
	}
}

// updateAdmission passes a change of the host's state to the acceptor, which then admits the next new host.
func (h *host) updateAdmission() {
	switch {
	case h.admission != authenticated && h.core.GetAccount() != 0:
		h.admission = authenticated
		h.accepted.EndAuthentication()
	case h.admission == unserved:
		h.admission = served
		h.accepted.MarkServed()
	}
}
