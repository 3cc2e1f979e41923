package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

// openSession first closes the session of that number, so that reads that are pipelined behind a
// refused proof are not answered for the previous identity.
func (c *clientConn) openSession(requestID uint64, message *wire.OpenSession) error {
	c.closeSession(message.GetSession())
	identity, err := c.authenticateSession(requestID, message)
	if err != nil {
		return err
	}
	if c.connectionQuota == nil {
		c.memberListVersion.Store(message.MemberListVersion)
		if err := c.joinCompany(identity.Member); err != nil {
			return err
		}
		c.firstIdentity = identity
	}
	if !c.sessionQuota.acquire(1) {
		return fmt.Errorf("%w: too many sessions", errOverloaded)
	}
	c.mutex.Lock()
	c.sessions[message.Session] = identity
	c.mutex.Unlock()
	c.server.monitor.sessionCount.Add(1)
	return nil
}

// authenticateSession returns the identity that message proves, or the reason for a refusal.
func (c *clientConn) authenticateSession(requestID uint64, message *wire.OpenSession) (*membership.Identity, error) {
	// The list is loaded first, so that a token never names a later one than its chain was verified under.
	server, members := c.server, c.server.members.Load()
	if identity := c.conn.ResumeSession(server.resumptionKey, members, server.sessionSignatures, message, time.Now()); identity != nil {
		server.monitor.incrementCounter("session.resumed")
		return identity, nil
	}
	identity, err := c.verifySession(message)
	if errors.Is(err, transport.ErrInvalidSession) {
		return nil, c.explainInvalidSession(message, err)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errSessionNotAdmitted, err)
	}
	if message.RequestsResumptionToken {
		token := server.resumptionKey.IssueToken(members, message, identity)
		c.queueMessage(&wire.ReplicaMessage{RequestId: requestID, Body: &wire.ReplicaMessage_ResumptionToken{ResumptionToken: token}})
	}
	return identity, nil
}

// verifySession keeps a storm of new sessions from taking every core. A connection that opens a session
// only now and then does not queue behind the storm.
func (c *clientConn) verifySession(message *wire.OpenSession) (*membership.Identity, error) {
	server, previousTime := c.server, c.sessionOpenTime
	if c.sessionOpenTime = time.Now(); c.sessionOpenTime.Sub(previousTime) < unqueuedSessionInterval {
		select {
		case server.sessionSlots <- struct{}{}:
		default:
			c.conn.Flush() // Earlier replies need not wait too.
			server.sessionSlots <- struct{}{}
		}
		defer func() { <-server.sessionSlots }()
	}
	return c.conn.VerifySession(server.genesis.ClusterID, server.node, server.sessionSignatures, message, time.Now())
}

func (c *clientConn) joinCompany(member int) error {
	c.connectionQuota = c.server.acquireConnection(member)
	if c.connectionQuota == nil {
		return fmt.Errorf("%w: too many connections of %s", errOverloaded, c.server.members.getName(member))
	}
	company := &c.server.companies[member]
	c.sessionQuota = quota{limit: wire.MaxSessionsPerConnection, parent: &company.sessions}
	c.heldReads.initialize(c.server.readState, c.conn, &company.heldReadBytes)
	c.waitingWriteQuota = quota{limit: maxWaitingWritesPerConnection, parent: &company.waitingWrites}
	c.subscriptionQuota = quota{limit: maxSubscriptionBytesPerConnection, parent: &company.subscriptionBytes}
	c.sessions = map[uint32]*membership.Identity{}
	c.conn.SetMaxFrameBytes(wire.MaxClientMessageBytes)
	c.accepted.endAuthentication()
	c.relayKey = c.conn.DeriveRelayKey()
	c.server.connections.add(c)
	return nil
}

func (c *clientConn) closeSession(session uint32) {
	if _, isOpen := c.sessions[session]; isOpen {
		c.mutex.Lock()
		delete(c.sessions, session)
		c.mutex.Unlock()
		c.server.hints.unsubscribeSession(c, session)
		c.sessionQuota.release(1)
		c.server.monitor.sessionCount.Add(-1)
	}
}
