package state

import (
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

const maxScannedRevocationCount = 256

// ListMemberAuthorities returns the CA of each member's active key. A member without one keeps its entry of previous.
// A revoked certificate may be a later CA, so each one raises NotBeforeS to the present.
func (m *Machine) ListMemberAuthorities(previous []*wire.MemberAuthority) ([]*wire.MemberAuthority, error) {
	return readLatest(m, func(state *stateView) (authorities []*wire.MemberAuthority, err error) {
		for member, keys := range state.latest.head.Epoch.Keys {
			authority, company := &wire.MemberAuthority{}, state.getCompanyName(member)
			if member < len(previous) {
				authority = previous[member].CloneVT()
			}
			if chain := state.loadSigningKey(keys.ActiveKey).GetChain().GetCertificates(); len(chain) > 1 {
				certificate, err := pki.ParseCertificate(chain[1])
				if err != nil {
					return nil, err
				}
				fingerprint := pki.ComputeFingerprint(certificate)
				authority.Fingerprint = fingerprint[:]
				authority.NotBeforeS = max(authority.NotBeforeS, certificate.NotBefore.Unix())
			}
			if state.hasRevokedCertificateAfter(company, authority.CheckedSequence) {
				latestNs := state.latest.head.Time + 2*m.genesis.Message.Parameters.MaxClockSkewNs // See O8.
				authority.NotBeforeS = max(authority.NotBeforeS, latestNs/int64(time.Second)+1)
			}
			authority.CheckedSequence = state.loadCompany(company).GetInvalidationSequence()
			key := buildRevocationKey(company, revokedFingerprint, authority.Fingerprint)
			authority.IsRevoked = state.getBytes(key) != nil || state.isAuthorityExcluded(member, authority)
			authorities = append(authorities, authority)
		}
		return authorities, nil
	})
}

// hasRevokedCertificateAfter scans only if the company's record has changed after sequence. No quota pays for that
// scan, so with more than maxScannedRevocationCount records it assumes that the change was such a revocation.
func (r *recordReader) hasRevokedCertificateAfter(company string, sequence uint64) (isFound bool) {
	if r.loadCompany(company).GetInvalidationSequence() <= sequence {
		return false
	}
	start, scannedCount := buildRevocationKey(company, revokedFingerprint, ""), 0
	r.scanRange(start, buildPrefixEnd(start), func(key, value []byte) bool {
		var record wire.RevocationRecord
		scannedCount++
		isFound = scannedCount > maxScannedRevocationCount ||
			r.decodeRecord(key, value, &record) && record.Sequence > sequence
		return !isFound
	})
	return isFound
}
