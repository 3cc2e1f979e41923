package clientcore_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildAwaitingKeys(memberCount, fingerprintCount int) []*wire.MemberKeys {
	digest := make([]byte, len(wire.Digest{}))
	return slices.Repeat([]*wire.MemberKeys{{Generation: math.MaxUint64, AwaitedKey: &wire.AwaitedKey{
		BarrierDigest: digest, BarrierTimeNs: math.MinInt64, FirstEpoch: math.MaxUint64,
		RevokedFingerprints: slices.Repeat([][]byte{digest}, fingerprintCount),
	}}}, memberCount)
}

func TestLongestEpochRecordKeepsConnection(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	digest := f.Genesis.ClusterID[:]
	encoded := wire.Encode(&wire.Epoch{
		FormatVersion: wire.FormatVersion, Number: math.MaxUint64, ParentSequence: math.MaxUint64,
		ClusterId: digest, PreviousEpochDigest: digest, ParentDigest: digest, MemberListDigest: digest,
		Keys: buildAwaitingKeys(wire.MaxMemberCount, wire.MaxListedRevocationCount),
	})
	require.NoError(t, wire.DecodeVersioned(encoded, &wire.Epoch{}))
	message := &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Epoch{Epoch: encoded}}
	require.NoError(t, f.host.HandleMessage(f.now, 1, message, message.SizeVT()))
}

func TestReplicaBuildsOnlyEpochsThatHostAccepts(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	buildEpoch := func(fingerprintCount int) (*membership.Epoch, error) {
		first := f.Genesis.Epoch
		return first.BuildNext(1, wire.Digest{1}, first.MemberList, buildAwaitingKeys(len(first.Keys), fingerprintCount))
	}
	epoch, err := buildEpoch(wire.MaxListedRevocationCount)
	require.NoError(t, err)
	message := &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Epoch{Epoch: epoch.Encoded}}
	require.NoError(t, f.host.HandleMessage(f.now, 1, message, message.SizeVT()))
	_, err = f.host.DecodeEpoch(epoch.Encoded)
	require.NoError(t, err)

	_, err = buildEpoch(wire.MaxListedRevocationCount + 1)
	require.ErrorIs(t, err, membership.ErrInvalidEpoch)
}
