package frontend

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

// An agent sends a check for each login. Up to this many per identity and second are not paced, so that another
// workload's flood does not delay the agent's connection.
const maxUnpacedIssuerCheckCount = 256

// handleIssuerCheck serves a client that is about to send its JWT to an issuer, and so may have no session (R10).
func (c *Connection) handleIssuerCheck(requestID uint64, check *wire.IssuerCheck, effects *Effects) error {
	err := c.answerIssuerCheck(requestID, check, effects)
	if c.firstIdentity == nil && errors.Is(err, ErrSessionNotAdmitted) {
		c.failedAuthenticationCount++
	}
	return err
}

func (c *Connection) answerIssuerCheck(requestID uint64, check *wire.IssuerCheck, effects *Effects) error {
	// The epoch is loaded first, so that the verdict is not older than it.
	s, serving := c.server, c.server.node.GetServingState()
	if err := s.checkClusterID(check.GetClusterId()); err != nil {
		return err
	}
	issuer, err := s.node.VerifyChain(check.GetChain(), effects.Now, pki.RoleIssuer)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrSessionNotAdmitted, err)
	}
	// A replica that no longer serves must still state the member list (R7).
	c.raiseMemberListVersion(check.MemberListVersion)
	c.queueMemberListUpdates(serving, effects)
	isRevoked, err := s.isReaderRevoked(issuer)
	if err != nil {
		return err
	}
	if isRevoked {
		return fmt.Errorf("%w: %w", ErrSessionNotAdmitted, state.ErrRevoked)
	}
	admission := &wire.ReplicaMessage_IssuerAdmission{IssuerAdmission: serving.Epoch.Digest[:]}
	return c.queueBoundReply(serving.Epoch, &wire.ReplicaMessage{RequestId: requestID, Body: admission}, effects)
}

func (s *Server) checkClusterID(encoded []byte) error {
	genesis := s.config.Genesis
	clusterID, err := wire.ParseDigest(encoded)
	switch {
	case err == nil && clusterID == genesis.ClusterID:
		return nil
	case err == nil && genesis.Restore != nil && slices.Contains(genesis.Restore.Plan.ListEarlierClusterIDs(), clusterID):
		return fmt.Errorf("%w: restored as cluster %s", errHistoryChanged, genesis.ClusterID)
	default:
		return fmt.Errorf("%w: this replica serves cluster %s", ErrInvalidMessage, genesis.ClusterID)
	}
}

// raiseMemberListVersion takes the client's version, unless a later one was sent: no step is sent twice.
func (c *Connection) raiseMemberListVersion(version uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.memberListVersion.Store(max(c.memberListVersion.Load(), version))
}
