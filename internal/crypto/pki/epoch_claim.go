package pki

import (
	"crypto/ed25519"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/base64"

	"github.com/rivenmoor/heptad/internal/wire"
)

// dnQualifierType is the subject attribute that holds a signing certificate's wire.EpochClaim, in base64. Unlike an
// organizational unit, it has no length limit in RFC 5280.
var dnQualifierType = asn1.ObjectIdentifier{2, 5, 4, 46}

// IssueOriginKey certifies a signing key for a genesis record. planDigest is zero unless the cluster is restored.
func (a *Authority) IssueOriginKey(
	planDigest wire.Digest, privateKey ed25519.PrivateKey, validity Validity,
) (KeyPair, error) {
	subject := addEpochClaim(pkix.Name{}, &wire.EpochClaim{OriginDigest: planDigest[:]})
	chain, err := a.issueLeaf(RoleReplicaSigning, "", privateKey[ed25519.SeedSize:], validity, subject)
	return KeyPair{PrivateKey: privateKey, Chain: chain}, err
}

// IssueSigningKey is IssueReplicaKey for a signing key. claim is nil only for a key of v0.3.0 or earlier.
func (a *Authority) IssueSigningKey(
	enrollmentFingerprint wire.Digest, claim *wire.EpochClaim, publicKey []byte, validity Validity,
) (*wire.CertificateChain, error) {
	subject := addEpochClaim(buildLineage(enrollmentFingerprint, nil), claim)
	return a.issueLeaf(RoleReplicaSigning, "", publicKey, validity, subject)
}

func addEpochClaim(subject pkix.Name, claim *wire.EpochClaim) pkix.Name {
	if claim != nil {
		versioned := claim.CloneVT()
		versioned.FormatVersion = wire.FormatVersion
		value := base64.StdEncoding.EncodeToString(wire.Encode(versioned))
		subject.ExtraNames = append(subject.ExtraNames, pkix.AttributeTypeAndValue{Type: dnQualifierType, Value: value})
	}
	return subject
}

// parseEpochClaim returns nil unless the leaf is a signing certificate with a claim. A malformed claim becomes the
// empty one, which matches no epoch: earlier releases ignore the attribute, so it must not invalidate the chain.
func (c *Chain) parseEpochClaim() *wire.EpochClaim {
	if c.identity.Role != RoleReplicaSigning {
		return nil
	}
	for _, attribute := range c.certificates[0].Subject.Names {
		if !attribute.Type.Equal(dnQualifierType) {
			continue
		}
		value, _ := attribute.Value.(string)
		encoded, err := base64.StdEncoding.DecodeString(value)
		claim := &wire.EpochClaim{}
		if err != nil || wire.DecodeVersioned(encoded, claim) != nil || len(claim.Members) > wire.MaxMemberCount {
			return &wire.EpochClaim{}
		}
		return claim
	}
	return nil
}
