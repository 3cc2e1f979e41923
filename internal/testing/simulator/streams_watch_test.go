//go:build streams

package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// hintedWatch reads the changes of one key when f+1 members send a hint (R6). It lacks connpool's periodic check,
// which would hide a lost hint.
type hintedWatch struct {
	*Simulation
	key          int
	hints        quorum.HintTally
	nextSequence uint64
	isReading    bool
	// versions holds the delivered changes in order, and longestDelay the longest time from a block to its delivery.
	versions     []uint64
	longestDelay time.Duration
}

// startHintedWatch watches key from the first block, on the first client.
func startHintedWatch(s *Simulation, key int) *hintedWatch {
	watch, watcher := &hintedWatch{Simulation: s, key: key, nextSequence: 1}, s.clients[0]
	watcher.onHints = func(received clientcore.Hints) {
		for _, sequence := range received.GetSequences() {
			watch.hints.RecordHint(received.Member, sequence)
		}
		s.scheduleAfter(0, watch.readChanges)
	}
	watcher.host.Subscribe(s.GetTime(), watcher.sessions[0], 1, keyNames[key], 0)
	s.flushClient(watcher)
	return watch
}

func (w *hintedWatch) readChanges() {
	throughSequence := w.hints.GetSequence(w.genesis.Epoch.MemberList)
	if w.isReading || throughSequence < w.nextSequence {
		return
	}
	w.isReading = true
	read := w.startRead(w.clients[0], &wire.Query{Kind: &wire.Query_Changes{Changes: &wire.ChangesQuery{
		KeyOrPrefix: keyNames[w.key], From: &wire.ChangeCursor{Sequence: w.nextSequence}, ThroughSequence: &throughSequence,
	}}})
	read.isUnmodeled = true
	read.onDone = func() {
		for change := range read.Result.GetChanges().IterateChanges() {
			w.versions = append(w.versions, change.Version)
			w.longestDelay = max(w.longestDelay, w.GetTime().Sub(time.Unix(0, w.GetCommittedBlock(change.Sequence).Time)))
		}
		w.nextSequence, w.isReading = throughSequence+1, false
		w.scheduleAfter(0, w.readChanges)
	}
}

func TestWatchMissesNoChangeBesideByzantineGatewaysAndTwoByzantineReplicas(t *testing.T) {
	t.Parallel()
	for index, lie := range gatewayLies {
		strategy := []replyStrategy{forgeReplies, varyReplies, withholdReplies}[index%3]
		t.Run(fmt.Sprintf("%s/reply_strategy=%d", lie.name, strategy), func(t *testing.T) {
			t.Parallel()
			options := buildGatewayOptions(0, 3)
			options.Seed, options.ServesWatches = uint64(index), true
			s := startGatewayCluster(t, options)
			watch := startHintedWatch(s, 1)
			measureRequests(t, s, time.Second)
			require.NotEmpty(t, watch.versions)
			watch.longestDelay = 0 // The first read has delivered the changes from before the subscription.

			s.adversary.lies.LiesToClients = true
			s.scheduleEvery(time.Millisecond, func() { s.adversary.replyStrategy = strategy })
			for _, liar := range options.Liars {
				s.companies[liar].machine.process.withholdsHints = true
			}
			corruptGateways(s, lie.build)
			require.Less(t, measureRequests(t, s, 4*time.Second).recoveryTime, 2*time.Second)
			require.NoError(t, s.RunFor(2*time.Second))

			var expectedVersions []uint64
			for version := range s.model.getLatestState().keys[1].version {
				expectedVersions = append(expectedVersions, version+1)
			}
			require.Equal(t, expectedVersions, watch.versions)
			t.Logf("longest_delay=%v", watch.longestDelay)
			require.Less(t, watch.longestDelay, 2*time.Second)
			require.Positive(t, min(s.statistics.GatewayLieCount, s.statistics.LieCount))
		})
	}
}
