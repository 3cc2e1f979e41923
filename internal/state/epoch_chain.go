package state

import (
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// hasInstallableClaims reports whether the verified chains of a member's next keys will verify in a file (W3).
// A Byzantine member could otherwise invalidate every receipt file and backup that it signs. A chain of an earlier
// release has no claim, and passes.
func (e *executor) hasInstallableClaims(member int, chains ...*wire.CertificateChain) bool {
	for _, encoded := range chains {
		chain, err := pki.ParseChain(encoded)
		if err != nil {
			return false
		}
		if claim := chain.GetUnverifiedIdentity().EpochClaim; claim != nil && !e.isRotationClaim(member, *claim) {
			return false
		}
	}
	return true
}

// isRotationClaim reports whether claim names the member's next generation, and an epoch of its current one.
func (e *executor) isRotationClaim(member int, claim pki.EpochClaim) bool {
	var named wire.Epoch
	key := buildEpochKey(claim.EpochNumber)
	encoded := e.getBytes(key)
	if encoded == nil || !e.decodeRecord(key, encoded, &named) || member >= len(named.Keys) {
		return false
	}
	generation := e.keys[member].Generation
	return named.Keys[member].Generation == generation && claim == pki.EpochClaim{
		EpochNumber: named.Number, Digest: membership.ComputeEpochDigest(encoded), Generation: generation + 1,
	}
}

// listPredecessors returns at most maxCount encoded epochs before number, latest first. A page ends once it has
// wire.FullAnswerBytes.
func (q *queryEvaluator) listPredecessors(number, maxCount uint64) (page [][]byte) {
	byteCount := 0
	for distance := uint64(1); distance <= min(number, maxCount) && byteCount < wire.FullAnswerBytes; distance++ {
		encoded := q.getBytes(buildEpochKey(number - distance))
		if encoded == nil {
			break
		}
		page = append(page, encoded)
		byteCount += len(encoded)
	}
	return page
}
