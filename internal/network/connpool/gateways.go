package connpool

import (
	"cmp"
	"context"
	"errors"
	"net"
	"time"

	"github.com/rivenmoor/heptad/internal/core/router"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/gatewaynet"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

const (
	// connectTimeout is short so that a healed network is noticed before TCP's own backoff ends.
	connectTimeout = 1500 * time.Millisecond
	// handshakeTimeout outlasts a busy replica's queue.
	handshakeTimeout = 10 * time.Second
)

func (p *Pool) getAddress(members *membership.MemberList, member int) string {
	entry := members.Members[member]
	return cmp.Or(p.config.Addresses[entry.Name], entry.ClientAddress)
}

// countUntrustedServer requires the mutex.
func (p *Pool) countUntrustedServer(handshakeErr error) {
	if errors.Is(handshakeErr, pki.ErrUntrustedChain) || errors.Is(handshakeErr, pki.ErrWrongRole) || errors.Is(handshakeErr, transport.ErrWrongMember) {
		p.host.RecordUntrustedServer()
	}
}

// routerDriver implements router.Driver. Its methods run under the pool's mutex.
type routerDriver struct{ *Pool }

func (p routerDriver) DialGateway(dial *router.Dial) {
	ctx, cancel := context.WithCancel(p.lifetime)
	dial.Cancel = cancel
	p.startGoroutine(func() {
		defer cancel()
		err := p.serveGateway(ctx, dial)
		now := p.lockHost()
		p.countUntrustedServer(err)
		p.router.HandleGatewayEnded(now, dial, err)
		p.unlockHost(now)
	})
}

func (p *Pool) connectGateway(ctx context.Context, dial *router.Dial) (*transport.Conn, error) {
	var address string
	member := transport.AnyMember
	if dial.Member == router.NoMember {
		address = p.config.GatewayAddresses[dial.Index]
	} else {
		address, member = p.getAddress(dial.Members, dial.Member), dial.Member
	}
	dialContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	tcp, err := p.dialTCP(dialContext, address, connectTimeout)
	if err != nil {
		return nil, err
	}
	config := transport.NewClientConfig(transport.GatewayProtocol, dial.Members, member)
	return gatewaynet.ConnectHost(ctx, tcp, config, dial.IsNewHost, handshakeTimeout)
}

// serveGateway returns why the connection failed or ended.
func (p *Pool) serveGateway(ctx context.Context, dial *router.Dial) error {
	conn, err := p.connectGateway(ctx, dial)
	if err != nil {
		return err
	}
	options := gatewaynet.HostOptions
	options.OnProgress = func(int) { // On a slow link, one batch takes longer than the timeout of a ping.
		now := p.lockHost()
		defer p.unlockHost(now)
		p.router.HandleGatewayProgress(dial)
	}
	conn.SetOptions(options)
	packets := gatewaynet.NewHostConn(conn)
	defer context.AfterFunc(ctx, packets.Close)()
	now := p.lockHost()
	if !p.router.HandleGatewayConnected(now, dial, packets) {
		packets.Close()
	}
	p.unlockHost(now)
	return packets.ReceiveBatches(func(batch []channel.Packet) (err error) {
		now := p.lockHost()
		defer p.unlockHost(now)
		for index := 0; index < len(batch) && err == nil; index++ {
			err = p.router.HandlePacket(now, dial, batch[index])
		}
		return err
	})
}

func (p routerDriver) StartHandshake(handshake *router.Handshake) channel.Pipe {
	pipe := gatewaynet.NewPipe(p.lifetime, handshakeTimeout, &net.UnixAddr{Name: handshake.Members.Members[handshake.Member].Name}, func(sent []byte) {
		now := p.lockHost()
		defer p.unlockHost(now)
		p.router.SendHandshake(now, handshake, sent)
	})
	p.startGoroutine(func() {
		defer pipe.Abort()
		var exporter channel.Exporter
		conn, err := transport.Connect(pipe.Context, pipe, gatewaynet.NewChannelConfig(handshake.Chains, handshake.Member), transport.Options{})
		if err == nil {
			exporter = conn.GetExporterValue()
		}
		now := p.lockHost()
		defer p.unlockHost(now)
		p.countUntrustedServer(err)
		p.router.EndHandshake(now, handshake, exporter, err)
	})
	return pipe
}
