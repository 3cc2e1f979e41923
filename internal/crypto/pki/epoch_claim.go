package pki

import (
	"crypto/ed25519"
	"crypto/x509/pkix"
	"encoding/base64"
	"strconv"
	"strings"

	"github.com/rivenmoor/heptad/internal/wire"
)

// The subject of a signing certificate holds its EpochClaim in organizational units with these prefixes.
const (
	originPrefix      = "origin:"
	epochPrefix       = "epoch:"
	epochNumberPrefix = "epoch-number:"
	generationPrefix  = "generation:"
)

// EpochClaim locates a signing key in the epoch chain, so that an offline verifier can tell whether the keys of a
// quorum belong together (W3). The zero value matches no epoch: it is the claim of a key that only binds channels.
type EpochClaim struct {
	// IsOrigin marks a key of epoch 0, which is certified before that epoch exists. Digest is then that of the
	// restore plan, or zero in a new cluster.
	IsOrigin bool
	// EpochNumber and Digest name the epoch in which the key was requested.
	EpochNumber uint64
	Digest      wire.Digest
	// Generation is the member's key generation while the key is in force.
	Generation uint64
}

func (c EpochClaim) buildUnits() []string {
	digest := base64.RawURLEncoding.EncodeToString(c.Digest[:])
	if c.IsOrigin {
		return []string{originPrefix + digest}
	}
	return []string{
		epochPrefix + digest,
		epochNumberPrefix + strconv.FormatUint(c.EpochNumber, 10),
		generationPrefix + strconv.FormatUint(c.Generation, 10),
	}
}

// IssueOriginKey certifies a signing key for epoch 0. planDigest is zero unless the cluster is restored.
func (a *Authority) IssueOriginKey(
	planDigest wire.Digest, privateKey ed25519.PrivateKey, validity Validity,
) (KeyPair, error) {
	subject := pkix.Name{OrganizationalUnit: EpochClaim{IsOrigin: true, Digest: planDigest}.buildUnits()}
	chain, err := a.issueLeaf(RoleReplicaSigning, "", privateKey[ed25519.SeedSize:], validity, subject)
	return KeyPair{PrivateKey: privateKey, Chain: chain}, err
}

// IssueSigningKey is IssueReplicaKey for a signing key with this claim.
func (a *Authority) IssueSigningKey(
	enrollmentFingerprint wire.Digest, claim EpochClaim, publicKey []byte, validity Validity,
) (*wire.CertificateChain, error) {
	return a.issueLeaf(RoleReplicaSigning, "", publicKey, validity, buildSigningSubject(enrollmentFingerprint, claim))
}

func buildSigningSubject(enrollmentFingerprint wire.Digest, claim EpochClaim) pkix.Name {
	subject := buildLineage(enrollmentFingerprint, nil)
	subject.OrganizationalUnit = append(subject.OrganizationalUnit, claim.buildUnits()...)
	return subject
}

// parseEpochClaim returns nil unless the leaf is a signing certificate with a claim. Those of v0.3.0 and earlier have
// none. A claim with a missing or malformed number becomes the zero claim.
func (c *Chain) parseEpochClaim() *EpochClaim {
	if c.identity.Role != RoleReplicaSigning {
		return nil
	}
	leaf := c.certificates[0]
	if digests := parseLineage(leaf, originPrefix, 1); len(digests) > 0 {
		return &EpochClaim{IsOrigin: true, Digest: digests[0]}
	}
	digests := parseLineage(leaf, epochPrefix, 1)
	if len(digests) == 0 {
		return nil
	}
	epochNumber, hasEpochNumber := parseNumericUnit(leaf.Subject, epochNumberPrefix)
	generation, hasGeneration := parseNumericUnit(leaf.Subject, generationPrefix)
	if !hasEpochNumber || !hasGeneration {
		return &EpochClaim{}
	}
	return &EpochClaim{EpochNumber: epochNumber, Digest: digests[0], Generation: generation}
}

func parseNumericUnit(subject pkix.Name, prefix string) (number uint64, isValid bool) {
	for _, unit := range subject.OrganizationalUnit {
		if encoded, hasPrefix := strings.CutPrefix(unit, prefix); hasPrefix {
			number, err := strconv.ParseUint(encoded, 10, 64)
			return number, err == nil
		}
	}
	return 0, false
}
