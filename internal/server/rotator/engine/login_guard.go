package engine

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// concurrentLoginWindow is how long an accepted login lets further ones run concurrently.
	concurrentLoginWindow = time.Second
	minRefusalDelay       = time.Minute
	maxRefusalDelay       = 16 * time.Minute
)

// loginGuard limits the failed logins with one password, because a lockout policy blocks the account after a few.
// One login at a time tests a password that may be outdated, and a refusal is repeated from memory.
type loginGuard struct {
	// testSlot is full while a login tests the password.
	testSlot chan struct{}

	mutex        sync.Mutex
	acceptTime   time.Time
	refusal      error
	retryTime    time.Time
	refusalDelay time.Duration
}

func newLoginGuard() *loginGuard { return &loginGuard{testSlot: make(chan struct{}, 1)} }

// runLogin returns the result of logIn, or a recent refusal without calling it.
func (g *loginGuard) runLogin(ctx context.Context, logIn func() error) error {
	select {
	case g.testSlot <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	releaseSlot := sync.OnceFunc(func() { <-g.testSlot })
	defer releaseSlot()
	isAccepted, refusal := g.getRecentResult()
	if refusal != nil {
		return refusal
	}
	if isAccepted {
		releaseSlot()
	}
	err := logIn()
	g.recordResult(err)
	return err
}

func (g *loginGuard) getRecentResult() (isAccepted bool, refusal error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if time.Now().Before(g.retryTime) {
		return false, g.refusal
	}
	return time.Since(g.acceptTime) < concurrentLoginWindow, nil
}

func (g *loginGuard) recordResult(err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	if err == nil {
		g.acceptTime, g.refusalDelay = now, 0
	} else if errors.Is(err, ErrPasswordRefused) && !errors.Is(err, ErrHostUnavailable) && !now.Before(g.retryTime) {
		g.refusalDelay = min(max(2*g.refusalDelay, minRefusalDelay), maxRefusalDelay)
		g.refusal, g.retryTime = err, now.Add(g.refusalDelay)
	}
}
