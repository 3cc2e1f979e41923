package frontend

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
)

const (
	// maxBufferedBytesPerIdentity covers the unread replies and the incomplete messages of all its connections.
	maxBufferedBytesPerIdentity = 256 << 20
	// A shortage lasts for shortageDuration after a refusal with service.ErrOverloaded.
	shortageDuration        = time.Minute
	revocationCheckInterval = time.Second
)

var errRevokedAccountHolder = fmt.Errorf("%w: %w", service.ErrSessionNotAdmitted, state.ErrRevoked)

// closeBufferingConnections closes the connections with the largest buffers until each quota holds the rest.
// A client makes the transport allocate without any request in progress, so no refusal could bound that.
func (s *Server) closeBufferingConnections() {
	if s.sumBufferedBytes() <= maxBufferedBytesPerIdentity {
		return
	}
	type holder struct {
		*Connection
		byteCount int
	}
	var holders []holder
	for _, c := range s.ListConnections() {
		if byteCount := c.sender.GetBufferedBytes(); byteCount > 0 {
			holders = append(holders, holder{c, byteCount})
		}
	}
	// Equal buffers keep their order between ticks, so a connection that is still closing displaces no other.
	slices.SortFunc(holders, func(first, second holder) int {
		return cmp.Or(cmp.Compare(first.byteCount, second.byteCount), cmp.Compare(first.id, second.id))
	})
	for _, c := range holders {
		if quota := &c.account.bufferedBytes; quota.Acquire(c.byteCount) {
			defer quota.Release(c.byteCount)
		} else {
			c.sender.Close()
		}
	}
}

func (s *Server) sumBufferedBytes() (totalBytes int) {
	s.connectionMutex.RLock()
	defer s.connectionMutex.RUnlock()
	for _, c := range s.connections {
		totalBytes += c.sender.GetBufferedBytes()
	}
	return totalBytes
}

// shortageState lets revoked identities hold quotas only while no request is refused for lack of space. Otherwise
// their connections stay, because those also carry the other sessions of their hosts.
type shortageState struct {
	endTimeNs atomic.Int64
	checkTime time.Time // Only HandleTick uses it.
}

func (s *shortageState) recordRefusal(now time.Time) {
	s.endTimeNs.Store(now.Add(shortageDuration).UnixNano())
}

func (s *shortageState) isActive(now time.Time) bool { return now.UnixNano() < s.endTimeNs.Load() }

// checkAccountHolder returns why identity must not be the first session of a connection.
func (s *Server) checkAccountHolder(identity *membership.Identity, now time.Time) error {
	if !s.shortage.isActive(now) {
		return nil
	}
	if isRevoked, _ := service.IsRevoked(s.node, identity); isRevoked { // After an error, a later tick checks again.
		return errRevokedAccountHolder
	}
	return nil
}

func (s *Server) closeRevokedConnections(now time.Time) {
	if !s.shortage.isActive(now) || now.Sub(s.shortage.checkTime).Abs() < revocationCheckInterval {
		return
	}
	s.shortage.checkTime = now
	revoked := slices.DeleteFunc(s.ListConnections(), func(c *Connection) bool { return s.checkAccountHolder(c.firstIdentity, now) == nil })
	for _, c := range sortConnections(revoked) {
		c.sender.Close()
	}
}

// sortConnections replaces the random order of a map with one that the simulator can repeat.
func sortConnections(connections []*Connection) []*Connection {
	slices.SortFunc(connections, func(first, second *Connection) int {
		return cmp.Compare(first.id, second.id)
	})
	return connections
}
