package responder

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/evaluation"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

var (
	errTooManySessions = fmt.Errorf("%w: too many sessions", service.ErrOverloaded)
	errChannelClosed   = fmt.Errorf("%w: the channel is closed", service.ErrUnavailable)
)

type sessionEntry struct {
	number uint32
	// idChecksum spares a search for an ID the cache misses of the other identities.
	idChecksum uint32
	useTime    time.Duration
	reader     *evaluation.Reader
}

// sessionTable holds a channel's open sessions in the order of their numbers. Most hosts have few, for which maps take
// several times the memory and the cache misses.
type sessionTable []sessionEntry

func (t sessionTable) findIndex(number uint32) (index int, isOpen bool) {
	// A host numbers its sessions consecutively, so this finds those that are younger than any that it has closed.
	if lastIndex := len(t) - 1; lastIndex >= 0 && t[lastIndex].number-number <= uint32(lastIndex) {
		if index = lastIndex - int(t[lastIndex].number-number); t[index].number == number {
			return index, true
		}
	}
	return slices.BinarySearchFunc(t, number, func(entry sessionEntry, target uint32) int {
		return cmp.Compare(entry.number, target)
	})
}

// useSession returns nil for a session that is not open or has expired.
func (c *Channel) useSession(number uint32, now time.Time) (reader *evaluation.Reader) {
	c.mutex.Lock()
	if index, isOpen := c.sessions.findIndex(number); isOpen {
		c.sessions[index].useTime, reader = c.useTime, c.sessions[index].reader
	}
	c.mutex.Unlock()
	if !evaluation.IsOpen(reader, now) {
		return nil
	}
	return reader
}

// useSessionOf reports whether the identity with this SPIFFE ID has a session.
func (c *Channel) useSessionOf(id string) bool {
	checksum := crc32.ChecksumIEEE([]byte(id))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range slices.Backward(c.sessions) {
		if entry := &c.sessions[index]; entry.idChecksum == checksum && entry.reader.Identity.ID == id {
			entry.useTime = c.useTime
			return true
		}
	}
	return false
}

// openSession takes a verified proof, and evicts others if a quota is full. It returns the cause of a refusal.
func (c *Channel) openSession(proof *wire.SessionProof, identity *membership.Identity, now time.Time) error {
	if err := c.joinAccount(identity, now); err != nil {
		c.server.evictFor(identity, resourceChannels, now)
		if err := c.joinAccount(identity, now); err != nil {
			return err
		}
	}
	isQuotaFull, err := c.addSession(proof, identity)
	if isQuotaFull {
		c.server.evictFor(c.holder, resourceSessions, now)
		_, err = c.addSession(proof, identity)
	}
	return err
}

// joinAccount makes identity the holder of a channel that has none.
func (c *Channel) joinAccount(identity *membership.Identity, now time.Time) error {
	c.controlMutex.Lock()
	defer c.controlMutex.Unlock()
	if state, _ := c.getState(); state != channelStranger {
		return nil
	}
	s := c.server
	owner, isReserved, err := s.accounts.AcquireChannel(identity, s.node.GetServingState().Members.GetVoterCount())
	if err != nil {
		return err
	}
	c.strangerQuota.Release(1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.state, c.useTime, c.strangerQuota = channelAuthenticated, s.getUptime(now), nil
	c.account, c.isReserved, c.holder = owner, isReserved, identity
	c.accountDigest = exchange.ComputeAccount(identity.Member, identity.ID)
	if identity.Role == pki.RoleIssuer {
		c.accountDigest |= exchange.IssuerAccountFlag
	}
	return nil
}

func (c *Channel) addSession(proof *wire.SessionProof, identity *membership.Identity) (isQuotaFull bool, err error) {
	c.controlMutex.Lock()
	defer c.controlMutex.Unlock()
	if isQuotaFull, err = c.insertSession(proof.Session, identity); err != nil {
		return isQuotaFull, err
	}
	if proof.RenewedSession != 0 && proof.RenewedSession != proof.Session && c.subscriber != nil {
		c.subscriber.MoveSession(proof.RenewedSession, proof.Session, identity)
	}
	return false, nil
}

// insertSession never replaces an identity, so that no order of requests lets a read run under another (Q1).
func (c *Channel) insertSession(number uint32, identity *membership.Identity) (isQuotaFull bool, err error) {
	entry := sessionEntry{
		number: number, idChecksum: crc32.ChecksumIEEE([]byte(identity.ID)), reader: evaluation.NewReader(identity),
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, isOpen := c.sessions.findIndex(number)
	switch {
	case c.state == channelClosed:
		return false, errChannelClosed
	case isOpen && !isSameCertificate(c.sessions[index].reader.Identity, identity):
		return false, fmt.Errorf("%w: session %d is open for another certificate", service.ErrInvalidMessage, number)
	case isOpen:
		c.sessions[index].useTime = c.useTime
		return false, nil
	case len(c.sessions) >= wire.MaxSessionsPerConnection:
		return false, errTooManySessions
	case !c.account.Sessions.Acquire(1):
		return true, errTooManySessions
	}
	entry.useTime = c.useTime
	c.sessions = slices.Insert(c.sessions, index, entry)
	c.server.config.Counters.SessionCount.Add(1)
	return false, nil
}

func isSameCertificate(first, second *membership.Identity) bool {
	return first.ID == second.ID && bytes.Equal(first.PublicKey, second.PublicKey) && first.NotAfter.Equal(second.NotAfter)
}

func (c *Channel) releaseSessions(count int) {
	if count > 0 {
		c.account.Sessions.Release(count)
		c.server.config.Counters.SessionCount.Add(int64(-count))
	}
}

// closeSessions closes the sessions that match, and ends their subscriptions. It requires c.controlMutex.
func (c *Channel) closeSessions(isMatch func(entry *sessionEntry) bool) {
	var closed []uint32
	c.mutex.Lock()
	c.sessions = slices.DeleteFunc(c.sessions, func(entry sessionEntry) bool {
		isClosed := isMatch(&entry)
		if isClosed {
			closed = append(closed, entry.number)
		}
		return isClosed
	})
	c.mutex.Unlock()
	for index := 0; index < len(closed) && c.subscriber != nil; index++ {
		c.subscriber.UnsubscribeSession(closed[index])
	}
	c.releaseSessions(len(closed))
}

// getUseTime takes a session with subscriptions to be in use as long as its channel is. It requires both mutexes.
func (c *Channel) getUseTime(entry *sessionEntry) time.Duration {
	if c.subscriber != nil && c.subscriber.HasSession(entry.number) {
		return c.useTime
	}
	return entry.useTime
}

// closeIdleSessions closes those that were last used at cutoff or earlier.
func (c *Channel) closeIdleSessions(cutoff time.Duration) {
	c.controlMutex.Lock()
	defer c.controlMutex.Unlock()
	c.closeSessions(func(entry *sessionEntry) bool { return entry.useTime <= cutoff && c.getUseTime(entry) <= cutoff })
}

func (c *Channel) appendSessionUseTimes(useTimes []time.Duration) []time.Duration {
	c.controlMutex.Lock()
	defer c.controlMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.sessions {
		useTimes = append(useTimes, c.getUseTime(&c.sessions[index]))
	}
	return useTimes
}
