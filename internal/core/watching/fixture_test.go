package watching

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

// fixture is the node and the driver of a Tracker. It starts after block 10.
type fixture struct {
	t                  testing.TB
	tracker            *Tracker
	now                time.Time
	sequence           uint64
	deniedName         string
	readErr            error
	authorizationCount int
	jobs               []func(Effects) bool
	// changes has the last block that changed each key.
	changes map[string]uint64
	// onRead runs while the Tracker reads the state.
	onRead func()
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, now: time.Unix(1e9, 0), changes: map[string]uint64{}, sequence: 9}
	f.tracker = NewTracker(f, func() {})
	f.executeBlock(node.Changes{SkippedSequence: 10})
	f.runRound()
	return f
}

func (f *fixture) GetTime() time.Time { return f.now }

func (f *fixture) Read(_ *membership.Identity, query *wire.Query, _ uint64, _ bool) (*wire.ReadAnswer, error) {
	result := &wire.QueryResult{Code: wire.Code_CODE_OK}
	if f.authorizationCount++; query.GetChanges().KeyOrPrefix == f.deniedName {
		result.Code = wire.Code_CODE_DENIED
	}
	if from := query.GetChanges().From; from != nil && f.changes[query.GetChanges().KeyOrPrefix] >= from.Sequence {
		result.Changes = &wire.ChangePage{ChangeCount: 1}
	}
	if onRead := f.onRead; onRead != nil {
		f.onRead = nil
		defer onRead()
	}
	return &wire.ReadAnswer{ExecutedSequence: f.sequence, Result: wire.Encode(result)}, f.readErr
}

// executeBlock runs no round.
func (f *fixture) executeBlock(changes node.Changes, keys ...string) (isComplete bool) {
	f.sequence++
	changes.Sequence = f.sequence
	for _, key := range keys {
		f.changes[key] = f.sequence
		changes.Keys = append(changes.Keys, state.ChangedKey{Key: key, Sequence: f.sequence})
	}
	return f.tracker.SubmitChanges(changes)
}

func (f *fixture) runJobs() {
	for len(f.jobs) > 0 {
		if !f.jobs[0](f) {
			f.jobs = f.jobs[1:]
		}
	}
}

func (f *fixture) runRound() {
	f.now = f.now.Add(RoundInterval)
	f.tracker.RunRound(f)
	f.runJobs()
}

type testHost struct {
	*fixture
	subscriber *Subscriber
	identity   membership.Identity
	quota      accounting.Quota
	setDigest  []byte
	hintCount  int
	lastHints  *wire.Hints
	lastStatus *wire.WatchStatus
}

func (h *testHost) GetIdentity(uint32, time.Time) *membership.Identity { return &h.identity }
func (h *testHost) SubmitJob(job func(Effects) bool)                   { h.jobs = append(h.jobs, job) }
func (h *testHost) GetSubscriptionQuota() *accounting.Quota            { return &h.quota }

func (h *testHost) QueueHints(hints *wire.Hints, _ Effects) {
	h.hintCount, h.lastHints = h.hintCount+1, hints
}

func (h *testHost) QueueWatchStatus(_ uint64, status *wire.WatchStatus, _ Effects) {
	h.lastStatus = status
}

// addHost gives each subscription its index in names as its ID, and spreads them over 20 sessions.
func (f *fixture) addHost(names ...string) *testHost {
	host := &testHost{fixture: f, quota: accounting.Quota{Limit: math.MaxInt32}}
	host.identity.ID = testReaderID
	host.subscriber, host.identity.NotAfter = f.tracker.NewSubscriber(host), f.now.Add(time.Hour)
	var ids []uint32
	for id := range uint32(len(names)) {
		ids = append(ids, id)
		request := &wire.Subscribe{Subscription: id, Session: id % 20, KeyOrPrefix: names[id]}
		require.NoError(f.t, host.subscriber.Subscribe(request, f.now))
	}
	host.setDigest = quorum.ComputeWatchSetDigest(ids)
	return host
}

func (h *testHost) requestStatus(fromSequence uint64) *wire.WatchStatus {
	h.lastStatus = nil
	check := &wire.WatchCheck{SetDigest: h.setDigest, FromSequence: fromSequence}
	if err := h.subscriber.HandleCheck(1, check, h); err != nil {
		h.t.Fatal(err)
	}
	h.runJobs()
	return h.lastStatus
}

func (h *testHost) requireLastChanges(fromSequence uint64, expected map[uint32]uint64) {
	h.t.Helper()
	status, listed := h.requestStatus(fromSequence), map[uint32]uint64{}
	require.True(h.t, status.GetHasEqualSet())
	require.Equal(h.t, h.sequence, status.Sequence)
	for index, id := range status.Subscriptions {
		listed[id] = status.LastChanges[index]
	}
	require.Equal(h.t, expected, listed)
}
