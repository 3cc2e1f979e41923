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
func (k *ResumptionKey) computeMAC(members *membership.MemberList, message *wire.OpenSession, session []byte) []byte {
	chainDigest, mac := membership.ComputeChainDigest(message.Chain), hmac.New(sha256.New, k.secret)
	for _, field := range [][]byte{members.Digest[:], chainDigest[:], message.Host.PublicKey, session} {
		mac.Write(field)
	}
	return mac.Sum(nil)
}

// IssueToken returns the token for a message that VerifySession has accepted as identity, or nil if
// members is too old to name that identity's company.
func (k *ResumptionKey) IssueToken(members *membership.MemberList, message *wire.OpenSession, identity *membership.Identity) []byte {
	if identity.Member >= members.GetMemberCount() {
		return nil
	}
	session := wire.Encode(&wire.ResumedSession{Signer: members.EncodeIdentity(identity), PublicKey: identity.PublicKey})
	return append(k.computeMAC(members, message, session), session...)
}

// ResumeSession is VerifySession for a message with a token that key issued under members. It returns
// nil if the message needs VerifySession.
func (e Exporter) ResumeSession(
	key *ResumptionKey, members *membership.MemberList, verifier *signature.Verifier, message *wire.OpenSession, now time.Time,
) *membership.Identity {
	token := message.GetResumptionToken()
	if len(token) < sha256.Size || len(message.Host.GetPublicKey()) != signature.Ed25519KeySize {
		return nil
	}
	var session wire.ResumedSession
	if !hmac.Equal(token[:sha256.Size], key.computeMAC(members, message, token[sha256.Size:])) || session.UnmarshalVT(token[sha256.Size:]) != nil {
		return nil
	}
	identity := members.DecodeIdentity(session.Signer, session.PublicKey)
	if identity == nil || identity.CheckValidity(now) != nil || !e.verifyHost(key.clusterID, verifier, message.Host) {
		return nil
	}
	return identity
}
