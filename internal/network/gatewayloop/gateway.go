// Package gatewayloop runs a gateway on event loops. A *shard* is one loop with one assembler.Gateway, a part of the
// hosts and its own link to each member.
package gatewayloop

import (
	"context"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/assembler"
	"github.com/rivenmoor/heptad/internal/network/acceptor"
	"github.com/rivenmoor/heptad/internal/network/gatewaylink"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
)

const (
	// maxShardCount leaves most of a company's 32 links per member to its other gateways.
	maxShardCount = 4
	// A shard takes new hosts until it has fullHostCount. Each busy shard costs every member a batch per tick, so one
	// is filled before the next is used. With 8 requests a second per host, a full shard is busy half of the time,
	// which leaves room for the key fetches after a revocation (journal/data-keys/3080).
	fullHostCount = 768
)

// Config describes a Gateway. Its functions must be safe for concurrent use.
type Config struct {
	gatewaylink.Config
	// CoreCount is the number of cores that the gateway may use.
	CoreCount int
	// ObserveQuorumWait, if set, is the function of assembler.Config.
	ObserveQuorumWait func(wait time.Duration)
	// WrapSink, if set, replaces the sending half of every connection.
	WrapSink SinkWrapper
}

// SinkWrapper returns the replacement of sink. Other goroutines may use sink only in a function that they pass to post.
type SinkWrapper func(sink exchange.Sink, post func(function func()) (isPosted bool)) exchange.Sink

// Gateway serves hosts. It is safe for concurrent use.
type Gateway struct {
	config Config
	// isStarted is closed once the first shard has had time to dial its links.
	isStarted chan struct{}
	// shardRequests asks Run for another shard.
	shardRequests chan struct{}

	mutex  sync.Mutex
	shards []*shard
}

// New returns a gateway that serves hosts once it runs. The caller must call Run.
func New(config Config) (*Gateway, error) {
	if config.WrapSink == nil {
		config.WrapSink = func(sink exchange.Sink, _ func(func()) bool) exchange.Sink { return sink }
	}
	g := &Gateway{config: config, isStarted: make(chan struct{}), shardRequests: make(chan struct{})}
	first, err := newShard(&g.config)
	if err != nil {
		return nil, err
	}
	first.follower = &gatewaylink.Follower{Config: &g.config.Config}
	g.shards = []*shard{first}
	return g, nil
}

// Run runs the shards until ctx ends, and then closes all connections. It is called once.
func (g *Gateway) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	first := g.listShards()[0]
	workers.Go(func() { first.run(ctx, func() { close(g.isStarted) }) })
	for len(g.listShards()) < min(maxShardCount, g.config.CoreCount) {
		select {
		case <-ctx.Done():
			return
		case <-g.shardRequests:
		}
		added, err := newShard(&g.config)
		if err != nil {
			g.config.Logger.Debug("cannot add an event loop", "error", err) // The next host repeats the request.
			continue
		}
		isStarted := make(chan struct{})
		workers.Go(func() { added.run(ctx, func() { close(isStarted) }) })
		<-isStarted
		g.mutex.Lock()
		g.shards = append(g.shards, added)
		g.mutex.Unlock()
	}
}

func (g *Gateway) listShards() []*shard {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.shards
}

// AdoptHost takes over a connection with transport.GatewayProtocol, and retains accepted until that has ended. It then
// calls onClose, which must not block. The caller must be the goroutine that has accepted conn.
func (g *Gateway) AdoptHost(conn *transport.Conn, accepted *acceptor.Conn, onClose func()) {
	<-g.isStarted
	g.selectShard().adoptHost(conn, accepted, onClose)
}

// selectShard returns the first shard that is not full, or else the one with the fewest hosts, and counts a host there.
// It skips a shard that lacks a quorum of links, unless the first one does too.
func (g *Gateway) selectShard() (selected *shard) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	defer func() { selected.hostCount.Add(1) }()
	selected = g.shards[0]
	minLinkCount := min(g.config.GetMembers().GetQuorumSize(), selected.getLinkedMembers().GetCount())
	for _, candidate := range g.shards {
		switch {
		case candidate.getLinkedMembers().GetCount() < minLinkCount:
		case candidate.hostCount.Load() < fullHostCount:
			return candidate
		case candidate.hostCount.Load() < selected.hostCount.Load():
			selected = candidate
		}
	}
	select {
	case g.shardRequests <- struct{}{}:
	default: // A shard is starting, or there are enough.
	}
	return selected
}

// Statistics holds the sums of all shards. LinkedMembers is that of the first.
type Statistics struct {
	assembler.Statistics
	ShardCount int
	// TurnCount and BusyDuration are those of the event loops.
	TurnCount    uint64
	BusyDuration time.Duration
}

// GetStatistics waits for a turn of each shard, and returns the current figures.
func (g *Gateway) GetStatistics() Statistics {
	shards := g.listShards()
	total := Statistics{ShardCount: len(shards)}
	total.LinkedMembers = shards[0].getLinkedMembers()
	for _, next := range shards {
		core, loop := next.getStatistics(), next.loop.GetStatistics()
		total.HostCount += core.HostCount
		total.OpenRequestCount += core.OpenRequestCount
		total.RequestCount += core.RequestCount
		total.RefusedCount += core.RefusedCount
		total.FailedCount += core.FailedCount
		total.RowCount += core.RowCount
		total.LaterRoundCount += core.LaterRoundCount
		total.ReplyCount += core.ReplyCount
		total.DroppedNoticeCount += core.DroppedNoticeCount
		total.OutvotedReadCount += core.OutvotedReadCount
		total.OutvotedWriteCount += core.OutvotedWriteCount
		total.FalseResultCount += core.FalseResultCount
		total.WidenedCount += core.WidenedCount
		total.FailedSourceCount += core.FailedSourceCount
		for index, queue := range core.Queues {
			total.Queues[index].Add(queue)
		}
		total.TurnCount += loop.TurnCount
		total.BusyDuration += loop.BusyDuration
	}
	return total
}
