package approlestore

import (
	"context"
	"sync"
)

// spendLocks makes one issuer's spends of a secret ID take turns, which would otherwise conflict. Correctness rests on
// their compare-and-swaps alone.
type spendLocks struct {
	mutex sync.Mutex
	// releases has a channel for each locked name, which unlock closes.
	releases map[string]chan struct{}
}

// tryLock returns nil if it has locked name, and otherwise a channel that is closed at the next unlock.
func (l *spendLocks) tryLock(name string) (release <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if release = l.releases[name]; release == nil {
		l.releases[name] = make(chan struct{})
	}
	return release
}

func (l *spendLocks) waitForLock(ctx context.Context, name string) error {
	for release := l.tryLock(name); release != nil; release = l.tryLock(name) {
		select {
		case <-release:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (l *spendLocks) unlock(name string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	close(l.releases[name])
	delete(l.releases, name)
}
