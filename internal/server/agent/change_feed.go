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
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/server/keylist"
)

const (
	// accessPollInterval is how often a feed looks for namespaces and prefixes that its session may newly read.
	accessPollInterval = 20 * time.Second
	// minAccessPollInterval separates the polls that denials cause.
	minAccessPollInterval = time.Second
)

var errNothingToWatch = fmt.Errorf("%w: the identity may read no key", client.ErrDenied)

// changeFeed merges watches on everything that a session may read.
type changeFeed struct {
	session *client.Session
	timeout time.Duration
	budget  watchBudget
	batchQueue
	// ctx ends with the error after which the feed would miss changes.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup
	// denials has an element if a watch was denied since the last poll began.
	denials chan struct{}
	// deletionSequence is the first result of Session.GetScopeDeletionSequence, or nil. Only addWatches uses it.
	deletionSequence *uint64

	mutex sync.Mutex
	// watches is indexed by target. A denied one stays until a poll has looked for narrower access.
	watches map[string]*feedWatch
}

func newChangeFeed(
	ctx context.Context, session *client.Session, timeout time.Duration, budget watchBudget,
) *changeFeed {
	f := &changeFeed{
		session: session, timeout: timeout, budget: budget,
		denials: make(chan struct{}, 1), watches: map[string]*feedWatch{},
	}
	f.ctx, f.cancel = context.WithCancelCause(ctx)
	f.batchQueue = newBatchQueue(f.cancel)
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
		case <-f.denials:
		case <-time.After(accessPollInterval - minAccessPollInterval):
		}
		nextCursor, _ := f.getCursor()
		if err := f.pollAccess(cursor); err == nil {
			cursor = nextCursor
		} else if !errors.Is(err, client.ErrNoQuorum) && !errors.Is(err, client.ErrRateLimited) {
			f.cancel(err)
		}
		select {
		case <-f.ctx.Done():
		case <-time.After(minAccessPollInterval):
		}
	}
}

// pollAccess adds the missing watches, and then removes those that were denied before the call.
func (f *changeFeed) pollAccess(from client.Cursor) error {
	denied := f.listWatches(func(watch *feedWatch) bool { return watch.isDenied })
	if err := f.addWatches(from); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, watch := range denied {
		if f.watches[watch.target] == watch {
			delete(f.watches, watch.target)
		}
	}
	if len(f.watches) == 0 {
		return errNothingToWatch
	}
	return nil
}

func (f *changeFeed) listWatches(isSelected func(*feedWatch) bool) (selected []*feedWatch) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, watch := range f.watches {
		if isSelected(watch) {
			selected = append(selected, watch)
		}
	}
	return selected
}

// getCursor returns a past position that is valid in every namespace.
func (f *changeFeed) getCursor() (cursor client.Cursor, hasWatch bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, watch := range f.watches {
		cursor.Sequence = max(cursor.Sequence, watch.watcher.GetCursor().Sequence)
	}
	return cursor, len(f.watches) > 0
}

func (f *changeFeed) addWatches(from client.Cursor) error {
	reader := feedReader{retries: connpool.NewRetryGate(), timeout: f.timeout}
	if err := reader.runRead(f.ctx, f.checkDeletions); err != nil {
		return err
	}
	var lists, starts errgroup.Group
	companies := f.session.GetClient().GetTrust().GetAllCompanies()
	targetsByCompany := make([]map[string][]string, len(companies))
	for index, company := range companies {
		lists.Go(func() (err error) {
			targetsByCompany[index], err = reader.listTargets(f.ctx, f.session, company)
			return err
		})
	}
	listErr := lists.Wait()
	ctx, cancel := context.WithTimeout(f.ctx, f.timeout)
	defer cancel()
	starts.SetLimit(maxSubscriptionReadCount)
	for _, targetsByNamespace := range targetsByCompany {
		for _, targets := range targetsByNamespace {
			starts.Go(func() (err error) {
				for index := 0; index < len(targets) && err == nil; index++ {
					err = ignoreDenial(reader.runRead(ctx, func(ctx context.Context) error {
						return f.addWatch(ctx, targets[index], from)
					}))
					if errors.Is(err, client.ErrNotFound) && from == (client.Cursor{}) {
						err = nil // The namespace was deleted before the feed's start.
					}
				}
				return err
			})
		}
	}
	return errors.Join(listErr, starts.Wait())
}

// checkDeletions returns client.ErrNotFound to an operator if a scope of its company was deleted since the first call.
// That may have been a namespace which no poll has listed, and whose changes can no longer be read.
func (f *changeFeed) checkDeletions(ctx context.Context) error {
	_, path, _ := strings.Cut(strings.TrimPrefix(f.session.GetID(), "spiffe://"), "/")
	if role, _ := pki.ParseRole("/" + path); role != pki.RoleOperator {
		return nil
	}
	switch sequence, err := f.session.GetScopeDeletionSequence(ctx); {
	case err != nil:
		return err
	case f.deletionSequence == nil:
		f.deletionSequence = &sequence
	case sequence > *f.deletionSequence:
		return fmt.Errorf("%w: a namespace or prefix of %s was deleted", client.ErrNotFound, f.session.GetCompany())
	}
	return nil
}

// addWatch watches target unless a watch covers it. The new watch continues those inside it, and a denied
// one around it.
func (f *changeFeed) addWatch(ctx context.Context, target string, from client.Cursor) error {
	if f.isWatched(target) {
		return nil
	}
	predecessors := f.listWatches(func(other *feedWatch) bool {
		return keylist.IsCovered(other.target, target) || keylist.IsCovered(target, other.target)
	})
	if err := f.budget.acquireWatch(); err != nil {
		return err
	}
	watch, err := startFeedWatch(ctx, f.session, target, from, predecessors)
	if err != nil {
		f.budget.releaseWatch()
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, predecessor := range predecessors {
		if keylist.IsCovered(predecessor.target, target) {
			delete(f.watches, predecessor.target)
			predecessor.watcher.Close()
		}
	}
	f.watches[target] = watch
	f.workers.Go(func() {
		defer f.budget.releaseWatch()
		f.handleWatchEnd(watch, watch.forwardChanges(f.ctx, f.session, predecessors, f.batchQueue))
	})
	return nil
}

func (f *changeFeed) isWatched(target string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for outer := range keylist.IterateCoveringTargets(target) {
		if watch := f.watches[outer]; watch != nil && !watch.isDenied {
			return true
		}
	}
	return false
}

// handleWatchEnd ends the feed, unless the watch was replaced or has lost its access. The deletion of its namespace
// does end it, because the last purges there can no longer be read.
func (f *changeFeed) handleWatchEnd(watch *feedWatch, cause error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case f.watches[watch.target] != watch:
	case ignoreDenial(cause) != nil:
		f.cancel(cause)
	default:
		watch.isDenied = true
		select {
		case f.denials <- struct{}{}:
		default:
		}
	}
}

func ignoreDenial(err error) error {
	if errors.Is(err, client.ErrDenied) {
		return nil
	}
	return err
}
