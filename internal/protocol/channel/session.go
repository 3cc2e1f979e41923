// Package channel holds what the two ends of a client connection derive from its TLS exporter value:
// session proofs, their resumption, and the proofs of links. It has no I/O.
package channel

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	sessionDomain wire.Domain = "session-host"
	hostDomain    wire.Domain = "host-connection"
)

// ErrInvalidSession reports a session proof whose signatures do not cover this connection.
var ErrInvalidSession = errors.New("the session's signatures do not cover this connection")

// Exporter is a connection's TLS exporter value, which only its two ends know.
type Exporter []byte

// EndorseHostKey returns a session's signature on the key of its host (R1). Each session signs that key
// once, and the key signs each connection once, so a reconnect costs one signature for any number of sessions.
func EndorseHostKey(clusterID wire.Digest, session membership.Credential, hostKey []byte) []byte {
	return session.Signer.Sign(BuildEndorsementBytes(clusterID, session.Chain, hostKey))
}

// BuildEndorsementBytes returns what a session signs. It covers chain, or a stolen host key would also
// act under each later certificate of the same key.
func BuildEndorsementBytes(clusterID wire.Digest, chain *wire.CertificateChain, hostKey []byte) []byte {
	chainDigest := membership.ComputeChainDigest(chain)
	return wire.BuildSignedBytes(sessionDomain, clusterID, chainDigest[:], hostKey)
}

// SignConnection returns the host key's signature on the connection.
func (e Exporter) SignConnection(clusterID wire.Digest, host signature.Signer) *wire.HostProof {
	return &wire.HostProof{PublicKey: host.GetPublicKey(), Signature: host.Sign(wire.BuildSignedBytes(hostDomain, clusterID, e))}
}

// SignSession returns the message that opens a session on this connection.
func (e Exporter) SignSession(clusterID wire.Digest, session uint32, credential membership.Credential, host signature.Signer) *wire.OpenSession {
	return &wire.OpenSession{
		Session: session, Chain: credential.Chain, Signature: EndorseHostKey(clusterID, credential, host.GetPublicKey()), Host: e.SignConnection(clusterID, host),
	}
}

// VerifySession returns the identity that message proves on this connection. Revocations are
// checked at each read, against the state that answers it. verifier may be nil.
func (e Exporter) VerifySession(
	clusterID wire.Digest, chains membership.ChainVerifier, verifier *signature.Verifier, message *wire.OpenSession, now time.Time,
) (*membership.Identity, error) {
	identity, err := chains.VerifyChain(message.GetChain(), now, pki.RoleWorkload, pki.RoleOperator, pki.RoleIssuer)
	if err != nil {
		return nil, err
	}
	endorsement := BuildEndorsementBytes(clusterID, message.Chain, message.Host.GetPublicKey())
	if !verifier.Verify(identity.PublicKey, endorsement, message.Signature) ||
		!e.VerifyHost(clusterID, verifier, message.Host) {
		return nil, fmt.Errorf("%w: id=%s", ErrInvalidSession, identity.ID)
	}
	return identity, nil
}

// VerifyHost reports whether proof is an Ed25519 key's signature on this connection. verifier may be nil.
func (e Exporter) VerifyHost(clusterID wire.Digest, verifier *signature.Verifier, proof *wire.HostProof) bool {
	return len(proof.GetPublicKey()) == signature.Ed25519KeySize &&
		verifier.Verify(proof.GetPublicKey(), wire.BuildSignedBytes(hostDomain, clusterID, e), proof.GetSignature())
}
