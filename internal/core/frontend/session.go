package frontend

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// openSession first closes the session of that number, so that reads that are pipelined behind a
// refused proof are not answered for the previous identity.
func (c *Connection) openSession(requestID uint64, message *wire.OpenSession, effects *Effects) error {
	c.closeSession(message.GetSession())
	identity, token, err := c.authenticateSession(message, effects.Now)
	if err != nil {
		return err
	}
	return c.addSession(requestID, message, identity, token, effects)
}

// resumeSessionAtOnce spares a reconnected host one turn of the scheduler per session, during which its frames
// would wait too. It returns false if message must be queued.
func (c *Connection) resumeSessionAtOnce(requestID uint64, message *wire.OpenSession, effects *Effects) bool {
	if len(message.GetResumptionToken()) == 0 || c.firstIdentity == nil || c.unqueuedResumptionCount >= maxUnqueuedResumptions {
		return false
	}
	c.unqueuedResumptionCount++
	identity := c.resumeSession(c.server.node.GetServingState().Members, message, effects.Now)
	if identity == nil {
		c.unqueuedResumptionCount = maxUnqueuedResumptions // The attempt may have cost a signature check.
		return false
	}
	c.closeSession(message.Session)
	if err := c.addSession(requestID, message, identity, nil, effects); err != nil {
		c.QueueRefusal(requestID, err, effects)
	}
	return true
}

// resumeSession returns nil unless message has a valid token.
func (c *Connection) resumeSession(members *membership.MemberList, message *wire.OpenSession, now time.Time) *membership.Identity {
	s := c.server
	identity := c.exporter.ResumeSession(s.config.ResumptionKey, members, s.sessionSignatures, message, now)
	if identity != nil {
		s.Counters.ResumedSessionCount.Add(1)
	}
	return identity
}

func (c *Connection) addSession(requestID uint64, message *wire.OpenSession, identity *membership.Identity, token []byte, effects *Effects) error {
	if c.firstIdentity == nil {
		if err := c.server.checkAccountHolder(identity, effects.Now); err != nil {
			return err
		}
		c.raiseMemberListVersion(message.MemberListVersion)
		if err := c.joinAccount(identity); err != nil {
			return err
		}
	}
	if len(c.sessions) >= wire.MaxSessionsPerConnection || !c.account.Sessions.Acquire(1) {
		return fmt.Errorf("%w: too many sessions", service.ErrOverloaded)
	}
	c.mutex.Lock()
	c.sessions.addEntry(message.Session, identity)
	c.mutex.Unlock()
	c.server.Counters.SessionCount.Add(1)
	c.QueueMessage(&wire.ReplicaMessage{RequestId: requestID, Body: &wire.ReplicaMessage_ResumptionToken{ResumptionToken: token}}, effects)
	return nil
}

// authenticateSession returns the identity that message proves and a new token if it needs one, or the
// reason for a refusal.
func (c *Connection) authenticateSession(message *wire.OpenSession, now time.Time) (identity *membership.Identity, token []byte, err error) {
	// The list is loaded first, so that a token never names a later one than its chain was verified under.
	s, members := c.server, c.server.node.GetServingState().Members
	if identity := c.resumeSession(members, message, now); identity != nil {
		c.unqueuedResumptionCount = min(c.unqueuedResumptionCount, maxUnqueuedResumptions-resumptionsPerTurn)
		return identity, nil, nil
	}
	identity, err = c.exporter.VerifySession(s.config.Genesis.ClusterID, s.node, s.sessionSignatures, message, now)
	if errors.Is(err, channel.ErrInvalidSession) {
		return nil, nil, service.ExplainInvalidProof(s.config.Genesis, err, func(clusterID wire.Digest) bool {
			_, err := c.exporter.VerifySession(clusterID, members, nil, message, now)
			return err == nil
		})
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", service.ErrSessionNotAdmitted, err)
	}
	return identity, s.config.ResumptionKey.IssueToken(members, message.Chain, message.Host.PublicKey, identity), nil
}

func (c *Connection) joinAccount(identity *membership.Identity) error {
	s := c.server
	owner, isReserved, err := s.accounts.AcquireChannel(identity, s.node.GetServingState().Members.GetVoterCount())
	if err != nil {
		return err
	}
	c.account, c.isReserved, c.firstIdentity = owner.Extension.(*account), isReserved, identity
	c.client.EndAuthentication(identity)
	s.connectionMutex.Lock()
	defer s.connectionMutex.Unlock()
	if id := c.id; s.connections[id] == nil {
		s.connections[id] = c
	}
	return nil
}

func (c *Connection) closeSession(session uint32) {
	if index, isOpen := c.sessions.findIndex(session); isOpen {
		c.mutex.Lock()
		c.sessions = slices.Delete(c.sessions, index, index+1)
		c.mutex.Unlock()
		c.clientMutex.Lock()
		c.client.HandleSessionClosed(session)
		c.clientMutex.Unlock()
		c.account.Sessions.Release(1)
		c.server.Counters.SessionCount.Add(-1)
	}
}
