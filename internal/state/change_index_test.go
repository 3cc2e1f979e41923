package state

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// The names are long, so that a block's changes take several records.
func TestChangesAreFoundAfterRestartsAndExpiry(t *testing.T) {
	f, random := newCheckpointingFixture(t, mvcc.NewMemoryStore()), rand.New(rand.NewPCG(1, 2))
	namespaces := []string{"org1/a", "org1/a2", "org1/b", "org1/c", "org1/idle"}
	for _, namespace := range namespaces {
		f.applyOperations(buildCreateNamespace(namespace))
		f.installDataKey(f.owner, namespace)
	}
	f.applyOperations(buildPut("org1/idle/key", "x"))
	log := map[string][]wire.ChangeCursor{"org1/idle": {{Sequence: f.machine.GetHead().Sequence}}}
	for round := range 60 {
		var puts []*wire.Operation
		offsets := map[string]uint32{}
		for range 1 + random.IntN(20) {
			namespace := namespaces[random.IntN(len(namespaces)-1)]
			puts = append(puts, buildPut(fmt.Sprintf("%s/%s%d", namespace, strings.Repeat("n", 700), random.IntN(9)), "x"))
			log[namespace] = append(log[namespace], wire.ChangeCursor{Sequence: f.machine.GetHead().Sequence + 1, Offset: offsets[namespace]})
			offsets[namespace]++
		}
		f.now = f.now.Add(changeLogRetention / 10)
		f.applyOperations(puts...)
		if round%13 == 12 {
			f.machine = newEmptyFixture(t, f.Cluster, f.store).machine
		}
		head := f.machine.latest.Load().record
		for _, namespace := range namespaces {
			first := head.Sequence - random.Uint64N(head.Sequence-head.ChangeLogHorizon)
			var expected, actual []string
			for index := range log[namespace] {
				if cursor := &log[namespace][index]; cursor.Sequence >= first {
					expected = append(expected, fmt.Sprint(cursor.Sequence, cursor.Offset))
				}
			}
			for _, change := range listChanges(f.readAsOwner(buildChangesQuery(namespace+"/", &wire.ChangeCursor{Sequence: first}, 0)).Changes) {
				actual = append(actual, fmt.Sprint(change.Sequence, change.Offset))
			}
			require.Equal(t, expected, actual, "round=%d namespace=%s first=%d", round, namespace, first)
		}
	}
	require.Greater(t, f.countRecords(tableChange), 10)

	// An earlier version keeps its changes for as long as it is in the history.
	query := buildChangesQuery("org1/a/", &wire.ChangeCursor{Sequence: f.machine.GetHead().Sequence - 1}, 0)
	f.advanceTime(changeLogRetention - maxRunningGap)
	sequence, expected := f.machine.GetHead().Sequence, f.readAsOwner(query)
	require.NotZero(t, expected.Changes.ChangeCount)
	f.advanceTime(maxRunningGap)
	f.advanceTime(0)
	f.machine.changeCache.records.Clear()
	actual, _ := f.readAt(f.owner, query, sequence)
	require.Equal(t, expected, actual)
	for range 2 {
		f.advanceTime(time.Hour)
	}
	require.Empty(t, f.machine.latest.Load().changeIndex.locations)
	require.Empty(t, f.machine.latest.Load().changeIndex.topics)
}
