package responder

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

const (
	// IdleTimeout ends a channel without requests, and a session without reads, writes or subscriptions.
	IdleTimeout = 10 * time.Minute
	// StrangerLifetime ends a channel that has had no session.
	StrangerLifetime = 30 * time.Second
	// A full quota evicts the least recently used 1/evictionDivisor of what has been idle for minEvictionIdleTime.
	minEvictionIdleTime = 30 * time.Second
	evictionDivisor     = 16
	// evictionInterval follows a search that has left nothing to evict.
	evictionInterval = time.Second

	shardCount = 64
	// recentChannelCount is a multiple of shardCount.
	recentChannelCount = 1 << 16
	// shardSweepInterval makes a sweep of all channels take about 3 s.
	shardSweepInterval = 50 * time.Millisecond
)

type channelShard struct {
	mutex    sync.Mutex
	channels map[uint64]*Channel
	_        [48]byte // Each has its own cache line.
}

// channelTable holds the open channels, by their IDs.
type channelTable struct {
	shards [shardCount]channelShard
	// recent finds most channels without a lock, and with one cache miss. The mutex of an entry's shard guards its
	// changes, so it holds no channel that was removed.
	recent [recentChannelCount]atomic.Pointer[Channel]
	// These belong to HandleTick.
	nextShard int
	sweepTime time.Duration
}

func (t *channelTable) getRecentSlot(id uint64) *atomic.Pointer[Channel] {
	return &t.recent[id%recentChannelCount]
}

// guessChannel returns nil, or the channel that most likely has this ID. It does not read that channel.
func (t *channelTable) guessChannel(id uint64) *Channel { return t.getRecentSlot(id).Load() }

func (t *channelTable) findChannel(id uint64) *Channel {
	if guessed := t.guessChannel(id); guessed != nil && guessed.id == id {
		return guessed
	}
	shard := &t.shards[id%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	found := shard.channels[id]
	if found != nil {
		t.getRecentSlot(id).Store(found)
	}
	return found
}

// addChannel returns false if the ID is in use.
func (t *channelTable) addChannel(added *Channel) bool {
	shard := &t.shards[added.id%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.channels[added.id] != nil {
		return false
	}
	if shard.channels == nil {
		shard.channels = map[uint64]*Channel{}
	}
	shard.channels[added.id] = added
	return true
}

func (t *channelTable) removeChannel(removed *Channel) {
	shard := &t.shards[removed.id%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	delete(shard.channels, removed.id)
	t.getRecentSlot(removed.id).CompareAndSwap(removed, nil)
}

// listChannels replaces the random order of a map with one that the simulator can repeat.
func (s *channelShard) listChannels() []*Channel {
	s.mutex.Lock()
	channels := slices.AppendSeq(make([]*Channel, 0, len(s.channels)), maps.Values(s.channels))
	s.mutex.Unlock()
	slices.SortFunc(channels, func(first, second *Channel) int { return cmp.Compare(first.id, second.id) })
	return channels
}

// ListChannels returns the channels that have had a session.
func (s *Server) ListChannels() (channels []*Channel) {
	for index := range s.channels.shards {
		for _, c := range s.channels.shards[index].listChannels() {
			if state, _ := c.getState(); state == channelAuthenticated {
				channels = append(channels, c)
			}
		}
	}
	return channels
}

// getState also returns useTime. The account and the holder do not change once the state is channelAuthenticated.
func (c *Channel) getState() (channelState, time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state, c.useTime
}

// expireChannels sweeps the shards that are due.
func (s *Server) expireChannels(now time.Time) {
	t, uptime := &s.channels, s.getUptime(now)
	dueCount := min(int((uptime-t.sweepTime).Abs()/shardSweepInterval), shardCount)
	if dueCount > 0 {
		t.sweepTime = uptime
	}
	for range dueCount {
		for _, c := range t.shards[t.nextShard].listChannels() {
			state, useTime := c.getState()
			if uptime-useTime >= IdleTimeout || (state == channelStranger && uptime-useTime >= StrangerLifetime) {
				c.close()
			} else {
				c.closeIdleSessions(uptime - IdleTimeout)
			}
		}
		t.nextShard = (t.nextShard + 1) % shardCount
	}
}

// resource is what an eviction frees.
type resource int

const (
	resourceChannels resource = iota
	resourceSessions
	// resourceSubscriptions is taken only from revoked identities.
	resourceSubscriptions
)

// evictionState lets one search run at a time, and keeps useless ones from being repeated.
type evictionState struct {
	mutex sync.Mutex
	// exhausted has the scopes in which a search since startTime has left nothing to evict.
	exhausted map[evictionScope]bool
	startTime time.Duration
}

// evictionScope is a group, or with an ID one identity in it.
type evictionScope struct {
	group    *accounting.Group
	id       string
	resource resource
}

// evictFor frees a part of a quota that holder has found full. It closes the channels of the group's revoked identities
// if there are any, and otherwise what was least recently used. An identity with a quarter of the group's use, as one
// at its own limit has, evicts only its own. The caller holds no lock.
func (s *Server) evictFor(holder *membership.Identity, needed resource, now time.Time) {
	e, uptime := &s.eviction, s.getUptime(now)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.exhausted == nil || (uptime-e.startTime).Abs() >= evictionInterval {
		e.exhausted, e.startTime = map[evictionScope]bool{}, uptime
	}
	scope := evictionScope{group: s.accounts.GetGroup(holder), resource: needed}
	ownScope := evictionScope{group: scope.group, id: holder.ID, resource: needed}
	if e.exhausted[scope] || e.exhausted[ownScope] || service.CheckAdmitted(s.node, holder) != nil {
		return
	}
	channels := slices.DeleteFunc(s.ListChannels(), func(c *Channel) bool { return c.account.Group != scope.group })
	if s.closeRevokedChannels(channels) {
		return
	}
	if needed == resourceSubscriptions { // A host checks its watches every few seconds, so an idle one has vanished.
		channels = slices.DeleteFunc(channels, func(c *Channel) bool { return !c.hasSubscriber() })
	}
	ownChannels := slices.DeleteFunc(slices.Clone(channels), func(c *Channel) bool { return c.holder.ID != holder.ID })
	useTimes, ownUseTimes := listUseTimes(channels, needed), listUseTimes(ownChannels, needed)
	if len(ownUseTimes) > 0 && 4*len(ownUseTimes) >= len(useTimes) {
		scope, channels, useTimes = ownScope, ownChannels, ownUseTimes
	}
	cutoff := uptime - minEvictionIdleTime
	if len(useTimes) > 0 && useTimes[len(useTimes)/evictionDivisor] < cutoff {
		cutoff = useTimes[len(useTimes)/evictionDivisor]
	} else {
		e.exhausted[scope] = true
	}
	for _, c := range channels {
		if needed == resourceSessions {
			c.closeIdleSessions(cutoff)
		} else if _, useTime := c.getState(); useTime <= cutoff {
			c.close()
		}
	}
}

func (s *Server) closeRevokedChannels(channels []*Channel) (hasClosed bool) {
	for _, c := range channels {
		if isRevoked, _ := service.IsRevoked(s.node, c.holder); isRevoked {
			c.close()
			hasClosed = true
		}
	}
	return hasClosed
}

// listUseTimes returns the ascending times at which the channels or their sessions were last used.
func listUseTimes(channels []*Channel, listed resource) (useTimes []time.Duration) {
	for _, c := range channels {
		switch _, useTime := c.getState(); listed {
		case resourceChannels, resourceSubscriptions:
			useTimes = append(useTimes, useTime)
		case resourceSessions:
			useTimes = c.appendSessionUseTimes(useTimes)
		}
	}
	slices.Sort(useTimes)
	return useTimes
}
