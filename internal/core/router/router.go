// Package router is a host's end of its channels (G1, G3). It opens one channel per member through a gateway, gives
// it to a clientcore.Host as a connection, and moves it to another gateway when its records stop arriving.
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
	// StartHandshake runs the client's side of TLS. It writes with SendHandshake, and ends with EndHandshake.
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

// Effects lists what the driver must do. Unflushed and Dials of the Host's effects are empty.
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

	gateways [slotCount]gatewaySlot
	rotation rotation
	channels []*memberChannel // By member; it grows when needed.
	// fragmentTime is when a part of a long message last arrived.
	fragmentTime time.Time
}

// New returns a Router that connects when its Host first dials.
func New(config Config) *Router {
	r := &Router{config: config, host: config.Host, random: rand.New(rand.NewPCG(config.Seed, 0))}
	r.gateways[standbySlot].position, r.rotation.firstVoter = 1, r.random.Int()>>8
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
	r.host.TakeEffects(now, &effects.Effects)
	for _, dial := range effects.Dials {
		for len(r.channels) <= dial.Member {
			r.channels = append(r.channels, &memberChannel{router: r, member: len(r.channels)})
		}
		r.channels[dial.Member].start(dial)
	}
	effects.Dials, effects.Unflushed = nil, effects.Unflushed[:0]
	for _, current := range r.channels {
		current.advance()
	}
	r.maintainGateways()
	effects.UnflushedGateways = effects.UnflushedGateways[:0]
	for index := range r.gateways {
		if slot := &r.gateways[index]; slot.isUnflushed && slot.sink != nil {
			slot.isUnflushed, effects.UnflushedGateways = false, append(effects.UnflushedGateways, slot.sink)
		}
	}
	for _, current := range r.channels {
		if current.state == failed { // The Host hears of it in the next call.
			r.scheduleDeadline(now)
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

// CloseGateways follows Host.CloseConnections or Host.Close, and ends the connections to the gateways.
func (r *Router) CloseGateways(now time.Time, cause error) {
	r.now = now
	for index := range r.gateways {
		r.closeGateway(slotIndex(index), cause)
	}
}
