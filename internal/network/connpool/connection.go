package connpool

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (p *Pool) getAddress(members *membership.MemberList, member int) string {
	entry := members.Members[member]
	return cmp.Or(p.config.Addresses[entry.Name], entry.ClientAddress)
}

func (p *Pool) runConnection(dial clientcore.Dial) {
	address := p.getAddress(dial.Members, dial.Member)
	err := p.serveConnection(dial, address)
	p.watches.forgetHints(func(hints *quorum.HintTally) { hints.ForgetMember(dial.Member) })
	p.config.Logger.Debug("replica is disconnected", "address", address, "error", err)
	now := p.lockHost()
	p.countUntrustedServer(err)
	p.host.HandleDisconnected(now, dial.Member, err)
	p.unlockHost(now)
}

// countUntrustedServer requires the mutex.
func (p *Pool) countUntrustedServer(handshakeErr error) {
	if errors.Is(handshakeErr, pki.ErrUntrustedChain) || errors.Is(handshakeErr, pki.ErrWrongRole) || errors.Is(handshakeErr, transport.ErrWrongMember) {
		p.host.RecordUntrustedServer()
	}
}

// dialAndReceive returns why the connection failed or ended.
func (p *Pool) dialAndReceive(dial clientcore.Dial, address string) error {
	result := p.connectMember(dial, address)
	conn, err := result.conn, result.err
	if err != nil {
		return err
	}
	defer conn.Close()
	now := p.lockHost()
	if err = p.lifetime.Err(); err == nil {
		err = p.host.HandleConnected(now, dial.Member, clientcore.Connection{
			Sender: conn, Exporter: conn.GetExporterValue(), Members: dial.Members, RoundTrip: result.roundTrip, HandshakeDuration: now.Sub(result.startTime),
		})
	}
	p.unlockHost(now)
	for err == nil {
		err = p.receiveMessage(conn, dial.Member)
	}
	return err
}

func (p *Pool) receiveMessage(conn *transport.Conn, member int) error {
	frame, err := conn.ReadFrame()
	if err != nil {
		return err
	}
	message := &wire.ReplicaMessage{}
	if err := wire.DecodeBounded(frame, message); err != nil {
		return fmt.Errorf("decode a frame of %d bytes: %w", len(frame), err)
	}
	now := p.lockHost()
	defer p.unlockHost(now)
	return p.host.HandleMessage(now, member, message, len(frame))
}
