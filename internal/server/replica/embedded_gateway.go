package replica

import (
	"context"
	"maps"
	"sync"

	"github.com/rivenmoor/heptad/internal/network/acceptor"
	"github.com/rivenmoor/heptad/internal/network/gatewaylink"
	"github.com/rivenmoor/heptad/internal/network/gatewayloop"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

// embeddedGateway serves the hosts that connect to the replica. It starts for the first one, and reaches its own
// replica by an ordinary link.
type embeddedGateway struct {
	*replica
	ctx           context.Context
	listenAddress string
	workers       sync.WaitGroup
	// startMutex orders the starts.
	startMutex sync.Mutex
}

// serveHost takes over a connection with transport.GatewayProtocol.
func (g *embeddedGateway) serveHost(conn *transport.Conn, accepted *acceptor.Conn) {
	if err := g.startOnce(); err != nil {
		g.monitor.logWarning("cannot start the embedded gateway", "error", err)
		return
	}
	g.monitor.clientConnectionCount.Add(1)
	g.runningGateway.Load().AdoptHost(conn, accepted, func() { g.monitor.clientConnectionCount.Add(-1) })
}

// startOnce starts the gateway unless it runs. The next call repeats a failed start.
func (g *embeddedGateway) startOnce() error {
	g.startMutex.Lock()
	defer g.startMutex.Unlock()
	if g.runningGateway.Load() != nil {
		return nil
	}
	links := gatewaylink.Config{
		ClusterID: g.genesis.ClusterID, OwnMember: g.self, GetMembers: g.members.Load, Logger: g.monitor.logger,
		GetCredential: func() membership.Credential { return g.credentials.Load().Channel },
		Addresses:     map[string]string{},
	}
	maps.Copy(links.Addresses, g.gatewayDialAddresses)
	links.Addresses[g.members.getName(g.self)] = g.listenAddress
	gateway, err := gatewayloop.New(gatewayloop.Config{Config: links, CoreCount: getCoreCount() / 2})
	if err == nil {
		g.workers.Go(func() { gateway.Run(g.ctx) })
		g.runningGateway.Store(gateway)
	}
	return err
}
