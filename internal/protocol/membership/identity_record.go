package membership

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

// EncodeIdentity returns a verified identity without its public key, for storage that the verifier trusts.
func (l *MemberList) EncodeIdentity(identity *Identity) *wire.SignerRecord {
	record := &wire.SignerRecord{
		Id:            identity.ID,
		Role:          string(identity.Role),
		Company:       l.Members[identity.Member].Name,
		NotBeforeS:    identity.NotBefore.Unix(),
		NotAfterS:     identity.NotAfter.Unix(),
		RootSigned:    identity.RootSigned,
		FirstIssuedS:  identity.FirstIssuedUnix,
		Groups:        identity.Groups,
		OmittedGroups: identity.OmittedGroups,
	}
	for _, fingerprint := range identity.Fingerprints {
		record.Fingerprints = append(record.Fingerprints, fingerprint[:])
	}
	return record
}

// DecodeIdentity is the inverse of EncodeIdentity. It returns nil if the record's company is not a member.
func (l *MemberList) DecodeIdentity(record *wire.SignerRecord, publicKey []byte) *Identity {
	member := l.FindMember(record.GetCompany())
	fingerprints, isValid := ParseFingerprints(record.GetFingerprints())
	if member < 0 || !isValid {
		return nil
	}
	return &Identity{Member: member, Identity: pki.Identity{
		ID:              record.Id,
		Role:            pki.Role(record.Role),
		PublicKey:       publicKey,
		NotBefore:       time.Unix(record.NotBeforeS, 0),
		NotAfter:        time.Unix(record.NotAfterS, 0),
		FirstIssuedUnix: record.FirstIssuedS,
		Fingerprints:    fingerprints,
		RootSigned:      record.RootSigned,
		Groups:          record.Groups,
		OmittedGroups:   record.OmittedGroups,
	}}
}

// ParseFingerprints decodes the fingerprints of one identity.
func ParseFingerprints(fields [][]byte) (fingerprints []wire.Digest, isValid bool) {
	if len(fields) > pki.MaxFingerprintCount || slices.ContainsFunc(fields, func(field []byte) bool { return len(field) != len(wire.Digest{}) }) {
		return nil, false
	}
	fingerprints = make([]wire.Digest, len(fields))
	for index, field := range fields {
		fingerprints[index] = wire.Digest(field)
	}
	return fingerprints, true
}
