package connpool

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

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

// isUntrustedServer reports the error of a handshake whose server did not prove its identity.
func isUntrustedServer(err error) bool {
	return errors.Is(err, pki.ErrUntrustedChain) || errors.Is(err, pki.ErrWrongRole) ||
		errors.Is(err, transport.ErrWrongMember)
}

// connectGateway dials the gateway that member embeds or, if member is negative, the company's gateway at index.
func (p *Pool) connectGateway(
	ctx context.Context, members *membership.MemberList, member, index int, isNewHost bool,
) (*transport.Conn, error) {
	var address string
	if member < 0 {
		address, member = p.config.GatewayAddresses[index], transport.AnyMember
	} else {
		address = p.getAddress(members, member)
	}
	handshake := func(ctx context.Context, tcp net.Conn, config *tls.Config) (*transport.Conn, error) {
		return gatewaynet.ConnectHost(ctx, tcp, config, isNewHost, handshakeTimeout)
	}
	config := transport.NewClientConfig(transport.GatewayProtocol, members, member)
	return p.dialProtocol(ctx, address, config, connectTimeout, handshake)
}

// runHandshake starts the handshake of a channel on a goroutine. It requires the mutex, under which it later calls send
// and end.
func (d *hostLock) runHandshake(
	members *membership.MemberList, chains *membership.ChainCache, member int,
	send func(now time.Time, sent []byte), end func(now time.Time, exporter channel.Exporter, err error),
) channel.Pipe {
	address := &net.UnixAddr{Name: members.Members[member].Name}
	pipe := gatewaynet.NewPipe(d.lifetime, handshakeTimeout, address, func(sent []byte) {
		now := d.lockHost()
		defer d.unlockHost(now)
		send(now, sent)
	})
	d.startGoroutine(func() {
		defer pipe.Abort()
		var exporter channel.Exporter
		conn, err := transport.Connect(pipe.Context, pipe, gatewaynet.NewChannelConfig(chains, member), transport.Options{})
		if err == nil {
			exporter = conn.GetExporterValue()
		}
		now := d.lockHost()
		defer d.unlockHost(now)
		end(now, exporter, err)
	})
	return pipe
}
