package connpool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/rivenmoor/heptad/internal/clientcore"
	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/pki"
	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// connectTimeout is short so that a healed network is noticed before TCP's own backoff ends.
	connectTimeout   = 1500 * time.Millisecond
	handshakeTimeout = 10 * time.Second
	// maxQueuedBytes holds a window of the largest writes, in each of a few lanes.
	maxQueuedBytes = 128 << 20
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
	if errors.Is(err, pki.ErrUntrustedChain) || errors.Is(err, pki.ErrWrongRole) || errors.Is(err, transport.ErrWrongMember) {
		p.host.RecordUntrustedServer()
	}
	p.host.HandleDisconnected(now, dial.Member, err)
	p.unlockHost(now)
}

// measureRoundTrip prefers the kernel's figure. The duration of a dial includes the name lookup and the wait for
// a processor, so a busy host would take its network for a wide-area one and multiply its messages.
func measureRoundTrip(tcp net.Conn, dialTime time.Time) time.Duration {
	return cmp.Or(readKernelRoundTrip(tcp.(*net.TCPConn)), time.Since(dialTime))
}

// dialAndReceive returns why the connection failed or ended.
func (p *Pool) dialAndReceive(dial clientcore.Dial, address string) error {
	ctx, cancel := context.WithTimeout(p.lifetime, handshakeTimeout)
	defer cancel()
	startTime := time.Now()
	tcp, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	roundTrip, config := measureRoundTrip(tcp, startTime), transport.NewClientConfig(transport.ClientProtocol, dial.Chains, dial.Member)
	conn, err := transport.Connect(ctx, tcp, config, transport.Options{
		MaxFrameBytes: wire.MaxReplicaMessageBytes, MaxQueuedBytes: maxQueuedBytes,
		OnProgress: func(int) {
			p.host.HandleProgress(p.lockHost(), dial.Member)
			p.mutex.Unlock()
		},
	})
	if err != nil {
		return err
	}
	defer conn.Close()
	now := p.lockHost()
	if err = p.lifetime.Err(); err == nil {
		err = p.host.HandleConnected(now, dial.Member, clientcore.Connection{
			Sender: conn, Exporter: conn.GetExporterValue(), Members: dial.Members, RoundTrip: roundTrip, HandshakeDuration: now.Sub(startTime),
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
