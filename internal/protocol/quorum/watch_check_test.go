package quorum_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildWatchStatus(sequence uint64) *wire.WatchStatus {
	return &wire.WatchStatus{EpochDigest: []byte("epoch"), HasEqualSet: true, Sequence: sequence}
}

// startWatchCheck has the statuses of two liars and two correct members of seven.
func startWatchCheck(t *testing.T) *quorum.WatchCheck {
	fromSequences := map[uint32]uint64{1: 8, 2: 5}
	check := quorum.StartWatchCheck(newFixture(t, 7).oldEpoch.MemberList, 2, func(id uint32) (uint64, bool) {
		return fromSequences[id], fromSequences[id] != 0
	})
	for member, sequence := range []uint64{math.MaxUint64, math.MaxUint64, 9, 10} {
		check.AddStatus(member, buildWatchStatus(sequence))
	}
	return check
}

func TestR6LiarsCannotMoveCursorBeyondCorrectMembers(t *testing.T) {
	check, status := startWatchCheck(t), buildWatchStatus(12)
	status.Subscriptions, status.LastChanges = []uint32{1}, []uint64{7} // The watch has read that change.
	check.AddStatus(4, status)
	require.True(t, check.IsSettled())
	require.Equal(t, quorum.WatchVerdict{IsUnchanged: true, Sequence: 12}, check.GetVerdict(1))
}

func TestR6WatchIsUnchangedOnlyWithQuorum(t *testing.T) {
	for name, edit := range map[string]func(*wire.WatchStatus){
		"changed":     func(status *wire.WatchStatus) { status.Subscriptions, status.LastChanges = []uint32{1}, []uint64{8} },
		"other set":   func(status *wire.WatchStatus) { status.HasEqualSet = false },
		"other epoch": func(status *wire.WatchStatus) { status.EpochDigest = []byte("other") },
		"malformed":   func(status *wire.WatchStatus) { status.Subscriptions = []uint32{1} },
	} {
		check, status := startWatchCheck(t), buildWatchStatus(12)
		edit(status)
		check.AddStatus(4, status)
		check.AddStatus(5, nil)
		require.False(t, check.IsSettled(), name)
		check.AddStatus(6, nil)
		require.True(t, check.IsSettled(), name)
		require.False(t, check.GetVerdict(1).IsUnchanged, name)
		require.Equal(t, name == "changed", check.GetVerdict(2).IsUnchanged, name)
	}
}

func TestR6LiarsCannotRaiseReadInterval(t *testing.T) {
	members := newFixture(t, 7).oldEpoch.MemberList
	var intervals quorum.HintIntervals
	for member := range members.GetFaultCount() + 1 {
		require.Equal(t, 2*quorum.MinHintInterval, intervals.GetReadInterval(members))
		intervals.RecordInterval(member, math.MaxUint32)
	}
	require.Equal(t, quorum.MaxWatchReadInterval, intervals.GetReadInterval(members))
}
