package membership

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// An offline verifier takes the epoch from the file, so a forger chooses it (W3). Each signing certificate therefore
// has an epoch claim: a vector clock with the key state of every member in the epoch in which the key was requested.
// An epoch satisfies a claim if no member's state precedes the claimed one, and the key's own member is in exactly
// the state for which the key was requested. If one key was retired before another was requested, no epoch satisfies
// both claims.

// ErrEpochClaim reports a signing key whose certificate shows that it cannot be in force in an epoch.
var ErrEpochClaim = errors.New("the epoch contradicts a signing certificate")

// BuildClaim returns the claim of a signing key that is requested in this epoch.
func (e *Epoch) BuildClaim() *wire.EpochClaim {
	claim := &wire.EpochClaim{ClusterId: bytes.Clone(e.ClusterID[:])}
	for _, keys := range e.Keys {
		claim.Members = append(claim.Members, buildKeyState(keys))
	}
	return claim
}

func buildKeyState(keys *wire.MemberKeys) *wire.KeyState {
	state := &wire.KeyState{Generation: keys.Generation, AwaitedSinceEpoch: keys.AwaitedKey.GetFirstEpoch()}
	for _, key := range [][]byte{keys.ActiveKey, keys.StandbyKey} {
		if len(key) > 0 {
			state.KeyPrefixes = append(state.KeyPrefixes, binary.BigEndian.Uint32(key))
		}
	}
	return state
}

// canFollow reports whether a member's key state can be later, or the same, in a later epoch. Within a generation
// keys are only removed, and each revocation of interim keys increases AwaitedSinceEpoch.
func canFollow(later, earlier *wire.KeyState) bool {
	order := cmp.Or(
		cmp.Compare(later.Generation, earlier.Generation),
		cmp.Compare(later.AwaitedSinceEpoch, earlier.AwaitedSinceEpoch),
	)
	if order != 0 {
		return order > 0
	}
	isAdded := func(prefix uint32) bool { return !slices.Contains(earlier.KeyPrefixes, prefix) }
	return !slices.ContainsFunc(later.KeyPrefixes, isAdded)
}

// PrecedesRevocation reports whether the key with claim was requested before a revocation of one of member's keys.
// replaced is the member's entry just before that key's installation. The cause of the revocation may have exposed it.
func PrecedesRevocation(claim *wire.EpochClaim, member int, replaced *wire.MemberKeys) bool {
	return member < len(claim.GetMembers()) && !claim.Members[member].EqualVT(buildKeyState(replaced))
}

// CheckEpochClaim checks that an epoch with this clusterID and these keys satisfies the claim of signer, whose key
// is in force in it. The check then also passes in each later epoch until that key is retired. A certificate of
// v0.3.0 or earlier has no claim, and passes.
func CheckEpochClaim(signer *Identity, clusterID wire.Digest, keys []*wire.MemberKeys) error {
	if signer.EpochClaim == nil {
		return nil
	}
	if err := checkEpochClaim(signer, clusterID, keys); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrEpochClaim, signer.ID, err)
	}
	return nil
}

func checkEpochClaim(signer *Identity, clusterID wire.Digest, keys []*wire.MemberKeys) error {
	claim := signer.EpochClaim
	var generation, awaitedSinceEpoch uint64
	switch {
	case len(claim.OriginDigest) > 0 && signer.Interim == nil: // A key of a genesis record has generation 0.
	case !bytes.Equal(claim.ClusterId, clusterID[:]) || signer.Member >= len(claim.Members):
		return errors.New("the key only binds channels, or belongs to another cluster")
	case signer.Interim != nil:
		own := claim.Members[signer.Member]
		generation, awaitedSinceEpoch = own.Generation, own.AwaitedSinceEpoch
	default:
		generation = claim.Members[signer.Member].Generation + 1
	}
	own := buildKeyState(keys[signer.Member])
	if own.Generation != generation || own.AwaitedSinceEpoch != awaitedSinceEpoch {
		return fmt.Errorf("generation=%d awaited_since_epoch=%d, expected %d and %d",
			own.Generation, own.AwaitedSinceEpoch, generation, awaitedSinceEpoch)
	}
	if len(keys) < len(claim.Members) {
		return fmt.Errorf("member_count=%d, expected at least %d", len(keys), len(claim.Members))
	}
	for member, claimed := range claim.Members {
		if !canFollow(buildKeyState(keys[member]), claimed) {
			return fmt.Errorf("a key of member=%d generation=%d was retired before this one was requested",
				member, keys[member].Generation)
		}
	}
	return nil
}

// hasOriginClaim reports whether a key's certificate is for the genesis record with this restore plan, or has no claim.
func hasOriginClaim(signer *Identity, planDigest wire.Digest) bool {
	claim := signer.EpochClaim
	return claim == nil || (bytes.Equal(claim.OriginDigest, planDigest[:]) && len(claim.Members) == 0)
}
