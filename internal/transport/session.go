package transport

import (
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/pki"
	"github.com/rivenmoor/heptad/internal/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	sessionDomain wire.Domain = "session-host"
	hostDomain    wire.Domain = "host-connection"
)

// ErrInvalidSession reports a session proof whose signatures do not cover this connection.
var ErrInvalidSession = errors.New("the session's signatures do not cover this connection")

// HostKey stands between a host's sessions and its connections (R1): each session signs it once, and
// it signs each connection once. So a reconnect costs one signature, however many sessions there are.
// It exists only in the memory of the process that holds the sessions' private keys.
type HostKey struct {
	clusterID wire.Digest
	signer    signature.Signer
}

// NewHostKey generates a key for one cluster.
func NewHostKey(clusterID wire.Digest) *HostKey {
	return &HostKey{clusterID: clusterID, signer: signature.NewEd25519Signer(signature.GenerateKey(rand.Reader))}
}

// Endorse returns a session's signature on the key.
func (k *HostKey) Endorse(session signature.Signer) []byte {
	return session.Sign(wire.BuildSignedBytes(sessionDomain, k.clusterID, k.signer.GetPublicKey()))
}

// SignConnection returns the key's signature on a connection.
func (k *HostKey) SignConnection(conn *Conn) *wire.HostProof {
	return &wire.HostProof{
		PublicKey: k.signer.GetPublicKey(),
		Signature: k.signer.Sign(wire.BuildSignedBytes(hostDomain, k.clusterID, conn.exporterValue)),
	}
}

// SignSession returns the message that opens a session on this connection, with a host key of its own.
func (c *Conn) SignSession(clusterID wire.Digest, session uint32, credential membership.Credential) *wire.OpenSession {
	key := NewHostKey(clusterID)
	return &wire.OpenSession{Session: session, Chain: credential.Chain, Signature: key.Endorse(credential.Signer), Host: key.SignConnection(c)}
}

// VerifySession returns the identity that message proves on this connection. Revocations are
// checked at each read, against the state that answers it. verifier may be nil.
func (c *Conn) VerifySession(
	clusterID wire.Digest, chains membership.ChainVerifier, verifier *signature.Verifier, message *wire.OpenSession, now time.Time,
) (*membership.Identity, error) {
	identity, err := chains.VerifyChain(message.GetChain(), now, pki.RoleWorkload, pki.RoleOperator, pki.RoleIssuer)
	if err != nil {
		return nil, err
	}
	hostKey := message.Host.GetPublicKey()
	if len(hostKey) != signature.Ed25519KeySize ||
		!verifier.Verify(identity.PublicKey, wire.BuildSignedBytes(sessionDomain, clusterID, hostKey), message.Signature) ||
		!c.verifyHost(clusterID, verifier, message.Host) {
		return nil, fmt.Errorf("%w: id=%s", ErrInvalidSession, identity.ID)
	}
	return identity, nil
}

func (c *Conn) verifyHost(clusterID wire.Digest, verifier *signature.Verifier, proof *wire.HostProof) bool {
	return verifier.Verify(proof.GetPublicKey(), wire.BuildSignedBytes(hostDomain, clusterID, c.exporterValue), proof.GetSignature())
}
