//go:build streams

package connpool

import (
	"context"
	"time"

	"github.com/rivenmoor/heptad/internal/core/router"
	"github.com/rivenmoor/heptad/internal/network/gatewaynet"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

// countUntrustedServer requires the mutex.
func (d *streamDriver) countUntrustedServer(handshakeErr error) {
	if isUntrustedServer(handshakeErr) {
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

// serveGateway returns why the connection failed or ended.
func (d *streamDriver) serveGateway(ctx context.Context, dial *router.Dial) error {
	conn, err := d.connectGateway(ctx, dial.Members, dial.Member, dial.Index, dial.IsNewHost)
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
	send := func(now time.Time, sent []byte) { d.router.SendHandshake(now, handshake, sent) }
	end := func(now time.Time, exporter channel.Exporter, err error) {
		d.countUntrustedServer(err)
		d.router.EndHandshake(now, handshake, exporter, err)
	}
	return d.runHandshake(handshake.Members, handshake.Chains, handshake.Member, send, end)
}
