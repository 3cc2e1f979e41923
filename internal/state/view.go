package state

import (
	"sync"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

// stateView is one executed state, with the memory to read it.
type stateView struct {
	recordReader
	view mvcc.View
	// latest was the latest state when the view was acquired.
	latest *publishedState

	evaluator    queryEvaluator
	ownScratch   scratch
	ownMemo      namespaceMemo
	resultBuffer [scratchBufferBytes]byte
}

var stateViewPool = sync.Pool{New: func() any { return &stateView{} }}

func (m *Machine) acquireView(sequence uint64) (*stateView, error) {
	return m.acquirePinnedView(mvcc.PinOwner{}, sequence)
}

func (m *Machine) acquirePinnedView(owner mvcc.PinOwner, sequence uint64) (*stateView, error) {
	state, latest := stateViewPool.Get().(*stateView), m.latest.Load()
	if isLatest := sequence == mvcc.Latest || sequence == latest.head.Sequence; !isLatest || !latest.version.TryAcquire(&state.view) {
		m.commitMutex.RLock()
		view, err := m.database.AcquirePinned(owner, sequence)
		latest = m.latest.Load()
		m.commitMutex.RUnlock()
		if err != nil {
			stateViewPool.Put(state)
			return nil, err
		}
		state.view = *view
	}
	state.latest = latest
	state.recordReader = recordReader{rules: latest.head.Rules, source: &state.view, members: latest.head.Epoch.MemberList, scratch: &state.ownScratch, namespaces: &state.ownMemo}
	if state.view.Sequence == latest.head.Sequence {
		state.logTimeNs = latest.head.Time
	}
	// The view is ahead of the head only inside FinishRestore.
	if latest.cache.firstSequence <= state.view.Sequence && state.view.Sequence <= latest.head.Sequence {
		state.cache, state.scopeWrites, state.nextSequence = latest.cache, &m.scopeWrites, state.view.Sequence+1
	}
	if state.view.Sequence < latest.rulesSequence || latest.head.Sequence < state.view.Sequence {
		state.rules = getNextRules(state.loadHead())
	}
	return state, nil
}

// release invalidates the view and its scratch memory.
func (s *stateView) release() {
	s.view.Release()
	s.ownScratch.reset()
	s.ownMemo.reset()
	s.recordReader, s.latest, s.evaluator = recordReader{}, nil, queryEvaluator{}
	stateViewPool.Put(s)
}

// readLatest runs read on the latest state. A storage error takes precedence over its results.
func readLatest[T any](m *Machine, read func(state *stateView) (T, error)) (T, error) {
	var zero T
	state, err := m.acquireView(mvcc.Latest)
	if err != nil {
		return zero, err
	}
	defer state.release()
	result, err := read(state)
	if state.err != nil {
		return zero, state.err
	}
	return result, err
}
