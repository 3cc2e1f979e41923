package channeltest

import (
	"context"
	"crypto/tls"

	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/network/gatewaynet"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Gateway poses as a gateway, and ends each channel itself in place of the member's replica.
type Gateway struct {
	// Reachable is what the gateway reports to its hosts.
	Reachable quorum.MemberSet
	// GetCertificate returns the certificate for a handshake in member's name.
	GetCertificate func(member int) *tls.Certificate
	// ServeChannel runs on a goroutine of its own. The channel is closed when it returns.
	ServeChannel func(member int, conn *Conn)
	// InterceptHandshake, if set, reports whether it has taken over a handshake. That channel's records are dropped.
	InterceptHandshake func(member int, pipe *gatewaynet.Pipe) bool
	// QuorumSize, unless it is zero, replaces the larger one of each request.
	QuorumSize int

	translated translatedChannels
}

// ServeHost takes a connection with transport.GatewayProtocol. It returns once that or ctx has ended, and with
// them the channels that were opened on it.
func (g *Gateway) ServeHost(ctx context.Context, conn *transport.Conn) {
	g.assembleForHost(ctx, conn)
}

// acceptHandshake returns the exporter value of a handshake in member's name, or nil if it has failed.
func (g *Gateway) acceptHandshake(member int, pipe *gatewaynet.Pipe) channel.Exporter {
	defer pipe.Abort()
	getCertificate := func() *tls.Certificate { return g.GetCertificate(member) }
	config := transport.NewServerConfig(transport.ClientProtocol, getCertificate)
	handshake, err := transport.Accept(pipe.Context, pipe, config, transport.NewHandshakeLimiter(1), transport.Options{})
	if err != nil {
		return nil
	}
	return handshake.GetExporterValue()
}

// ServeScriptedReplica has replica answer the requests of conn, until that ends.
func ServeScriptedReplica(replica *replicatest.Replica, conn *Conn) {
	connection := replica.Accept(conn.GetExporterValue(), func(message *wire.ReplicaMessage) { _ = conn.Send(message) }) // The next read finds a closed channel.
	for {
		frame, err := conn.ReadFrame()
		request := &wire.ClientMessage{}
		if err != nil || request.UnmarshalVT(frame) != nil {
			return
		}
		connection.HandleMessage(request)
	}
}
