package membership

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A member whose last key was revoked votes with an interim key, which its issuer certifies without a quorum (M7).
// The epoch does not list that key, so each signature is followed by its certificate chain. A member can have several
// interim keys in one epoch: quorums count members, and a replica's WAL prevents conflicting votes under any key.

// verifiedInterimKey caches the verification of one member's latest chain.
type verifiedInterimKey struct {
	encodedChain, publicKey []byte
}

// InterimSigner appends an interim key's certificate chain to each of its signatures.
type InterimSigner Credential

// GetPublicKey returns the interim key.
func (s InterimSigner) GetPublicKey() []byte { return s.Signer.GetPublicKey() }

// Sign returns a signature that Epoch.VerifySignature accepts while the member awaits keys.
func (s InterimSigner) Sign(message []byte) []byte {
	return slices.Concat(s.Signer.Sign(message), wire.Encode(s.Chain))
}

// SplitInterimSignature is the inverse of InterimSigner.Sign. Both results alias signed.
func SplitInterimSignature(signed []byte) (plainSignature []byte, chain *wire.CertificateChain, err error) {
	if len(signed) <= ed25519.SignatureSize || len(signed) > wire.MaxMemberSignatureBytes {
		return nil, nil, fmt.Errorf("an interim key's signature has %d bytes, expected %d to %d",
			len(signed), ed25519.SignatureSize+1, wire.MaxMemberSignatureBytes)
	}
	chain = &wire.CertificateChain{}
	if err := wire.DecodeBounded(signed[ed25519.SignatureSize:], chain); err != nil {
		return nil, nil, err
	}
	return signed[:ed25519.SignatureSize], chain, nil
}

// GetAwaitedKey returns what a member's interim key must satisfy, or nil unless its last key was revoked.
func (e *Epoch) GetAwaitedKey(member int) *wire.AwaitedKey { return e.GetMemberKeys(member).AwaitedKey }

// CanVote reports whether a member has an active key, or can obtain an interim key without a quorum.
func CanVote(keys *wire.MemberKeys) bool { return len(keys.ActiveKey) > 0 || keys.AwaitedKey != nil }

// IsVotingKey reports whether the verified identity of a signing key speaks for member in this epoch.
func (e *Epoch) IsVotingKey(member int, identity *Identity) bool {
	awaited := e.GetAwaitedKey(member)
	if awaited == nil {
		activeKey := e.GetActiveKey(member)
		return activeKey != nil && bytes.Equal(identity.PublicKey, activeKey)
	}
	claim := identity.Interim
	if claim == nil || identity.Member != member || !bytes.Equal(claim.BarrierDigest[:], awaited.BarrierDigest) {
		return false
	}
	isRevoked := func(revoked []byte) bool {
		return len(revoked) == len(wire.Digest{}) && slices.Contains(identity.Fingerprints, wire.Digest(revoked))
	}
	// The holder of an expired CA could otherwise sign a leaf with an earlier date.
	hasAuthorityExpired := claim.AuthorityNotAfter.Before(time.Unix(0, awaited.BarrierTimeNs))
	return !hasAuthorityExpired && !slices.ContainsFunc(awaited.RevokedFingerprints, isRevoked) &&
		IsTrustedAuthority(awaited.AuthorityLimit, identity.RootSigned)
}

// IsTrustedAuthority reports whether a restore's limit, which may be nil, lets authority certify a replica (C5).
func IsTrustedAuthority(limit *wire.AuthorityLimit, authority *wire.RootSigned) bool {
	notBeforeS := authority.GetNotBeforeS()
	isDescribed := notBeforeS != 0 && notBeforeS == limit.GetDescribedNotBeforeS()
	isAuthority := func(named []byte) bool { return bytes.Equal(named, authority.GetFingerprint()) }
	return limit == nil || notBeforeS > limit.EarlierNotBeforeS || isDescribed ||
		slices.ContainsFunc(limit.NamedFingerprints, isAuthority)
}

// ResolveSigningKey returns the key that must verify a member's signature in this epoch, and the Ed25519 signature.
// The result depends on no clock, so all replicas agree on each quorum certificate.
func (e *Epoch) ResolveSigningKey(member int, signed []byte) (publicKey, plainSignature []byte, err error) {
	if activeKey := e.GetActiveKey(member); activeKey != nil {
		return activeKey, signed, nil
	}
	if e.GetAwaitedKey(member) == nil {
		return nil, nil, errors.New("the member has no key")
	}
	plainSignature, chain, err := SplitInterimSignature(signed)
	if err != nil {
		return nil, nil, err
	}
	encodedChain := signed[len(plainSignature):]
	if cached := e.interimKeys[member].Load(); cached != nil && bytes.Equal(cached.encodedChain, encodedChain) {
		return cached.publicKey, plainSignature, nil
	}
	identity, err := e.VerifySigningChainAtIssuance(chain)
	if err != nil {
		return nil, nil, err
	}
	if !e.IsVotingKey(member, identity) {
		return nil, nil, errors.New("the certificate names another member or barrier, or a revoked or expired CA")
	}
	if err := CheckEpochClaim(identity, e.ClusterID, e.Keys); err != nil {
		return nil, nil, err
	}
	e.interimKeys[member].Store(&verifiedInterimKey{bytes.Clone(encodedChain), identity.PublicKey})
	return identity.PublicKey, plainSignature, nil
}

// IdentifySigner verifies a replica's signature without an epoch, and returns its key's identity. chain certifies
// that key, and may be nil for an interim key, whose signature has its own.
func (l *MemberList) IdentifySigner(message, signed []byte, chain *wire.CertificateChain) (*Identity, error) {
	if plainSignature, ownChain, err := SplitInterimSignature(signed); err == nil {
		signed, chain = plainSignature, ownChain
	}
	identity, err := l.VerifySigningChainAtIssuance(chain)
	if err != nil {
		return nil, err
	}
	if !signature.Verify(identity.PublicKey, message, signed) {
		return nil, fmt.Errorf("a signature is not valid under the key of %s", identity.ID)
	}
	return identity, nil
}
