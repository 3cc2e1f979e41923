// Package router is a host's end of its channels (G1, G3). It opens one channel per member through a gateway, gives
// it to a clientcore.Host as a connection, and moves it to another gateway when a probe shows that one to be faster.
//
// It has no I/O, clock or goroutine. Its driver serializes the calls with those of the Host, and ends each group
// of them with the Router's TakeEffects in place of the Host's.
package router

import (
	"math/rand/v2"
	"time"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

// Driver is the process around a Router. No method may block, or call the Router.
type Driver interface {
	// DialGateway is answered with HandleGatewayConnected if it succeeds, and always with HandleGatewayEnded.
	DialGateway(dial *Dial)
	// StartHandshake runs the client's side of TLS. It writes with SendHandshake, and ends with
	// EndHandshake, at the latest after a timeout.
	StartHandshake(handshake *Handshake) channel.Pipe
}

// Config describes a Router.
type Config struct {
	Host   *clientcore.Host
	Driver Driver
	// GatewayCount is the number of configured gateways. The first is preferred, and the members' embedded ones follow them.
	GatewayCount int
	Seed         uint64
}

// Effects lists what the driver must do. Dials of the Host's effects is empty.
type Effects struct {
	clientcore.Effects
	// UnflushedGateways have queued packets.
	UnflushedGateways []channel.Sink
	// Disconnected have lost their channel, and so their hints.
	Disconnected quorum.MemberSet
}

// Statistics counts from the creation of a Router.
type Statistics struct {
	// FailoverCount counts the channels that were moved because their records did not arrive.
	FailoverCount     uint64
	ProbeCount        uint64
	ForgedRecordCount uint64
}

// Router is the state of one host's gateways and channels.
type Router struct {
	config     Config
	host       *clientcore.Host
	random     *rand.Rand
	now        time.Time
	deadline   time.Time
	statistics Statistics

	// hasDemand is Host.HasDemand in the current TakeEffects.
	hasDemand bool
	// isHintPollDue is the result of scheduleHintPoll in the current TakeEffects.
	isHintPollDue bool

	// gateways has the configured ones, and then the embedded ones by member. channels is by member. Both grow when needed.
	gateways []*gateway
	channels []*memberChannel
	search
	fleetState
	// quorumRoundTrip is the result of updateQuorumRoundTrip.
	quorumRoundTrip time.Duration
	// progressTime is the latest of any channel.
	progressTime time.Time
	// firstOpenTime is when a member's first channel last opened, and sampleTime when sampleHomeGateways is due.
	firstOpenTime, sampleTime time.Time
}

// New returns a Router that connects when its Host first dials.
func New(config Config) *Router {
	r := &Router{config: config, host: config.Host, random: rand.New(rand.NewPCG(config.Seed, 0))}
	r.firstVoter = r.random.Int()
	return r
}

// GetStatistics returns the router's counters.
func (r *Router) GetStatistics() Statistics { return r.statistics }

// TakeEffects is clientcore.Host.TakeEffects.
func (r *Router) TakeEffects(now time.Time, effects *Effects) {
	r.now, r.deadline, effects.Disconnected = now, time.Time{}, 0
	for _, current := range r.channels {
		if current.state == failed {
			current.state = idle
			effects.Disconnected.Add(current.member)
			r.host.HandleDisconnected(now, current.member, current.err)
		}
	}
	r.reportTransfers()
	r.host.TakeEffects(now, &effects.Effects)
	if len(effects.Dials) > 0 {
		r.orderGateways()
	}
	for _, dial := range effects.Dials {
		for len(r.channels) <= dial.Member {
			r.channels = append(r.channels, &memberChannel{router: r, member: len(r.channels)})
		}
		r.channels[dial.Member].startOpening(dial)
	}
	effects.Dials, r.hasDemand = nil, r.host.HasDemand()
	r.sendFragments()
	r.scheduleHintPoll()
	r.updateQuorumHealth()
	for _, c := range r.channels {
		switch c.state {
		case opening:
			c.advanceHandshakes()
		case open:
			c.advanceRoute()
		case failed:
			r.scheduleDeadline(now)
		case idle:
		}
	}
	r.advanceSearch()
	r.sampleHomeGateways()
	r.closeUnusedGateways()
	r.closeSilentGateways()
	effects.UnflushedGateways = effects.UnflushedGateways[:0]
	for _, g := range r.gateways {
		if g.isUnflushed && g.sink != nil {
			g.isUnflushed, effects.UnflushedGateways = false, append(effects.UnflushedGateways, g.sink)
		}
	}
	if !effects.Deadline.IsZero() {
		r.scheduleDeadline(effects.Deadline)
	}
	effects.Deadline = r.deadline
}

func (r *Router) scheduleDeadline(deadline time.Time) {
	if r.deadline.IsZero() || deadline.Before(r.deadline) {
		r.deadline = deadline
	}
}

// isDue schedules a deadline that has not come yet.
func (r *Router) isDue(deadline time.Time) bool {
	if r.now.Before(deadline) {
		r.scheduleDeadline(deadline)
		return false
	}
	return true
}

// drawTime returns a random time in the second half of delay, so that hosts that failed together do not return together.
func (r *Router) drawTime(delay time.Duration) time.Time {
	return r.now.Add(delay - time.Duration(r.random.Int64N(int64(delay/2)+1)))
}

func getLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
