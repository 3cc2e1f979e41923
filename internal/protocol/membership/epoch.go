package membership

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

const epochDomain wire.Domain = "epoch"

// ErrInvalidEpoch reports an epoch record that is malformed or belongs to another cluster or
// member list.
var ErrInvalidEpoch = errors.New("invalid epoch")

// Epoch is an immutable member list plus each member's signing keys.
type Epoch struct {
	*MemberList
	ClusterID      wire.Digest
	Number         uint64
	PreviousDigest wire.Digest
	// ParentSequence and ParentDigest name the barrier that ended the previous epoch.
	ParentSequence uint64
	ParentDigest   wire.Digest
	Keys           []*wire.MemberKeys
	Encoded        []byte
	Digest         wire.Digest

	// interimKeys is laid out by member, and is nil unless one awaits a key.
	interimKeys []atomic.Pointer[verifiedInterimKey]
}

// ComputeEpochDigest returns the digest of an encoded epoch record.
func ComputeEpochDigest(encoded []byte) wire.Digest { return wire.ComputeDigest(epochDomain, encoded) }

// DecodeEpoch decodes an epoch record that must have exactly this cluster ID and member list.
func DecodeEpoch(encoded []byte, clusterID wire.Digest, members *MemberList) (*Epoch, error) {
	var message wire.Epoch
	if err := wire.DecodeVersioned(encoded, &message); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidEpoch, err)
	}
	if !bytes.Equal(message.ClusterId, clusterID[:]) || !bytes.Equal(message.MemberListDigest, members.Digest[:]) {
		return nil, fmt.Errorf("%w: epoch %d has another cluster ID or member list", ErrInvalidEpoch, message.Number)
	}
	if len(message.Keys) != members.GetMemberCount() {
		return nil, fmt.Errorf("%w: keys for %d members, expected %d", ErrInvalidEpoch, len(message.Keys), members.GetMemberCount())
	}
	var interimKeys []atomic.Pointer[verifiedInterimKey]
	for member, keys := range message.Keys {
		if awaited := keys.AwaitedKey; awaited != nil {
			mayAwait := len(keys.ActiveKey)+len(keys.StandbyKey) == 0 && !keys.IsSuspended && members.IsVoter(member)
			isWithinLimit := len(awaited.RevokedFingerprints) <= wire.MaxListedRevocationCount &&
				len(awaited.AuthorityLimit.GetNamedFingerprints()) <= MaxAuthorityCount
			if !mayAwait || !isWithinLimit || len(awaited.BarrierDigest) != len(wire.Digest{}) {
				return nil, fmt.Errorf("%w: member=%d has an invalid awaited_key", ErrInvalidEpoch, member)
			}
			interimKeys = make([]atomic.Pointer[verifiedInterimKey], len(message.Keys))
		}
		for _, key := range [][]byte{keys.ActiveKey, keys.StandbyKey} {
			if len(key) != 0 && (len(key) != signature.Ed25519KeySize || keys.IsSuspended || !members.IsVoter(member)) {
				return nil, fmt.Errorf("%w: member=%d key_length=%d is_suspended=%t", ErrInvalidEpoch, member, len(key), keys.IsSuspended)
			}
		}
	}
	previousDigest, previousErr := wire.ParseDigest(message.PreviousEpochDigest)
	parentDigest, parentErr := wire.ParseDigest(message.ParentDigest)
	if err := errors.Join(previousErr, parentErr); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidEpoch, err)
	}
	return &Epoch{
		MemberList:     members,
		ClusterID:      clusterID,
		Number:         message.Number,
		PreviousDigest: previousDigest,
		ParentSequence: message.ParentSequence,
		ParentDigest:   parentDigest,
		Keys:           message.Keys,
		Encoded:        encoded,
		Digest:         ComputeEpochDigest(encoded),
		interimKeys:    interimKeys,
	}, nil
}

// BuildNext returns the epoch that starts after a barrier.
func (e *Epoch) BuildNext(barrierSequence uint64, barrierDigest wire.Digest, members *MemberList, keys []*wire.MemberKeys) (*Epoch, error) {
	return buildEpoch(e.ClusterID, members, &wire.Epoch{
		Number:              e.Number + 1,
		PreviousEpochDigest: e.Digest[:],
		ParentSequence:      barrierSequence,
		ParentDigest:        barrierDigest[:],
		Keys:                keys,
	})
}

func buildEpoch(clusterID wire.Digest, members *MemberList, message *wire.Epoch) (*Epoch, error) {
	message.FormatVersion = wire.FormatVersion
	message.ClusterId = clusterID[:]
	message.MemberListDigest = members.Digest[:]
	return DecodeEpoch(wire.Encode(message), clusterID, members)
}

// GetActiveKey returns the key with which a member votes, or nil if it has none or the index is
// out of range.
func (e *Epoch) GetActiveKey(member int) []byte {
	if key := e.GetMemberKeys(member).ActiveKey; len(key) > 0 {
		return key
	}
	return nil
}

// GetMemberKeys returns a member's voting state, which is empty if the epoch has no such member.
func (e *Epoch) GetMemberKeys(member int) *wire.MemberKeys {
	if member < 0 || member >= len(e.Keys) {
		return &wire.MemberKeys{}
	}
	return e.Keys[member]
}

// IsSuspended reports whether a member's statements count toward no threshold (K3).
func (e *Epoch) IsSuspended(member int) bool { return e.GetMemberKeys(member).IsSuspended }
