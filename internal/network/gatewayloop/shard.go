package gatewayloop

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/assembler"
	"github.com/rivenmoor/heptad/internal/network/eventloop"
	"github.com/rivenmoor/heptad/internal/network/gatewaylink"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	localTick = time.Millisecond
	// wideAreaTick applies if every quorum has a member whose round trip is at least minWideAreaRoundTrip. It halves the
	// number of batches, and adds a millisecond to a request on average.
	wideAreaTick         = 2 * time.Millisecond
	minWideAreaRoundTrip = 16 * time.Millisecond
)

// shard is the eventloop.Handler of one loop.
type shard struct {
	config *Config
	loop   *eventloop.Loop
	// follower is nil except in the first shard, since a member's statement counts once.
	follower *gatewaylink.Follower

	// hostCount includes the hosts that are being adopted.
	hostCount     atomic.Int64
	linkedMembers atomic.Uint64

	// The remaining fields belong to the loop.
	core  *assembler.Gateway
	links [wire.MaxMemberCount]*link
	// answeredHosts have no account yet, and were sent something in this turn.
	answeredHosts []*host
	uploads       uploadSet
}

func newShard(config *Config) (*shard, error) {
	loop, err := eventloop.New(eventloop.Options{Tick: localTick})
	if err != nil {
		return nil, err
	}
	s := &shard{config: config, loop: loop, uploads: uploadSet{maxBytes: maxUploadBytes}}
	s.core = assembler.New(assembler.Config{
		Company: config.OwnMember, GetMembers: func() assembler.Members { return config.GetMembers() },
		HandleMemberListStep: func(member int, step []byte) error {
			s.links[member].addStep(step)
			return nil
		},
		ObserveQuorumWait: config.ObserveQuorumWait,
	}, loop.GetTime())
	return s, nil
}

// run returns once ctx has ended and every connection is closed. onStarted is that of Config.MaintainLinks.
func (s *shard) run(ctx context.Context, onStarted func()) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { s.config.MaintainLinks(ctx, s.serveLink, onStarted) })
	s.loop.Run(ctx, s)
}

func (s *shard) EndTurn(now time.Time) (deadline time.Time) {
	s.uploads.enforceLimit()
	deadline = s.core.FinishTurn(now)
	for _, answered := range s.answeredHosts {
		answered.updateAdmission()
	}
	clear(s.answeredHosts)
	s.answeredHosts = s.answeredHosts[:0]
	roundTrips := make([]time.Duration, 0, wire.MaxMemberCount)
	for member := range s.getLinkedMembers().All() {
		roundTrips = append(roundTrips, s.links[member].conn.GetRoundTrip())
	}
	s.loop.SetTick(selectTick(s.config.GetMembers().GetQuorumSize(), roundTrips))
	return deadline
}

// selectTick takes the round trip of each link, and sorts those.
func selectTick(quorumSize int, roundTrips []time.Duration) time.Duration {
	slices.Sort(roundTrips)
	if len(roundTrips) >= quorumSize && roundTrips[quorumSize-1] >= minWideAreaRoundTrip {
		return wideAreaTick
	}
	return localTick
}

func (s *shard) getLinkedMembers() quorum.MemberSet { return quorum.MemberSet(s.linkedMembers.Load()) }

// getStatistics waits for a turn. It returns zeros once the loop has stopped.
func (s *shard) getStatistics() assembler.Statistics {
	results := make(chan assembler.Statistics, 1)
	if !s.loop.Post(func() { results <- s.core.GetStatistics() }) {
		return assembler.Statistics{}
	}
	return <-results
}
