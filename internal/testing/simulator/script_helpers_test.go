package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

// startCluster returns a cluster in which key 0 has version 1. The liars follow the protocol except
// where the script filters or injects their messages.
func startCluster(t *testing.T, memberCount int, liars ...int) *Simulation {
	t.Helper()
	options := DefaultOptions(memberCount)
	options.Liars = liars
	return startClusterWithOptions(t, options)
}

// buildLocalExchangeOptions is DefaultOptions with Byzantine members.
func buildLocalExchangeOptions(memberCount int, liars ...int) Options {
	options := DefaultOptions(memberCount)
	options.Liars = liars
	return options
}

func startClusterWithOptions(t *testing.T, options Options) *Simulation {
	t.Helper()
	s := New(options)
	requireSavedPut(t, s, 0)
	require.NoError(t, s.RunFor(20*time.Millisecond))
	return s
}

func waitUntil(t *testing.T, s *Simulation, isDone func() bool) {
	t.Helper()
	require.NoError(t, s.RunUntil(stepTimeout, isDone))
}

func waitForCode(t *testing.T, s *Simulation, write *Write, expectedCode wire.Code) {
	t.Helper()
	waitUntil(t, s, func() bool { return write.IsDone })
	require.Equal(t, expectedCode, write.Result.GetCode())
}

// waitForNewKeys waits until each of members votes with keys of a later generation than in the
// latest epoch at the time of the call.
func waitForNewKeys(t *testing.T, s *Simulation, members ...int) {
	t.Helper()
	previous := s.ledger.getLatestEpoch()
	waitUntil(t, s, func() bool {
		return !slices.ContainsFunc(members, func(member int) bool {
			serving := s.companies[member].machine.process.node.GetServingState()
			return serving.ActiveKey == nil || serving.Epoch.Keys[member].Generation <= previous.Keys[member].Generation
		})
	})
}

func rotateKeys(t *testing.T, s *Simulation, members ...int) {
	t.Helper()
	for _, member := range members {
		s.RequestRotation(member)
	}
	waitForNewKeys(t, s, members...)
}

// hasNotice reports whether reporter has raised a notice of this kind under rule.
func hasNotice(s *Simulation, reporter int, kind node.NoticeKind, rule string) bool {
	return slices.ContainsFunc(s.notices, func(notice Notice) bool {
		return notice.Reporter == reporter && notice.Kind == kind && notice.Rule == rule
	})
}

// dropMessages drops the packets that match, until remove or Heal is called. droppedCount counts them.
func dropMessages(s *Simulation, isMatch func(packet Packet) bool) (droppedCount *int, remove func()) {
	droppedCount = new(0)
	return droppedCount, s.AddFilter(func(packet Packet) bool {
		isDropped := isMatch(packet)
		if isDropped {
			*droppedCount++
		}
		return !isDropped
	})
}

// observeMessages calls observe for each packet that no earlier filter drops.
func observeMessages(s *Simulation, observe func(packet Packet)) {
	s.AddFilter(func(packet Packet) bool {
		observe(packet)
		return true
	})
}

// rewriteStatuses edits every status that liars send.
func rewriteStatuses(s *Simulation, liars []int, edit func(to int, status *wire.Status)) (remove func()) {
	return s.AddFilter(func(packet Packet) bool {
		if packet.Message.GetStatus() == nil || !slices.Contains(liars, packet.From) {
			return true
		}
		packet.Message = packet.Message.CloneVT()
		edit(packet.To, packet.Message.GetStatus())
		s.Inject(packet)
		return false
	})
}

func isMessageKind(packet Packet, kinds ...string) bool {
	return slices.Contains(kinds, GetMessageKind(packet.Message))
}

// getAppendedRecords returns the WAL of a member, including the records that are not synced.
func getAppendedRecords(s *Simulation, member int) []*wire.Record {
	return s.companies[member].machine.disk.records
}

// byzantineMember is the faulty member of a cluster of four.
const byzantineMember = 3
