package membership

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

const genesisDomain wire.Domain = "genesis"

// ErrInvalidGenesis reports a genesis record that cannot start a cluster.
var ErrInvalidGenesis = errors.New("invalid genesis")

// Genesis is the validated definition of a cluster.
type Genesis struct {
	Message   *wire.Genesis
	Encoded   []byte
	ClusterID wire.Digest
	// Epoch is epoch 0. Its parent block has sequence number 0, the cluster ID as its digest, and
	// the genesis time.
	Epoch *Epoch
	// Signatures are the founders'. They are stored beside the record, so DecodeGenesis leaves them empty.
	Signatures []GenesisSignature
	// Restore is nil unless the cluster was restored from another one. Epoch 0 then has no keys.
	Restore *Restore
}

// NewParameters returns the default parameters for a rotation interval.
func NewParameters(rotationInterval time.Duration) *wire.Parameters {
	return &wire.Parameters{
		RotationIntervalNs: int64(rotationInterval),
		// Log time decides expiry, so a primary must not be able to advance it by a whole interval.
		MaxClockSkewNs:           int64(min(30*time.Second, rotationInterval/2)),
		CheckpointIntervalBlocks: 8192,
		CheckpointIntervalBytes:  32 << 20,
	}
}

// DecodeGenesis decodes a genesis record and verifies its signing certificates at the genesis time.
func DecodeGenesis(encoded []byte) (*Genesis, error) {
	genesis := &Genesis{Message: &wire.Genesis{}, Encoded: encoded, ClusterID: wire.ComputeDigest(genesisDomain, encoded)}
	if err := genesis.decode(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidGenesis, err)
	}
	return genesis, nil
}

func (g *Genesis) decode() error {
	if err := wire.DecodeVersioned(g.Encoded, g.Message); err != nil {
		return err
	}
	parameters := g.Message.Parameters
	if parameters.GetRotationIntervalNs() <= 0 || parameters.MaxClockSkewNs <= 0 ||
		parameters.CheckpointIntervalBlocks == 0 || parameters.CheckpointIntervalBytes == 0 {
		return errors.New("every parameter must be positive")
	}
	members, err := DecodeMemberList(g.Message.MemberList)
	if err != nil {
		return err
	}
	if members.Version != 0 {
		return fmt.Errorf("the member list has version %d, expected 0", members.Version)
	}
	if len(g.Message.RestorePlan) > 0 {
		return g.decodeRestore(members)
	}
	if len(g.Message.Members) != members.GetMemberCount() {
		return fmt.Errorf("keys for %d members, expected %d", len(g.Message.Members), members.GetMemberCount())
	}
	var keys []*wire.MemberKeys
	seenKeys := map[string]bool{}
	for member, entry := range g.Message.Members {
		memberKeys, err := members.verifySigningKeys(member, entry, wire.Digest{}, g.Message.TimeNs, seenKeys)
		if err != nil {
			return err
		}
		keys = append(keys, memberKeys)
	}
	g.Epoch, err = buildEpoch(g.ClusterID, members, &wire.Epoch{PreviousEpochDigest: g.ClusterID[:], ParentDigest: g.ClusterID[:], Keys: keys})
	return err
}

// verifySigningKeys returns a member's first keys, and adds them to seenKeys. planDigest is zero unless the cluster
// is restored.
func (l *MemberList) verifySigningKeys(
	member int, entry *wire.GenesisMember, planDigest wire.Digest, timeNs int64, seenKeys map[string]bool,
) (*wire.MemberKeys, error) {
	var pair [2][]byte
	for index, chain := range []*wire.CertificateChain{entry.GetActiveKey(), entry.GetStandbyKey()} {
		identity, err := l.WithAnyKeyUsage().VerifyChain(chain, time.Unix(0, timeNs), pki.RoleReplicaSigning)
		if err != nil {
			return nil, fmt.Errorf("signing key of %s: %w", l.Members[member].Name, err)
		}
		if identity.Member != member || seenKeys[string(identity.PublicKey)] {
			return nil, fmt.Errorf("a signing key of %s belongs to another member or occurs twice", l.Members[member].Name)
		}
		if !hasOriginClaim(identity, planDigest) {
			return nil, fmt.Errorf("%w: %s is not for this genesis record", ErrEpochClaim, identity.ID)
		}
		seenKeys[string(identity.PublicKey)] = true
		pair[index] = identity.PublicKey
	}
	return &wire.MemberKeys{ActiveKey: pair[0], StandbyKey: pair[1]}, nil
}
