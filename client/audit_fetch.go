package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A replica answers reads of a block shortly before it has recorded the block's entries.
const (
	headRetryCount    = 3
	headRetryInterval = 100 * time.Millisecond
)

// auditSource is what one listing has learned about a replica.
type auditSource struct {
	member int
	// oldestIndex is the replica's own statement, and 0 until it has answered.
	oldestIndex uint64
	// err excludes the replica from the rest of the listing.
	err error
	// missedCursor is the last cursor for which it supplied nothing.
	missedCursor *wire.AuditAnchor
}

// auditFetcher walks a chain backward from a verified anchor. So each frame verifies on arrival, and
// any replica can supply any part.
type auditFetcher struct {
	session   *Session
	fetchPage auditPageFetcher
	// onPage may be nil.
	onPage  func()
	members *membership.MemberList
	head    *wire.AuditAnchor
	// sources take turns, so that a slow one delays only its share. The own company's replica is first.
	sources    []auditSource
	fetchCount int
}

func (s *Session) newAuditFetcher(head *wire.AuditAnchor, onPage func()) *auditFetcher {
	fetcher := &auditFetcher{session: s, fetchPage: s.replicas.FetchAudit, onPage: onPage, members: s.client.trust.getMembers(), head: head}
	for _, member := range fetcher.members.GetVoters() {
		if fetcher.members.Members[member].Name == s.company {
			fetcher.fetchCount = len(fetcher.sources)
		}
		fetcher.sources = append(fetcher.sources, auditSource{member: member})
	}
	return fetcher
}

// getAnchor returns the first anchor from index on, which is at most the head.
func (f *auditFetcher) getAnchor(ctx context.Context, index uint64) (*wire.AuditAnchor, error) {
	if index > f.head.Index-f.head.Index%audit.AnchorInterval {
		return f.head, nil
	}
	return f.session.readAuditAnchor(ctx, &wire.AuditQuery{Selector: &wire.AuditQuery_MinIndex{MinIndex: index}})
}

// getOldestIndex returns the lowest index that any replica may hold.
func (f *auditFetcher) getOldestIndex() uint64 {
	oldestIndex := uint64(math.MaxUint64)
	for _, source := range f.sources {
		if source.err == nil {
			oldestIndex = min(oldestIndex, max(source.oldestIndex, 1))
		}
	}
	return oldestIndex
}

// fetchInterval returns the entries from firstIndex to the next anchor, which is at endIndex. If no
// replica has some entry, it returns those after it.
func (f *auditFetcher) fetchInterval(ctx context.Context, firstIndex uint64) (entries []AuditEntry, endIndex uint64, err error) {
	anchor, err := f.getAnchor(ctx, firstIndex)
	if err != nil {
		return nil, 0, err
	}
	interval := auditInterval{company: f.session.company, firstIndex: firstIndex, cursor: anchor, entries: make([]AuditEntry, anchor.Index-firstIndex+1)}
	err = f.fillInterval(ctx, &interval)
	for retryCount := 0; err == nil && interval.cursor == f.head && retryCount < headRetryCount; retryCount++ {
		time.Sleep(headRetryInterval)
		for index := range f.sources {
			f.sources[index].oldestIndex, f.sources[index].missedCursor = 0, nil
		}
		err = f.fillInterval(ctx, &interval)
	}
	return interval.entries[interval.cursor.Index+1-firstIndex:], anchor.Index, err
}

// fillInterval returns once the interval is complete or no replica has the entry at its cursor.
func (f *auditFetcher) fillInterval(ctx context.Context, interval *auditInterval) error {
	requests := newAuditRequests(ctx, f.fetchPage, f.members)
	defer requests.cancelAll()
	for ctx.Err() == nil {
		if requests.canStart() {
			if source := f.selectSource(interval.cursor, requests); source != nil {
				requests.startRequest(source.member, &wire.AuditFetch{FirstIndex: interval.firstIndex, LastIndex: interval.cursor.Index})
			}
		}
		if requests.countPending() == 0 {
			break
		}
		if reply := requests.waitForReply(); reply != nil {
			if f.acceptReply(reply, interval); interval.isComplete() {
				return nil
			}
		}
	}
	var failures []error
	for _, source := range f.sources {
		if source.err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", f.members.Members[source.member].Name, source.err))
		}
	}
	if len(failures) > f.members.GetFaultCount() || ctx.Err() != nil {
		return fmt.Errorf("%w: no replica supplied audit entry %d: %w", ErrNoQuorum, interval.cursor.Index, errors.Join(failures...))
	}
	return nil
}

// selectSource returns the next source in turn that may have the entry at cursor, or nil.
func (f *auditFetcher) selectSource(cursor *wire.AuditAnchor, requests *auditRequests) *auditSource {
	for range f.sources {
		source := &f.sources[f.fetchCount%len(f.sources)]
		if f.fetchCount++; source.err == nil && source.oldestIndex <= cursor.Index && source.missedCursor != cursor && !requests.isPending(source.member) {
			return source
		}
	}
	return nil
}

// acceptReply also takes what a late reply holds below the cursor.
func (f *auditFetcher) acceptReply(reply *auditReply, interval *auditInterval) {
	source, cursor := &f.sources[slices.IndexFunc(f.sources, func(source auditSource) bool { return source.member == reply.member })], interval.cursor
	if source.err = reply.err; source.err == nil {
		source.oldestIndex, source.err = cmp.Or(reply.page.OldestIndex, math.MaxUint64), interval.prependFrames(reply.page.Frames)
	}
	if interval.cursor != cursor && f.onPage != nil {
		f.onPage()
	} else if interval.cursor == cursor && reply.request.LastIndex == cursor.Index {
		source.missedCursor = cursor
	}
}

// auditInterval is filled from its end. The entries after cursor are verified, and so is cursor.
type auditInterval struct {
	company    string
	firstIndex uint64
	cursor     *wire.AuditAnchor
	entries    []AuditEntry
}

func (i *auditInterval) isComplete() bool { return i.cursor.Index < i.firstIndex }

func (i *auditInterval) prependFrames(frames [][]byte) error {
	for _, frame := range slices.Backward(frames) {
		content, err := audit.DecompressFrame(frame)
		run := &wire.AuditRun{}
		if err := errors.Join(err, wire.DecodeBounded(content, run)); err != nil {
			return err
		}
		if run.FirstIndex > i.cursor.Index {
			continue // Another replica has supplied these meanwhile.
		}
		if len(run.Entries) > 0 && run.FirstIndex+uint64(len(run.Entries)) <= i.cursor.Index && i.cursor.Index+1-i.firstIndex < uint64(len(i.entries)) {
			return nil // The replica has a gap before the frames that it supplied.
		}
		previousDigests, isValid := audit.VerifyRun(run, i.cursor)
		if !isValid {
			return fmt.Errorf("the entries up to index %d do not match the verified digest", i.cursor.Index)
		}
		startIndex := max(run.FirstIndex, i.firstIndex)
		for index := startIndex; index <= i.cursor.Index; index++ {
			var entry wire.AuditEntry
			if err := wire.DecodeBounded(run.Entries[index-run.FirstIndex], &entry); err != nil {
				return err
			}
			i.entries[index-i.firstIndex] = AuditEntry{
				Company: i.company, Index: index, Time: time.Unix(0, entry.TimeNs).UTC(), Actor: entry.Actor, Action: entry.Action,
				Target: entry.Target, Version: entry.Version, Detail: entry.Detail, Sequence: entry.Sequence, RequestIndex: entry.RequestIndex,
				PreviousDigest: previousDigests[index-run.FirstIndex].String(),
			}
		}
		if i.cursor = (&wire.AuditAnchor{Index: startIndex - 1, Digest: previousDigests[startIndex-run.FirstIndex][:]}); i.isComplete() {
			break
		}
	}
	return nil
}
