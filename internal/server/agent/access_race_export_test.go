package agent

import (
	"context"
	"iter"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/keylist"
)

// ScanCompany yields the names of a SCAN of the mount of session's company, or of a LIST unless isRecursive.
func ScanCompany(
	ctx context.Context, session *client.Session, timeout time.Duration, isRecursive bool,
) iter.Seq2[string, error] {
	return ListMount(ctx, session, session.GetCompany(), timeout, isRecursive)
}

// ListMount is ScanCompany for the mount of company.
func ListMount(
	ctx context.Context, session *client.Session, company string, timeout time.Duration, isRecursive bool,
) iter.Seq2[string, error] {
	lister := keylist.Lister{Session: session, Timeout: timeout}
	return lister.List(ctx, company+"/", client.ListOptions{IsRecursive: isRecursive})
}

// PollFeedAfterChange starts a feed, calls change, and returns the result of the feed's first poll as pollErr.
func PollFeedAfterChange(
	ctx context.Context, session *client.Session, timeout time.Duration, change func(),
) (pollErr, startErr error) {
	budget := watchBudget{workloadCount: new(atomic.Int64), agentCount: new(atomic.Int64)}
	feed := newChangeFeed(ctx, session, timeout, budget)
	defer feed.close()
	if err := feed.addWatches(client.Cursor{}); err != nil {
		return nil, err
	}
	cursor, _ := feed.getCursor()
	change()
	return feed.pollAccess(cursor), nil
}
