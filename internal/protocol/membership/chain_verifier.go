package membership

import (
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

const chainDomain wire.Domain = "chain"

// ChainVerifier is a *MemberList, or a cache in front of one.
type ChainVerifier interface {
	VerifyChain(chain *wire.CertificateChain, now time.Time, roles ...pki.Role) (*Identity, error)
}

// ChainCache is MemberList.VerifyChain with a cache of whole chains and of each member's issuer. It is
// safe for concurrent use.
type ChainCache struct {
	members    *MemberList
	issuers    []pki.IssuerCache
	identities *lru.Cache[wire.Digest, *Identity]
}

// NewChainCache returns a cache of the last capacity chains, or of one if capacity is less.
func (l *MemberList) NewChainCache(capacity int) *ChainCache {
	identities, _ := lru.New[wire.Digest, *Identity](max(1, capacity)) // Fails only for a lesser size.
	return &ChainCache{members: l, issuers: make([]pki.IssuerCache, len(l.Members)), identities: identities}
}

// VerifyChain returns a shared, immutable identity. Its verdict does not depend on the cache: a hit
// counts only while every certificate and the root are valid, and time affects nothing else.
func (c *ChainCache) VerifyChain(chain *wire.CertificateChain, now time.Time, roles ...pki.Role) (*Identity, error) {
	digest := ComputeChainDigest(chain)
	if identity, isCached := c.identities.Get(digest); isCached && identity.CheckValidity(now) == nil &&
		identity.CheckRole(roles...) == nil && pki.IsValidAt(c.members.roots[identity.Member].certificate, now) {
		return identity, nil
	}
	identity, err := c.members.checkStanding(c.members.verifyChain(chain, c.issuers, now, roles))
	if err == nil {
		c.identities.Add(digest, identity)
	}
	return identity, err
}

// VerifyChainOfAnyStanding is that method of MemberList with the cache of issuers. It neither uses nor stores verdicts
// on whole chains.
func (c *ChainCache) VerifyChainOfAnyStanding(
	chain *wire.CertificateChain, now time.Time, roles ...pki.Role,
) (*Identity, error) {
	return c.members.verifyChain(chain, c.issuers, now, roles)
}

// HasChain reports whether the cache holds a verdict on chain.
func (c *ChainCache) HasChain(chain *wire.CertificateChain) bool {
	return c.identities.Contains(ComputeChainDigest(chain))
}

// ComputeChainDigest identifies the certificates of a chain.
func ComputeChainDigest(chain *wire.CertificateChain) wire.Digest {
	var buffer [2 << 10]byte // The usual chain takes no allocation.
	known := CopyChain(chain)
	byteCount := known.SizeVT()
	encoded := slices.Grow(buffer[:0], byteCount)[:byteCount]
	_, _ = known.MarshalToSizedBufferVT(encoded) // A list of byte strings cannot fail.
	return wire.ComputeDigest(chainDomain, encoded)
}

// CopyChain drops unknown fields, which no limit covers.
func CopyChain(chain *wire.CertificateChain) *wire.CertificateChain {
	return &wire.CertificateChain{Certificates: chain.GetCertificates()}
}
