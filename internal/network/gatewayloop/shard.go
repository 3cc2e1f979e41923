package gatewayloop

import (
	"context"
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
	tick = time.Millisecond
	// minBusySampleInterval is the least time over which a shard's busy fraction is measured.
	minBusySampleInterval = 500 * time.Millisecond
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

	// The Gateway's mutex guards the latest sample of the loop's busy time.
	sampleTime          time.Time
	sampledBusyDuration time.Duration
	busyFraction        float64

	// The remaining fields belong to the loop.
	core  *assembler.Gateway
	links [wire.MaxMemberCount]*link
	// answeredHosts have no account yet, and were sent something in this turn.
	answeredHosts []*host
	uploads       uploadSet
}

func newShard(config *Config) (*shard, error) {
	loop, err := eventloop.New(eventloop.Options{Tick: tick})
	if err != nil {
		return nil, err
	}
	s := &shard{config: config, loop: loop, sampleTime: time.Now(), uploads: uploadSet{maxBytes: maxUploadBytes}}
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
	return deadline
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

// measureBusyFraction returns the part of the time in which the loop has worked, between the last two samples. It
// requires the Gateway's mutex.
func (s *shard) measureBusyFraction() float64 {
	if interval := time.Since(s.sampleTime); interval >= minBusySampleInterval {
		busyDuration := s.loop.GetStatistics().BusyDuration
		s.busyFraction = float64(busyDuration-s.sampledBusyDuration) / float64(interval)
		s.sampleTime, s.sampledBusyDuration = s.sampleTime.Add(interval), busyDuration
	}
	return s.busyFraction
}
