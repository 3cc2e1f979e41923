package gatewaynet

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/gateway"
	"github.com/rivenmoor/heptad/internal/network/acceptor"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxStartDelay is how long the first hosts wait for the first dial of each member.
const maxStartDelay = 500 * time.Millisecond

// GatewayConfig describes a Gateway. Its functions must be safe for concurrent use.
type GatewayConfig struct {
	ClusterID  wire.Digest
	OwnMember  int
	GetMembers func() *membership.MemberList
	// GetCredential returns a certificate of a gateway or of a replica's channel key.
	GetCredential func() membership.Credential
	// Addresses overrides the member list's client addresses, by company name.
	Addresses map[string]string
	// OnMembersChange, if set, takes each later list that f+1 voters state (R7). GetMembers must return it from then on.
	OnMembersChange func(*membership.MemberList) error
	Logger          *slog.Logger
	// WrapSink, if set, replaces the sending half of every connection.
	WrapSink func(gateway.Sink) gateway.Sink
}

// Gateway runs a gateway.Switch.
type Gateway struct {
	config GatewayConfig
	core   *gateway.Switch
	// isStarted is closed once the first dial of each member has ended, or after maxStartDelay.
	isStarted chan struct{}
	// isStopped is closed when the context of Run ends.
	isStopped chan struct{}

	statementMutex sync.Mutex
	statements     [wire.MaxMemberCount]quorum.MemberListStatement
}

// NewGateway returns a Gateway that serves hosts once it runs.
func NewGateway(config GatewayConfig) *Gateway {
	if config.WrapSink == nil {
		config.WrapSink = func(sink gateway.Sink) gateway.Sink { return sink }
	}
	core := gateway.NewSwitch(config.OwnMember, func() gateway.Members { return config.GetMembers() })
	return &Gateway{config: config, isStarted: make(chan struct{}), isStopped: make(chan struct{}), core: core}
}

// GetStatistics returns the current figures.
func (g *Gateway) GetStatistics() gateway.Statistics { return g.core.GetStatistics() }

// Run keeps a link to each member until ctx ends. It is called once.
func (g *Gateway) Run(ctx context.Context) {
	var links, firstDials sync.WaitGroup
	defer links.Wait()
	defer close(g.isStopped)
	linkCount := g.config.GetMembers().GetMemberCount()
	firstDials.Add(linkCount)
	for member := range linkCount {
		links.Go(func() { g.maintainLink(ctx, member, sync.OnceFunc(firstDials.Done)) })
	}
	markStarted := sync.OnceFunc(func() { close(g.isStarted) })
	defer time.AfterFunc(maxStartDelay, markStarted).Stop()
	links.Go(func() {
		firstDials.Wait()
		markStarted()
	})
	ticker := time.NewTicker(gateway.TickInterval)
	defer ticker.Stop()
	for effects := (&gateway.Effects{}); ; effects.Flush() {
		select {
		case effects.Now = <-ticker.C:
			g.core.HandleTick(effects)
		case <-ctx.Done():
			return
		}
		for ; linkCount < g.config.GetMembers().GetMemberCount(); linkCount++ {
			member := linkCount
			links.Go(func() { g.maintainLink(ctx, member, func() {}) })
		}
	}
}

// ServeHost takes a connection with transport.GatewayProtocol, and returns when that has ended.
func (g *Gateway) ServeHost(conn *transport.Conn, accepted *acceptor.Conn) {
	<-g.isStarted
	conn.SetOptions(HostOptions)
	packets, effects := NewHostConn(conn), &gateway.Effects{}
	host := g.core.AddHost(g.config.WrapSink(packets), accepted.EndAuthentication, effects)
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
