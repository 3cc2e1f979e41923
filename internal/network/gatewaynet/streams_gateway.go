//go:build streams

package gatewaynet

import (
	"context"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/gateway"
	"github.com/rivenmoor/heptad/internal/network/acceptor"
	"github.com/rivenmoor/heptad/internal/network/gatewaylink"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

// Gateway runs a gateway.Switch.
type Gateway struct {
	config   gatewaylink.Config
	wrapSink func(gateway.Sink) gateway.Sink
	core     *gateway.Switch
	follower gatewaylink.Follower
	// isStarted is closed once the gateway has had time to dial its links.
	isStarted chan struct{}
	// isStopped is closed when the context of Run ends.
	isStopped chan struct{}
}

// NewGateway returns a Gateway that serves hosts once it runs. wrapSink, if not nil, replaces the sending half of every
// connection.
func NewGateway(config gatewaylink.Config, wrapSink func(gateway.Sink) gateway.Sink) *Gateway {
	if wrapSink == nil {
		wrapSink = func(sink gateway.Sink) gateway.Sink { return sink }
	}
	return &Gateway{
		config: config, wrapSink: wrapSink, follower: gatewaylink.Follower{Config: &config},
		core:      gateway.NewSwitch(config.OwnMember, func() gateway.Members { return config.GetMembers() }),
		isStarted: make(chan struct{}), isStopped: make(chan struct{}),
	}
}

// GetStatistics returns the current figures.
func (g *Gateway) GetStatistics() gateway.Statistics { return g.core.GetStatistics() }

// Run keeps a link to each member until ctx ends. It is called once.
func (g *Gateway) Run(ctx context.Context) {
	var links sync.WaitGroup
	defer links.Wait()
	defer close(g.isStopped)
	links.Go(func() { g.config.MaintainLinks(ctx, g.serveLink, func() { close(g.isStarted) }) })
	ticker := time.NewTicker(gateway.TickInterval)
	defer ticker.Stop()
	for effects := (&gateway.Effects{}); ; effects.Flush() {
		select {
		case effects.Now = <-ticker.C:
			g.core.HandleTick(effects)
		case <-ctx.Done():
			return
		}
	}
}

// ServeHost takes a connection with transport.GatewayProtocol, and returns when that has ended.
func (g *Gateway) ServeHost(conn *transport.Conn, accepted *acceptor.Conn) {
	<-g.isStarted
	conn.SetOptions(HostOptions)
	packets, effects := NewHostConn(conn), &gateway.Effects{}
	host := g.core.AddHost(g.wrapSink(packets), accepted.EndAuthentication, effects)
	host.OnAnswered = accepted.MarkServed
	effects.Flush()
	err := packets.ReceiveBatches(func(batch []channel.Packet) error { return g.forwardBatch(host, batch, effects) })
	g.config.Logger.Debug("host is disconnected", "error", err)
	host.Close(effects)
	effects.Flush()
}

// forwardBatch returns once the host's next batch may be read.
func (g *Gateway) forwardBatch(host *gateway.Host, batch []channel.Packet, effects *gateway.Effects) (err error) {
	hasLongRecord := false
	for index := 0; index < len(batch) && err == nil; index++ {
		hasLongRecord = hasLongRecord || len(batch[index].Body) > maxShortRecordBytes
		err = host.HandlePacket(batch[index], effects)
	}
	if effects.Flush(); err != nil {
		return err
	}
	isRunning := g.sleepFor(host.ChargeBatch(batch, time.Now()))
	for isRunning && hasLongRecord && host.IsBacklogged() {
		isRunning = g.sleepFor(gateway.TickInterval)
	}
	return nil
}

// sleepFor returns false if the gateway has stopped meanwhile.
func (g *Gateway) sleepFor(delay time.Duration) (isRunning bool) {
	if delay <= 0 {
		return true
	}
	select {
	case <-time.After(delay):
		return true
	case <-g.isStopped:
		return false
	}
}
