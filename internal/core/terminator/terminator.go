// Package terminator is a replica's end of the channels that hosts open through gateways (G3). It gives the front end
// each channel as a connection.
//
// It has no I/O, clock or goroutine. Every method is safe for concurrent use.
package terminator

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

const (
	// TickInterval is how often the driver calls HandleTick. An echo without a reply is sent at the second tick.
	TickInterval = 25 * time.Millisecond
	// SessionTimeout bounds a handshake, and the life of a channel without a session.
	SessionTimeout = 10 * time.Second
	// A channel ends after detachedTimeout without a route, or idleTimeout without a record.
	detachedTimeout   = 10 * time.Second
	idleTimeout       = time.Hour
	idleSweepInterval = time.Minute
	// A fleet below minReportedHostCount can search for gateways all at once.
	minReportedHostCount = 512
)

// Connection is the part of *frontend.Connection, which documents the methods, that a channel drives.
type Connection interface {
	HandleMessage(encoded []byte, effects *frontend.Effects)
	HandleProgress(effects *frontend.Effects)
	IsBlocked() bool
	GetReadDelay(now time.Time) time.Duration
	Close()
}

// Driver is the process around a Terminator. No method may block.
type Driver interface {
	// StartHandshake runs the server's side of TLS. It writes with route.SendHandshake, and ends with route.EndHandshake.
	StartHandshake(route *Route) channel.Pipe
	// AcceptChannel returns a connection that sends on accepted, and whose Client.Resume leads to accepted.DeliverMessages.
	AcceptChannel(accepted *Channel, exporter channel.Exporter) Connection
}

// Counters are incremented by a Terminator.
type Counters struct {
	ForgedRecordCount, AttachmentCount atomic.Uint64
}

// Terminator holds the channels of one replica.
type Terminator struct {
	// ExtraHostCount lets a few simulated hosts stand for a fleet. It is set before the first tick.
	ExtraHostCount int

	counters *Counters
	driver   Driver
	// sweepTime belongs to HandleTick.
	sweepTime time.Time
	// hostCount is the value of wire.ReplicaMessage_HostCount at the latest tick.
	hostCount atomic.Uint32

	// mutex may be taken under a channel's.
	mutex    sync.Mutex
	channels map[uint64]*Channel
	// timed are the channels that the next tick visits.
	timed []*Channel
}

// New returns a Terminator without links.
func New(driver Driver, counters *Counters) *Terminator {
	return &Terminator{driver: driver, counters: counters, channels: map[uint64]*Channel{}}
}

// GetChannelCount returns the number of open channels.
func (t *Terminator) GetChannelCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.channels)
}

func (t *Terminator) findChannel(id uint64) *Channel {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.channels[id]
}

// addChannel returns false if the ID is in use.
func (t *Terminator) addChannel(added *Channel) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.channels[added.stream.GetID()] != nil {
		return false
	}
	t.channels[added.stream.GetID()] = added
	return true
}

func (t *Terminator) removeChannel(removed *Channel) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if id := removed.stream.GetID(); t.channels[id] == removed {
		delete(t.channels, id)
	}
}

// roundHostCount keeps previousCount while channelCount is near it, because each change is sent to every host.
func roundHostCount(channelCount int, previousCount uint32) uint32 {
	count := uint32(channelCount)
	switch {
	case count > previousCount/2 && count < previousCount+previousCount/2:
		return previousCount
	case count < minReportedHostCount:
		return 0
	}
	return count
}

// HandleTick sends the echoes that are due, continues after read delays, and ends the channels that have expired.
func (t *Terminator) HandleTick(effects *frontend.Effects) {
	t.mutex.Lock()
	t.hostCount.Store(roundHostCount(len(t.channels)+t.ExtraHostCount, t.hostCount.Load()))
	due, swept := t.timed, []*Channel(nil)
	if t.timed = nil; effects.Now.Sub(t.sweepTime).Abs() >= idleSweepInterval {
		t.sweepTime = effects.Now
		for _, id := range slices.Sorted(maps.Keys(t.channels)) {
			swept = append(swept, t.channels[id])
		}
	}
	t.mutex.Unlock()
	for _, current := range due {
		current.handleTick(effects)
	}
	for _, current := range swept {
		current.mutex.Lock()
		current.scheduleTick()
		current.mutex.Unlock()
	}
}
