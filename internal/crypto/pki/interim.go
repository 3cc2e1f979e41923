package pki

import (
	"encoding/base64"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

const barrierPrefix = "barrier:"

// InterimClaim is what the certificate of an interim signing key asserts besides its identity (M7).
type InterimClaim struct {
	// BarrierDigest names the block that revoked the member's previous key. Nobody knew it earlier, so no
	// certificate from before that revocation can name it.
	BarrierDigest wire.Digest
	// AuthorityNotAfter is the expiry of the last certificate of the chain, which the root has signed.
	AuthorityNotAfter time.Time
}

// IssueInterimKey is IssueSigningKey for a key that votes after this barrier without being in the log.
func (a *Authority) IssueInterimKey(
	enrollmentFingerprint, barrierDigest wire.Digest, claim *wire.EpochClaim, publicKey []byte, validity Validity,
) (*wire.CertificateChain, error) {
	subject := addEpochClaim(buildLineage(enrollmentFingerprint, nil), claim)
	unit := barrierPrefix + base64.RawURLEncoding.EncodeToString(barrierDigest[:])
	subject.OrganizationalUnit = append(subject.OrganizationalUnit, unit)
	return a.issueLeaf(RoleReplicaSigning, "", publicKey, validity, subject)
}

// parseInterimClaim returns nil unless the leaf certifies an interim signing key.
func (c *Chain) parseInterimClaim() *InterimClaim {
	if c.identity.Role != RoleReplicaSigning {
		return nil
	}
	digests := parseLineage(c.certificates[0], barrierPrefix, 1)
	if len(digests) == 0 {
		return nil
	}
	return &InterimClaim{BarrierDigest: digests[0], AuthorityNotAfter: c.certificates[len(c.certificates)-1].NotAfter}
}
