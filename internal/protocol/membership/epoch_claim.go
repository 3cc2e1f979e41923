package membership

import "github.com/rivenmoor/heptad/internal/crypto/pki"

// BuildRotationClaim returns the claim of the signing keys that a member requests in this epoch (M5).
func (e *Epoch) BuildRotationClaim(member int) pki.EpochClaim {
	return pki.EpochClaim{EpochNumber: e.Number, Digest: e.Digest, Generation: e.GetMemberKeys(member).Generation + 1}
}

// BuildInterimClaim returns the claim of the interim keys of a member that awaits a key in this epoch (M7).
func (e *Epoch) BuildInterimClaim(member int) pki.EpochClaim {
	keys := e.GetMemberKeys(member)
	claim := pki.EpochClaim{EpochNumber: keys.AwaitedKey.GetBarrierEpochNumber(), Generation: keys.Generation}
	copy(claim.Digest[:], keys.AwaitedKey.GetBarrierEpochDigest())
	return claim
}
