package operation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ErrInvalidEpochChain reports a file whose epochs do not show that its signers' keys belong together.
var ErrInvalidEpochChain = errors.New("invalid epoch chain")

// Signers holds the verified identities behind a quorum's signatures.
type Signers []*membership.Identity

// FindChainStart returns the number of the earliest epoch that a file signed in epoch must carry.
func (s Signers) FindChainStart(epoch *membership.Epoch) uint64 {
	number := epoch.Number
	for _, signer := range s {
		if claim := signer.EpochClaim; claim != nil && !claim.IsOrigin {
			number = min(number, claim.EpochNumber)
		}
	}
	return number
}

// ListUnbound returns the companies whose certificates have no epoch claim, like those of v0.3.0 and earlier.
// Offline, such a key can be from any time.
func (s Signers) ListUnbound(members *membership.MemberList) (companies []string) {
	for _, signer := range s {
		if signer.EpochClaim == nil {
			companies = append(companies, members.Members[signer.Member].Name)
		}
	}
	return companies
}

// VerifyEpochChain checks that predecessors, oldest first, lead to epoch through every epoch that a signer's
// certificate names, and that no signer's key is retired on the way (W3).
//
// A forger can invent the epochs after the latest named one, but neither that one nor its predecessors. Generations
// never decrease, so none of the keys had been retired in that real epoch. Each certificate, and nothing that the
// file's author can omit, decides whether its key is checked.
func (s Signers) VerifyEpochChain(predecessors [][]byte, epoch *membership.Epoch) error {
	chain, err := decodeEpochChain(predecessors, epoch)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidEpochChain, err)
	}
	origins := map[wire.Digest]bool{}
	for _, signer := range s {
		if signer.EpochClaim == nil {
			continue
		}
		if signer.EpochClaim.IsOrigin {
			origins[signer.EpochClaim.Digest] = true
		}
		if err := verifyClaim(chain, signer); err != nil {
			return fmt.Errorf("%w: member=%d: %w", ErrInvalidEpochChain, signer.Member, err)
		}
	}
	if len(origins) > 1 {
		return fmt.Errorf("%w: the keys of epoch 0 are from %d different restores", ErrInvalidEpochChain, len(origins))
	}
	return nil
}

// chainedEpoch is decoded without its member list, because a member's index never changes.
type chainedEpoch struct {
	*wire.Epoch
	digest wire.Digest
}

// getMemberKeys returns nil if the member joined later.
func (e chainedEpoch) getMemberKeys(member int) *wire.MemberKeys {
	if member >= len(e.Keys) {
		return nil
	}
	return e.Keys[member]
}

func decodeEpochChain(predecessors [][]byte, last *membership.Epoch) (chain []chainedEpoch, err error) {
	for index, encoded := range append(slices.Clip(predecessors), last.Encoded) {
		epoch := chainedEpoch{&wire.Epoch{}, membership.ComputeEpochDigest(encoded)}
		if err := wire.DecodeVersioned(encoded, epoch.Epoch); err != nil {
			return nil, err
		}
		if !bytes.Equal(epoch.ClusterId, last.ClusterID[:]) || len(epoch.Keys) > len(last.Keys) {
			return nil, fmt.Errorf("epoch=%d belongs to another cluster", epoch.Number)
		}
		if index > 0 {
			previous := chain[index-1]
			if epoch.Number != previous.Number+1 || !bytes.Equal(epoch.PreviousEpochDigest, previous.digest[:]) {
				return nil, fmt.Errorf("epoch=%d does not extend epoch=%d", epoch.Number, previous.Number)
			}
		}
		chain = append(chain, epoch)
	}
	return chain, nil
}

// verifyClaim checks that the signer's key is pending, and then in force, from the named epoch to the end of chain.
func verifyClaim(chain []chainedEpoch, signer *membership.Identity) error {
	claim := signer.EpochClaim
	if !claim.IsOrigin {
		start := slices.IndexFunc(chain, func(epoch chainedEpoch) bool { return epoch.digest == claim.Digest })
		if start < 0 || start == len(chain)-1 || chain[start].Number != claim.EpochNumber {
			return fmt.Errorf("its certificate names epoch=%d digest=%s, which does not precede the file's epoch",
				claim.EpochNumber, claim.Digest)
		}
		chain = chain[start+1:]
	}
	var generation uint64
	for _, epoch := range chain {
		keys := epoch.getMemberKeys(signer.Member)
		if keys.GetGeneration() < generation {
			return fmt.Errorf("its generation decreases in epoch=%d", epoch.Number)
		}
		generation = keys.GetGeneration()
		if generation == claim.Generation && !isInForce(keys, signer) {
			return fmt.Errorf("its key is not in force in epoch=%d", epoch.Number)
		}
	}
	if generation != claim.Generation {
		return fmt.Errorf("it has generation=%d, but its certificate has generation=%d", generation, claim.Generation)
	}
	return nil
}

func isInForce(keys *wire.MemberKeys, signer *membership.Identity) bool {
	if signer.Interim != nil {
		return bytes.Equal(keys.GetAwaitedKey().GetBarrierDigest(), signer.Interim.BarrierDigest[:])
	}
	return bytes.Equal(keys.GetActiveKey(), signer.PublicKey) || bytes.Equal(keys.GetStandbyKey(), signer.PublicKey)
}
