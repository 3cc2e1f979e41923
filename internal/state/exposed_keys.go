package state

import (
	"sort"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// hasExposedKeys reports whether the member's pair was requested before a revocation, and installed after it. It needs
// only the state, so it also holds after a restart or a snapshot transfer.
func (s *stateView) hasExposedKeys(member int) bool {
	latest := s.latest.head.Epoch
	keys := latest.GetMemberKeys(member)
	chain, err := pki.ParseChain(s.loadSigningKey(keys.ActiveKey).GetChain())
	if err != nil || keys.Generation == 0 {
		return false
	}
	loadKeys := func(age uint64) *wire.MemberKeys {
		var epoch wire.Epoch
		if age > latest.Number || !s.loadRecord(buildEpochKey(latest.Number-age), &epoch) || member >= len(epoch.Keys) {
			return nil
		}
		return epoch.Keys[member]
	}
	isEarlier := func(age int) bool { return loadKeys(uint64(age)).GetGeneration() < keys.Generation }
	maxAge := 1
	for !isEarlier(maxAge) { // The installation is usually a few epochs old.
		maxAge *= 2
	}
	replaced := loadKeys(uint64(sort.Search(maxAge, isEarlier)))
	return replaced != nil && membership.PrecedesRevocation(chain.GetUnverifiedIdentity().EpochClaim, member, replaced)
}
