package quorum_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

func TestR6LiarsCannotPromptReadOrChooseItsBlock(t *testing.T) {
	members := pkitest.NewCluster(pkitest.Options{MemberCount: 7}).Genesis.Epoch.MemberList
	var tally quorum.HintTally
	handleHint := func(member int, sequence uint64) uint64 {
		tally.RecordHint(member, sequence)
		return tally.GetSequence(members)
	}
	for range 3 {
		require.Zero(t, handleHint(0, math.MaxUint64))
		require.Zero(t, handleHint(1, math.MaxUint64))
	}
	require.EqualValues(t, 9, handleHint(2, 9))
	require.EqualValues(t, 9, handleHint(0, 0), "a hint cannot be withdrawn")
}

func TestPacerAllowsBurstAndThenOneEventPerInterval(t *testing.T) {
	pacer, now := quorum.Pacer{Interval: time.Second, BurstCount: 3}, pkitest.DefaultTime
	for range 2 {
		for range 3 {
			require.LessOrEqual(t, pacer.GetDelay(now), time.Duration(0))
			pacer.RecordEvent(now)
		}
		require.Equal(t, time.Second, pacer.GetDelay(now))
		now = now.Add(time.Hour)
	}
}
