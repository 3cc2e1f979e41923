package state

import (
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ListMemberAuthorities returns the CA of each member's active key. A member without one keeps its entry of previous.
func (m *Machine) ListMemberAuthorities(previous []*wire.MemberAuthority) ([]*wire.MemberAuthority, error) {
	return readLatest(m, func(state *stateView) (authorities []*wire.MemberAuthority, err error) {
		for member, keys := range state.latest.head.Epoch.Keys {
			authority := &wire.MemberAuthority{}
			if chain := state.loadSigningKey(keys.ActiveKey).GetChain().GetCertificates(); len(chain) > 1 {
				certificate, err := pki.ParseCertificate(chain[1])
				if err != nil {
					return nil, err
				}
				fingerprint := pki.ComputeFingerprint(certificate)
				authority.Fingerprint, authority.NotBeforeS = fingerprint[:], certificate.NotBefore.Unix()
			} else if member < len(previous) {
				authority = previous[member].CloneVT()
			}
			key := buildRevocationKey(state.getCompanyName(member), revokedFingerprint, authority.Fingerprint)
			authority.IsRevoked = state.getBytes(key) != nil
			authorities = append(authorities, authority)
		}
		return authorities, nil
	})
}
