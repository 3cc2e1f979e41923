package watcher

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// fixture is the driver of a Set, and a cluster whose members answer at once. It starts after block 10.
type fixture struct {
	t       testing.TB
	set     *Set
	epoch   *membership.Epoch
	session *Session
	now     time.Time

	sequence uint64
	// changes has the blocks that changed each key.
	changes       map[string][]uint64
	subscriptions map[uint32]string
	deadline      time.Time
	// editStatus and editRead, if set, alter a correct member's status and a quorum's outcome.
	editStatus func(member int, status *wire.WatchStatus) error
	editRead   func(*Read)
	// held collects the requests while holdsRequests is set.
	held          []*Request
	holdsRequests bool
	counts        messageCounts
}

type messageCounts struct{ requests, gets, watchReads, checks int }

var testEpoch = sync.OnceValue(func() *membership.Epoch {
	return pkitest.NewCluster(pkitest.Options{MemberCount: 7}).Genesis.Epoch
})

func newFixture(t testing.TB, seed uint64) *fixture {
	f := &fixture{
		t: t, epoch: testEpoch(), session: &Session{}, now: time.Unix(1e9, 0), sequence: 10,
		changes: map[string][]uint64{}, subscriptions: map[uint32]string{},
	}
	f.set = NewSet(f.epoch.MemberList, seed)
	f.set.BeginEvent(f.now, f.epoch.MemberList)
	return f
}

func buildKey(index int) string { return fmt.Sprint("org1/default/key", index) }

func (f *fixture) addChangeWatch(key string) *Watch {
	watch := &Watch{Session: f.session, KeyOrPrefix: key}
	require.NoError(f.t, f.set.AddChangeWatch(watch, Cursor{Sequence: f.sequence + 1}, f.sequence))
	return watch
}

// addValueWatches returns watches whose owners wait for a value.
func (f *fixture) addValueWatches(watchCount int) (watches []*Watch) {
	for index := range watchCount {
		watch := &Watch{Session: f.session, KeyOrPrefix: buildKey(index)}
		require.NoError(f.t, f.set.AddValueWatch(watch))
		f.set.RequestValue(watch, false)
		watches = append(watches, watch)
	}
	return watches
}

// takeValues acts as the owners of watches, and returns the keys that had a result.
func (f *fixture) takeValues(watches []*Watch) (keys []string) {
	for _, watch := range watches {
		value, err := f.set.TakeValue(watch)
		require.NoError(f.t, err)
		if value != nil {
			require.NoError(f.t, value.Err)
			f.set.CancelValue(watch)
			f.set.MarkRead(watch, max(value.Sequence, value.LastChange))
			f.set.RequestValue(watch, false)
			keys = append(keys, watch.KeyOrPrefix)
		}
	}
	f.runFor(0)
	return keys
}

// startIdleHost returns watches of values that a check has confirmed.
func startIdleHost(t testing.TB, watchCount int) (*fixture, []*Watch) {
	f := newFixture(t, 1)
	watches := f.addValueWatches(watchCount)
	f.runFor(0)
	require.Len(t, f.takeValues(watches), watchCount)
	f.runFor(CheckInterval)
	require.Empty(t, f.set.checks.detached.items)
	f.counts = messageCounts{}
	return f, watches
}

func (f *fixture) executeBlock(keys ...string) {
	f.sequence++
	for _, key := range keys {
		f.changes[key] = append(f.changes[key], f.sequence)
	}
}

func (f *fixture) getLastChange(key string) uint64 {
	return slices.Max(append([]uint64{0}, f.changes[key]...))
}

func (f *fixture) sendHints(members []int, sequence uint64, watches ...*Watch) {
	hints := &wire.Hints{}
	for _, watch := range watches {
		hints.Subscriptions, hints.Sequences = append(hints.Subscriptions, watch.id), append(hints.Sequences, sequence)
	}
	for _, member := range members {
		f.set.HandleHints(member, hints)
		f.runFor(0)
	}
}

func (f *fixture) runFor(duration time.Duration) {
	for endTime := f.now.Add(duration); ; {
		for f.applyEffects(f.set.TakeEffects()) {
		}
		isLast := f.deadline.IsZero() || f.deadline.After(endTime)
		if f.now = f.deadline; isLast {
			f.now = endTime
		}
		if f.set.BeginEvent(f.now, f.epoch.MemberList); isLast {
			return
		}
	}
}

func (f *fixture) applyEffects(effects Effects) (hasCalledSet bool) {
	f.deadline = effects.Deadline
	for _, watch := range effects.Unsubscribed {
		require.Contains(f.t, f.subscriptions, watch.id)
		delete(f.subscriptions, watch.id)
	}
	for _, request := range effects.Requests {
		if f.counts.requests++; f.holdsRequests {
			f.held = append(f.held, request)
		} else {
			f.answerRequest(request)
		}
	}
	if effects.Check != nil {
		f.answerCheck(effects.Check)
	}
	return len(effects.Requests) > 0 || effects.Check != nil
}

func (f *fixture) releaseRequests() {
	for _, request := range f.held {
		f.answerRequest(request)
	}
	f.held, f.holdsRequests = nil, false
	f.runFor(0)
}

func (f *fixture) answerRequest(request *Request) {
	for _, added := range request.Subscriptions {
		f.subscriptions[added.Watch.id] = added.Watch.KeyOrPrefix
	}
	for _, read := range request.Reads {
		read.Result = &wire.QueryResult{
			Code: wire.Code_CODE_OK, Head: &wire.LogPoint{Sequence: f.sequence},
			Changes: &wire.ChangePage{Next: &wire.ChangeCursor{Sequence: f.sequence + 1}},
		}
		if get := read.Query.GetGet(); get != nil {
			read.LastChange = f.getLastChange(get.Key)
			f.counts.gets++
		}
		for index, from := range read.Cursors {
			result := &wire.QueryResult{Code: wire.Code_CODE_OK, Changes: &wire.ChangePage{}}
			for _, sequence := range f.changes[read.Watches[index].KeyOrPrefix] {
				if from.Sequence <= sequence && sequence <= read.ThroughSequence {
					result.Changes.AppendChange(wire.PagedChange{Sequence: sequence})
				}
			}
			read.Result.WatchResults = append(read.Result.WatchResults, wire.Encode(result))
			f.counts.watchReads++
		}
		if read.ThroughSequence > f.sequence {
			read.Outcome = Outcome{Err: hostapi.ErrNoQuorum}
		}
		if f.editRead != nil {
			f.editRead(read)
		}
	}
	f.set.HandleResults(request)
}

func (f *fixture) answerCheck(check *Check) {
	f.counts.checks++
	isPending := func(id uint32) bool { return !quorum.IsCoveredByCheck(check.Message, id) }
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(f.subscriptions)), isPending)
	hasEqualSet := bytes.Equal(quorum.ComputeWatchSetDigest(ids), check.Message.SetDigest)
	for _, member := range check.Members.GetVoters() {
		status := &wire.WatchStatus{EpochDigest: f.epoch.Digest[:], HasEqualSet: hasEqualSet, Sequence: f.sequence}
		for _, id := range ids {
			if lastChange := f.getLastChange(f.subscriptions[id]); lastChange >= check.Message.FromSequence {
				status.Subscriptions, status.LastChanges = append(status.Subscriptions, id), append(status.LastChanges, lastChange)
			}
		}
		var err error
		if f.editStatus != nil {
			err = f.editStatus(member, status)
		}
		if f.set.AddStatus(check, member, status, f.epoch, err) {
			break
		}
	}
	f.set.EndCheck(check)
}
