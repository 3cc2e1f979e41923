package channel

import (
	"crypto"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/base/redact"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const resumptionDomain wire.Domain = "session-resumption-1"

// ResumptionKey lets a replica recognize a session proof that it has verified, even before a restart
// (R1). A token is an HMAC followed by an encoded ResumedSession. It grants no more than keeping the
// earlier connection open would have.
type ResumptionKey struct {
	redact.Marker
	clusterID wire.Digest
	secret    []byte
}

// DeriveResumptionKey derives the key from a private key that the replica keeps across restarts.
func DeriveResumptionKey(clusterID wire.Digest, privateKey crypto.Signer) (*ResumptionKey, error) {
	encoded, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return nil, fmt.Errorf("derive the resumption key: %w", err)
	}
	secret, err := hkdf.Key(sha256.New, encoded, clusterID[:], string(resumptionDomain), sha256.Size)
	return &ResumptionKey{clusterID: clusterID, secret: secret}, err
}

// computeMAC requires a host key of the size of an Ed25519 key.
func (k *ResumptionKey) computeMAC(
	members *membership.MemberList, chain *wire.CertificateChain, hostKey, session []byte,
) []byte {
	chainDigest, mac := membership.ComputeChainDigest(chain), hmac.New(sha256.New, k.secret)
	for _, field := range [][]byte{members.Digest[:], chainDigest[:], hostKey, session} {
		mac.Write(field)
	}
	return mac.Sum(nil)
}

// IssueToken returns the token for a session proof that the replica has accepted as identity, or nil if
// members is too old to name that identity's company.
func (k *ResumptionKey) IssueToken(
	members *membership.MemberList, chain *wire.CertificateChain, hostKey []byte, identity *membership.Identity,
) []byte {
	if identity.Member >= members.GetMemberCount() {
		return nil
	}
	session := wire.Encode(&wire.ResumedSession{Signer: members.EncodeIdentity(identity), PublicKey: identity.PublicKey})
	return append(k.computeMAC(members, chain, hostKey, session), session...)
}

// ResumeSession is VerifySession for a message with a token that key issued under members. It returns
// nil if the message needs VerifySession.
func (e Exporter) ResumeSession(
	key *ResumptionKey, members *membership.MemberList, verifier *signature.Verifier, message *wire.OpenSession, now time.Time,
) *membership.Identity {
	identity := key.OpenToken(members, message.GetChain(), message.GetHost().GetPublicKey(), message.GetResumptionToken())
	if identity == nil || identity.CheckValidity(now) != nil || !e.VerifyHost(key.clusterID, verifier, message.Host) {
		return nil
	}
	return identity
}

// OpenToken returns the identity of a token that k issued for these arguments, or nil. The caller checks the identity's
// validity, and that the holder of hostKey is at the other end.
func (k *ResumptionKey) OpenToken(
	members *membership.MemberList, chain *wire.CertificateChain, hostKey, token []byte,
) *membership.Identity {
	if len(token) < sha256.Size || len(hostKey) != signature.Ed25519KeySize {
		return nil
	}
	var session wire.ResumedSession
	mac, encoded := token[:sha256.Size], token[sha256.Size:]
	if !hmac.Equal(mac, k.computeMAC(members, chain, hostKey, encoded)) || session.UnmarshalVT(encoded) != nil {
		return nil
	}
	return members.DecodeIdentity(session.Signer, session.PublicKey)
}
