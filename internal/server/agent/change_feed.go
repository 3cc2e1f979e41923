package agent

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
)

// accessPollInterval is how often a feed looks for namespaces and prefixes that its session may newly read.
const accessPollInterval = 20 * time.Second

var errNothingToWatch = fmt.Errorf("%w: the identity may read no key", client.ErrDenied)

// changeFeed merges watches on everything that a session may read.
type changeFeed struct {
	session *client.Session
	timeout time.Duration
	batches chan []client.Change
	// ctx ends with the error after which the feed would miss changes.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup

	mutex sync.Mutex
	// watchers is indexed by key or prefix.
	watchers map[string]*client.Watcher
}

func newChangeFeed(ctx context.Context, session *client.Session, timeout time.Duration) *changeFeed {
	f := &changeFeed{session: session, timeout: timeout, batches: make(chan []client.Change), watchers: map[string]*client.Watcher{}}
	f.ctx, f.cancel = context.WithCancelCause(ctx)
	return f
}

func (f *changeFeed) close() {
	f.cancel(nil)
	f.workers.Wait()
}

// start returns once the feed follows every later change.
func (f *changeFeed) start() error {
	if err := f.addWatches(client.Cursor{}); err != nil {
		return err
	}
	cursor, hasWatch := f.getCursor()
	if !hasWatch {
		return errNothingToWatch
	}
	f.workers.Go(func() { f.followAccess(cursor) })
	return nil
}

// followAccess starts each new watch from before the poll that last found no access, so it misses no change.
func (f *changeFeed) followAccess(cursor client.Cursor) {
	for {
		select {
		case <-f.ctx.Done():
			return
		case <-time.After(accessPollInterval):
		}
		nextCursor, _ := f.getCursor()
		if err := f.addWatches(cursor); err == nil {
			cursor = nextCursor
		} else if !errors.Is(err, client.ErrNoQuorum) && !errors.Is(err, client.ErrRateLimited) {
			f.cancel(err)
		}
	}
}

// getCursor returns a past position that is valid in every namespace.
func (f *changeFeed) getCursor() (cursor client.Cursor, hasWatch bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, watcher := range f.watchers {
		cursor.Sequence = max(cursor.Sequence, watcher.GetCursor().Sequence)
	}
	return cursor, len(f.watchers) > 0
}

func (f *changeFeed) addWatches(from client.Cursor) error {
	ctx, cancel := context.WithTimeout(f.ctx, f.timeout)
	defer cancel()
	var lists, starts errgroup.Group
	starts.SetLimit(maxSubscriptionReadCount)
	for _, company := range f.session.GetClient().GetTrust().GetAllCompanies() {
		lists.Go(func() error {
			targetsByNamespace, err := f.listTargets(ctx, company)
			for _, targets := range targetsByNamespace {
				starts.Go(func() (err error) {
					for index := 0; index < len(targets) && err == nil; index++ {
						err = ignoreDenial(f.addWatch(ctx, targets[index], from))
					}
					return err
				})
			}
			return err
		})
	}
	return errors.Join(lists.Wait(), starts.Wait())
}

// listTargets returns the prefixes and keys of company that the session may be able to read, each before those inside it.
func (f *changeFeed) listTargets(ctx context.Context, company string) (targetsByNamespace map[string][]string, err error) {
	targetsByNamespace = map[string][]string{}
	for namespace, err := range f.session.ListNamespaces(ctx, company) {
		if err != nil {
			return nil, err
		}
		targetsByNamespace[namespace] = []string{namespace + "/"}
	}
	grants, err := f.session.ListGrants(ctx, client.GrantFilter{Scope: company + "/"})
	for _, grant := range grants {
		segments := strings.SplitN(grant.Scope, "/", 3)
		if isInsideNamespace := len(segments) == 3; isInsideNamespace && grant.Permission&client.PermissionRead != 0 {
			namespace := company + "/" + segments[1]
			targetsByNamespace[namespace] = append(targetsByNamespace[namespace], grant.Scope)
		}
	}
	return targetsByNamespace, err
}

// addWatch watches target unless a watch covers it, and closes the watches that it covers.
func (f *changeFeed) addWatch(ctx context.Context, target string, from client.Cursor) error {
	if f.isWatched(target) {
		return nil
	}
	watcher, err := f.session.Watch(ctx, target, client.WatchOptions{From: from})
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for inner, innerWatcher := range f.watchers {
		if strings.HasSuffix(target, "/") && strings.HasPrefix(inner, target) {
			delete(f.watchers, inner)
			innerWatcher.Close()
		}
	}
	f.watchers[target] = watcher
	f.workers.Go(func() { f.removeWatch(target, watcher, f.forwardChanges(watcher)) })
	return nil
}

func (f *changeFeed) isWatched(target string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, character := range target {
		if character == '/' && f.watchers[target[:index+1]] != nil {
			return true
		}
	}
	return f.watchers[target] != nil
}

// forwardChanges returns the error that has ended watcher.
func (f *changeFeed) forwardChanges(watcher *client.Watcher) error {
	for f.ctx.Err() == nil {
		changes, err := watcher.Next(f.ctx)
		if errors.Is(err, client.ErrNoQuorum) {
			continue
		} else if err != nil {
			return err
		}
		select {
		case f.batches <- changes:
		case <-f.ctx.Done():
		}
	}
	return f.ctx.Err()
}

// removeWatch ends the feed, unless the watch was replaced, or has lost its access while others remain.
func (f *changeFeed) removeWatch(target string, watcher *client.Watcher, cause error) {
	watcher.Close()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.watchers[target] != watcher {
		return
	}
	delete(f.watchers, target)
	if ignoreDenial(cause) != nil || len(f.watchers) == 0 {
		f.cancel(cause)
	}
}

// ignoreDenial also ignores a namespace that was deleted.
func ignoreDenial(err error) error {
	if errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrNotFound) {
		return nil
	}
	return err
}
