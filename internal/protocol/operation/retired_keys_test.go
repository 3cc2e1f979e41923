package operation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// votingKey is a key with its member's state in one epoch in which it voted.
type votingKey struct {
	pkitest.Key
	state        *wire.MemberKeys
	requestEpoch uint64
}

// keyHistory builds an epoch chain of four members, whose first three are a quorum, and records each voting key.
type keyHistory struct {
	*pkitest.Cluster
	t           require.TestingT
	epochs      []*membership.Epoch
	votingKeys  [3][]votingKey
	standbyKeys [3]pkitest.Key
}

func newKeyHistory(t require.TestingT) *keyHistory {
	cluster := pkitest.NewCluster(pkitest.Options{MemberCount: 4})
	history := &keyHistory{Cluster: cluster, t: t, epochs: []*membership.Epoch{cluster.Genesis.Epoch}}
	history.rotateAllKeys()
	return history
}

func (h *keyHistory) getEpoch() *membership.Epoch { return h.epochs[len(h.epochs)-1] }

func (h *keyHistory) getKey(member int) votingKey {
	return h.votingKeys[member][len(h.votingKeys[member])-1]
}

func (h *keyHistory) startEpoch(key votingKey) {
	epoch, member := h.getEpoch(), key.Identity.Member
	keys := slices.Clone(epoch.Keys)
	keys[member] = key.state
	next, err := epoch.BuildNext(epoch.Number+1, wire.Digest{}, epoch.MemberList, keys)
	require.NoError(h.t, err)
	h.epochs, h.votingKeys[member] = append(h.epochs, next), append(h.votingKeys[member], key)
}

func (h *keyHistory) issueKey(member int, claim *wire.EpochClaim, generation uint64) votingKey {
	key := h.Companies[member].IssueSigningKey(claim, h.Time, time.Hour)
	return votingKey{key, &wire.MemberKeys{ActiveKey: key.Identity.PublicKey, Generation: generation}, h.getEpoch().Number}
}

func (h *keyHistory) rotateKeys(member int) {
	claim, generation := h.getEpoch().BuildClaim(), h.getEpoch().Keys[member].Generation+1
	active, standby := h.issueKey(member, claim, generation), h.issueKey(member, claim, generation)
	active.state.StandbyKey, h.standbyKeys[member] = standby.Identity.PublicKey, standby.Key
	h.startEpoch(active)
}

func (h *keyHistory) rotateAllKeys() {
	for member := range h.votingKeys {
		h.rotateKeys(member)
	}
}

func (h *keyHistory) revokeKey(member int) {
	epoch, revoked := h.getEpoch(), h.getKey(member)
	state := &wire.MemberKeys{Generation: revoked.state.Generation, ActiveKey: revoked.state.StandbyKey}
	if state.ActiveKey != nil {
		h.startEpoch(votingKey{h.standbyKeys[member], state, revoked.requestEpoch})
		return
	}
	barrier, claim := epoch.Digest, epoch.BuildClaim()
	state.AwaitedKey = &wire.AwaitedKey{BarrierDigest: barrier[:], FirstEpoch: epoch.Number + 1}
	claim.Members[member] = &wire.KeyState{Generation: state.Generation, AwaitedSinceEpoch: epoch.Number + 1}
	h.startEpoch(votingKey{h.Companies[member].IssueInterimKey(barrier, claim, h.Time), state, epoch.Number + 1})
}

// findLastEpoch returns the number of the last epoch in which key voted.
func (h *keyHistory) findLastEpoch(key votingKey) (number uint64) {
	for _, epoch := range h.epochs {
		if epoch.IsVotingKey(key.Identity.Member, key.Identity) {
			number = epoch.Number
		}
	}
	return number
}

// verifyCheckpoint signs a checkpoint in an invented epoch that lists signers, and verifies the certificate.
func (h *keyHistory) verifyCheckpoint(signers ...votingKey) error {
	current, stateDigest := h.getEpoch(), wire.Digest{1}
	keys := slices.Clone(current.Keys)
	for member, key := range signers {
		keys[member] = key.state
	}
	forged, err := current.BuildNext(1, wire.Digest{2}, current.MemberList, keys)
	require.NoError(h.t, err)
	certificate := &wire.CheckpointCertificate{MemberList: current.MemberList.Encoded, Epoch: forged.Encoded}
	for member, key := range signers {
		signer := key.Signer
		if key.state.AwaitedKey != nil {
			signer = membership.InterimSigner(key.Credential)
		}
		signature := signer.Sign(operation.BuildCheckpointBytes(forged, 2, stateDigest))
		signed := &wire.MemberSignature{Member: uint32(member), Signature: signature}
		certificate.Signatures = append(certificate.Signatures, signed)
		certificate.Chains = append(certificate.Chains, key.Chain)
	}
	_, err = operation.VerifyCheckpointCertificate(certificate, current.ClusterID, current.MemberList, 2, stateDigest)
	return err
}

func TestKeysOfUnrelatedEpochsCertifyNoCheckpoint(t *testing.T) {
	history := newKeyHistory(t)
	var signers []votingKey
	for member := range history.votingKeys {
		require.NoError(t, history.verifyCheckpoint(history.getKey(0), history.getKey(1), history.getKey(2)))
		signers = append(signers, history.getKey(member))
		history.rotateAllKeys()
	}
	require.ErrorIs(t, history.verifyCheckpoint(signers...), membership.ErrEpochClaim)
	for generation := range uint64(5) {
		for _, signer := range signers {
			signer.state.Generation = generation
		}
		require.ErrorIs(t, history.verifyCheckpoint(signers...), membership.ErrEpochClaim)
	}
}

func TestKeysCertifyCheckpointExactlyIfTheyCoexisted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history := newKeyHistory(t)
		for range rapid.IntRange(0, 16).Draw(t, "change_count") {
			member := rapid.IntRange(0, 2).Draw(t, "member")
			if rapid.IntRange(0, 3).Draw(t, "change") == 3 {
				history.rotateKeys(member)
			} else {
				history.revokeKey(member)
			}
		}
		for range 10 {
			var signers []votingKey
			firstCommonEpoch, lastCommonEpoch := uint64(0), history.getEpoch().Number
			for _, keys := range history.votingKeys {
				key := keys[rapid.IntRange(0, len(keys)-1).Draw(t, "key_index")]
				key.state = key.state.CloneVT()
				signers = append(signers, key)
				firstCommonEpoch = max(firstCommonEpoch, key.requestEpoch)
				lastCommonEpoch = min(lastCommonEpoch, history.findLastEpoch(key))
			}
			if firstCommonEpoch <= lastCommonEpoch {
				require.NoError(t, history.verifyCheckpoint(signers...))
				continue
			}
			require.Error(t, history.verifyCheckpoint(signers...))
			// The forger also chooses the states: each key gets that of its member in a drawn epoch.
			epoch := history.epochs[rapid.IntRange(0, len(history.epochs)-1).Draw(t, "epoch")]
			for member, key := range signers {
				key.state.Generation = epoch.Keys[member].Generation
				if awaited := epoch.GetAwaitedKey(member); awaited != nil && key.state.AwaitedKey != nil {
					key.state.AwaitedKey.FirstEpoch = awaited.FirstEpoch
				} else {
					key.state.ActiveKey, key.state.StandbyKey, key.state.AwaitedKey = key.Identity.PublicKey, nil, nil
				}
			}
			require.Error(t, history.verifyCheckpoint(signers...))
		}
	})
}

func TestKeyThatNeverVotedInTheClusterCertifiesNoCheckpoint(t *testing.T) {
	history := newKeyHistory(t)
	foreignClaim := history.getEpoch().BuildClaim()
	foreignClaim.ClusterId[0]++
	for name, claim := range map[string]*wire.EpochClaim{
		"binding key":     {},
		"other cluster":   foreignClaim,
		"never installed": history.epochs[0].BuildClaim(),
		"genesis key":     {OriginDigest: make([]byte, len(wire.Digest{}))},
	} {
		for generation := range uint64(3) {
			err := history.verifyCheckpoint(history.issueKey(0, claim, generation), history.getKey(1), history.getKey(2))
			require.ErrorIs(t, err, membership.ErrEpochClaim, name)
		}
	}
}

func TestKeysOfDifferentGenesisRecordsCertifyNoCheckpoint(t *testing.T) {
	history := newKeyHistory(t)
	issueKey := func(member int, planDigest wire.Digest) votingKey {
		return history.issueKey(member, &wire.EpochClaim{OriginDigest: planDigest[:]}, 0)
	}
	first, second := issueKey(0, wire.Digest{1}), issueKey(1, wire.Digest{1})
	require.NoError(t, history.verifyCheckpoint(first, second, issueKey(2, wire.Digest{1})))
	require.ErrorIs(t, history.verifyCheckpoint(first, second, issueKey(2, wire.Digest{})), membership.ErrEpochClaim)
}
