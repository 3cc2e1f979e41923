package restore

import (
	"bytes"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// minReturnStepCount counts an addition and a promotion. The removal before them may be part of another promotion.
const minReturnStepCount = 2

// FindReturns returns, by member, the voters of source that were removed and added again before latest, a list that
// includes it. A return leaves no trace in the member's entry, and the steps may be lost. So the basis is attested if
// the lists prove the return, and unverified if they differ by enough unexplained steps for one.
func FindReturns(source, latest *membership.MemberList) map[int]wire.TrustBasis {
	returns := map[int]wire.TrustBasis{}
	if !latest.Includes(source) {
		return returns
	}
	stepCounts, spareCount, hasPromotion := make([]int, len(latest.Members)), int(latest.Version-source.Version), false
	for member := range latest.Members {
		stepCounts[member] = countMinSteps(source, latest, member)
		switch {
		case !source.IsVoter(member):
			hasPromotion = hasPromotion || (stepCounts[member] > 0 && !latest.IsCandidate(member))
		case latest.IsCandidate(member):
			returns[member] = wire.TrustBasis_TRUST_BASIS_ATTESTED
		case latest.IsVoter(member) && wasCandidate(source, latest, member):
			returns[member], stepCounts[member] = wire.TrustBasis_TRUST_BASIS_ATTESTED, minReturnStepCount
			hasPromotion = true
		}
		spareCount -= stepCounts[member]
	}
	requiredCount := minReturnStepCount
	if !hasPromotion {
		requiredCount++
	}
	for member, stepCount := range stepCounts {
		_, isProved := returns[member]
		if !isProved && source.IsVoter(member) && latest.IsVoter(member) && spareCount+stepCount >= requiredCount {
			returns[member] = wire.TrustBasis_TRUST_BASIS_UNVERIFIED
		}
	}
	return returns
}

// countMinSteps returns a lower bound of the steps between the lists that name member.
func countMinSteps(source, latest *membership.MemberList, member int) (stepCount int) {
	before, after := &wire.Member{Standing: wire.Standing_STANDING_REMOVED}, latest.Members[member]
	if member < len(source.Members) {
		before = source.Members[member]
	}
	switch {
	case before.EqualVT(after), (source.IsVoter(member) || before.IsExpelled) && latest.IsRemoved(member):
		return 0
	case before.Standing == wire.Standing_STANDING_REMOVED && !latest.IsCandidate(member):
		return minReturnStepCount
	case !source.IsVoter(member) || !latest.IsVoter(member):
		return 1
	}
	if !bytes.Equal(before.RootCertificate, after.RootCertificate) {
		stepCount++
	}
	if before.ClientAddress != after.ClientAddress || before.PeerAddress != after.PeerAddress {
		stepCount++
	}
	return stepCount
}

// wasCandidate reports whether the digest of a version between the lists is that of a list with member as a candidate.
// It tries only the other members' entries of source and of latest.
func wasCandidate(source, latest *membership.MemberList, member int) bool {
	candidate := latest.Members[member].CloneVT()
	candidate.Standing = wire.Standing_STANDING_CANDIDATE
	for _, others := range []*membership.MemberList{source, latest} {
		entries := slices.Clone(others.Members)
		entries[member] = candidate
		for version := source.Version + 1; version < latest.Version; version++ {
			previous := membership.MemberList{Version: version - 1, EarlierDigests: latest.EarlierDigests[:version-1]}
			copy(previous.Digest[:], latest.EarlierDigests[version-1])
			list, err := previous.BuildNextList(entries)
			if err == nil && bytes.Equal(list.Digest[:], latest.EarlierDigests[version]) {
				return true
			}
		}
	}
	return false
}
