package transport

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/pki"
	"github.com/rivenmoor/heptad/internal/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

const sessionDomain wire.Domain = "session"

// ErrInvalidSession reports a session proof whose signature does not cover this connection.
var ErrInvalidSession = errors.New("the session's signature does not cover this connection")

// SignSession returns the message that opens a session on this connection (R1).
func (c *Conn) SignSession(clusterID wire.Digest, session uint32, credential membership.Credential) *wire.OpenSession {
	return &wire.OpenSession{
		Session:   session,
		Chain:     credential.Chain,
		Signature: credential.Signer.Sign(wire.BuildSignedBytes(sessionDomain, clusterID, c.exporterValue)),
	}
}

// VerifySession returns the identity that message proves on this connection. Revocations are
// checked at each read, against the state that answers it.
func (c *Conn) VerifySession(clusterID wire.Digest, chains membership.ChainVerifier, message *wire.OpenSession, now time.Time) (*membership.Identity, error) {
	identity, err := chains.VerifyChain(message.GetChain(), now, pki.RoleWorkload, pki.RoleOperator, pki.RoleIssuer)
	if err != nil {
		return nil, err
	}
	if !signature.Verify(identity.PublicKey, wire.BuildSignedBytes(sessionDomain, clusterID, c.exporterValue), message.Signature) {
		return nil, fmt.Errorf("%w: id=%s", ErrInvalidSession, identity.ID)
	}
	return identity, nil
}
