package connpool

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/rivenmoor/heptad/internal/core/router"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/gatewaynet"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

const (
	// connectTimeout is short so that a healed network is noticed before TCP's own backoff ends.
	connectTimeout = 1500 * time.Millisecond
	// handshakeTimeout outlasts a busy replica's queue.
	handshakeTimeout = 10 * time.Second
)

// countUntrustedServer requires the mutex.
func (d *streamDriver) countUntrustedServer(handshakeErr error) {
	if errors.Is(handshakeErr, pki.ErrUntrustedChain) || errors.Is(handshakeErr, pki.ErrWrongRole) || errors.Is(handshakeErr, transport.ErrWrongMember) {
		d.host.RecordUntrustedServer()
	}
}

// routerDriver implements router.Driver. Its methods run under the driver's mutex.
type routerDriver struct{ *streamDriver }

func (d routerDriver) DialGateway(dial *router.Dial) {
	ctx, cancel := context.WithCancel(d.lifetime)
	dial.Cancel = cancel
	d.startGoroutine(func() {
		defer cancel()
		err := d.serveGateway(ctx, dial)
		now := d.lockHost()
		d.countUntrustedServer(err)
		d.router.HandleGatewayEnded(now, dial, err)
		d.unlockHost(now)
	})
}

func (d *streamDriver) connectGateway(ctx context.Context, dial *router.Dial) (*transport.Conn, error) {
	var address string
	member := transport.AnyMember
	if dial.Member == router.NoMember {
		address = d.config.GatewayAddresses[dial.Index]
	} else {
		address, member = d.getAddress(dial.Members, dial.Member), dial.Member
	}
	handshake := func(ctx context.Context, tcp net.Conn, config *tls.Config) (*transport.Conn, error) {
		return gatewaynet.ConnectHost(ctx, tcp, config, dial.IsNewHost, handshakeTimeout)
	}
	config := transport.NewClientConfig(transport.GatewayProtocol, dial.Members, member)
	return d.dialProtocol(ctx, address, config, connectTimeout, handshake)
}

// serveGateway returns why the connection failed or ended.
func (d *streamDriver) serveGateway(ctx context.Context, dial *router.Dial) error {
	conn, err := d.connectGateway(ctx, dial)
	if err != nil {
		return err
	}
	options := gatewaynet.HostOptions
	options.OnProgress = func(int) { // On a slow link, one batch takes longer than the timeout of a ping.
		now := d.lockHost()
		defer d.unlockHost(now)
		d.router.HandleGatewayProgress(dial)
	}
	conn.SetOptions(options)
	packets := gatewaynet.NewHostConn(conn)
	defer context.AfterFunc(ctx, packets.Close)()
	now := d.lockHost()
	if !d.router.HandleGatewayConnected(now, dial, packets) {
		packets.Close()
	}
	d.unlockHost(now)
	return packets.ReceiveBatches(func(batch []channel.Packet) (err error) {
		now := d.lockHost()
		defer d.unlockHost(now)
		for index := 0; index < len(batch) && err == nil; index++ {
			err = d.router.HandlePacket(now, dial, batch[index])
		}
		return err
	})
}

func (d routerDriver) StartHandshake(handshake *router.Handshake) channel.Pipe {
	address := &net.UnixAddr{Name: handshake.Members.Members[handshake.Member].Name}
	pipe := gatewaynet.NewPipe(d.lifetime, handshakeTimeout, address, func(sent []byte) {
		now := d.lockHost()
		defer d.unlockHost(now)
		d.router.SendHandshake(now, handshake, sent)
	})
	d.startGoroutine(func() {
		defer pipe.Abort()
		var exporter channel.Exporter
		conn, err := transport.Connect(pipe.Context, pipe, gatewaynet.NewChannelConfig(handshake.Chains, handshake.Member), transport.Options{})
		if err == nil {
			exporter = conn.GetExporterValue()
		}
		now := d.lockHost()
		defer d.unlockHost(now)
		d.countUntrustedServer(err)
		d.router.EndHandshake(now, handshake, exporter, err)
	})
	return pipe
}
