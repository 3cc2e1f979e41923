package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
)

func startIdleCluster(t *testing.T) *Simulation {
	options := buildLocalOptions()
	options.MaxClockSkew = 30 * time.Second
	s := startClusterWithOptions(t, options)
	require.NoError(t, s.RunFor(2*time.Second))
	return s
}

func TestIdleClusterSendsFewMessages(t *testing.T) {
	t.Parallel()
	s, counts := startIdleCluster(t), map[string]int{}
	observeMessages(s, func(packet Packet) {
		if packet.From == 1 && packet.To == 2 {
			counts[GetMessageKind(packet.Message)]++
		}
	})
	require.NoError(t, s.RunFor(10*time.Second))
	require.InDeltaMapValues(t, map[string]int{"status": 40, "prepare": 10, "commit": 10}, counts, 1)
	require.Empty(t, s.GetNotices(node.NoticePrimarySuspected))
}

func TestIdleClusterReplacesFailedPrimaryWithOneViewChange(t *testing.T) {
	t.Parallel()
	for _, fail := range []func(*Simulation, int){(*Simulation).Kill, (*Simulation).Crash} {
		s := startIdleCluster(t)
		fail(s, 0)
		require.NoError(t, s.RunFor(time.Second))
		require.EqualValues(t, 1, s.GetStatus(3).View)
	}
	s := startIdleCluster(t)
	s.Crash(0)
	require.Less(t, measureLongestWrite(t, s, 5*time.Millisecond), 150*time.Millisecond)
}

func TestIdlePrimaryProposesWhenTimerIsDue(t *testing.T) {
	t.Parallel()
	s := startIdleCluster(t)
	s.Put(0)
	require.NoError(t, s.RunFor(370*time.Millisecond))
	requireSavedPut(t, s, 0) // Later heartbeats are not aligned with the first write's timers.
	dueTime := time.Unix(0, s.ledger.machine.GetNextTimerTime())
	require.NoError(t, s.RunFor(dueTime.Sub(s.GetTime())+110*time.Millisecond))
	require.Greater(t, s.ledger.machine.GetNextTimerTime(), dueTime.UnixNano())
}
