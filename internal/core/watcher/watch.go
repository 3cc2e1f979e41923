package watcher

import (
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxBufferedChangeCount suspends the reads of a watch whose consumer is slow.
const maxBufferedChangeCount = wire.MaxPageCount

// CodeError is a verified answer that refuses or ends a watch.
type CodeError struct{ Code wire.Code }

func (e CodeError) Error() string { return "the watch ended with " + e.Code.String() }

// Cursor is a position in the change log of one namespace.
type Cursor struct {
	Sequence uint64
	Offset   uint32
}

// Session is an identity that has watches.
type Session struct {
	// Owner is the driver's.
	Owner any
	// RateGroup is equal for the sessions that share a request rate.
	RateGroup string

	watches watchList
}

type subscriptionState uint8

const (
	notSubscribed subscriptionState = iota
	// subscribing lasts until the end of the Request that has the subscription.
	subscribing
	subscribed
)

type readPhase uint8

const (
	readIdle readPhase = iota
	readQueued
	readOpen
)

// Watch follows the changes of a key or prefix, or the value of a key. The driver sets the exported fields.
type Watch struct {
	Owner       any
	Session     *Session
	KeyOrPrefix string

	id uint32
	// positions has the index plus one in each watchList, or zero.
	positions    [listKindCount]int32
	subscription subscriptionState
	phase        readPhase
	// needsAuthorization asks for a read of changes, although there may be no new block.
	needsAuthorization bool
	// firstCheckNumber is that of the first check that covers the subscription.
	firstCheckNumber uint64
	// cursor follows the last verified read. Set.getReadCursor adds what the checks have confirmed.
	cursor Cursor
	// verifiedSequence is a block that q replicas have executed, and through which the watch must read.
	verifiedSequence uint64
	hints            *quorum.HintTally
	// hintedSequence is the highest that f+1 members have named since the last read of the value began. It outlasts
	// the hints, and so only decides whether that is read again.
	hintedSequence uint64
	// readTime is the start of the last read of the value, or for a watch of changes, of those.
	readTime    time.Time
	outageCount uint32
	// readErr is a temporary failure of its reads of changes that the owner has yet to take.
	readErr, finalErr error

	// value is nil for a watch of changes, which alone uses the rest.
	value *valueState
	// pages hold the changeCount changes that follow deliveredCursor.
	pages           []*wire.ChangePage
	changeCount     int
	deliveredCursor Cursor
	// limitedTime is since when its reads have been refused for their rate without a report, or zero.
	limitedTime time.Time
}

// GetID returns the number of the watch's subscription.
func (w *Watch) GetID() uint32 { return w.id }

// AddChangeWatch starts to follow changes at from. sequence is the block that a read has just found to be the last.
func (s *Set) AddChangeWatch(watch *Watch, from Cursor, sequence uint64) error {
	if err := s.addWatch(watch); err != nil {
		return err
	}
	watch.cursor, watch.verifiedSequence = from, sequence
	s.recordLatestSequence(sequence)
	s.queueControl(&s.unsubscribed, watch)
	s.scheduleRead(watch)
	return nil
}

// TakePages returns the changes that have been read, in pages that are not empty. Without any, it returns what
// TakeError does.
func (s *Set) TakePages(watch *Watch) ([]*wire.ChangePage, error) {
	pages, wasSuspended := watch.pages, watch.isSuspended()
	if len(pages) == 0 {
		return nil, s.TakeError(watch)
	}
	if watch.pages, watch.changeCount = nil, 0; wasSuspended { // Its hints may be forgotten, and no check has covered it.
		watch.verifiedSequence = max(watch.verifiedSequence, s.verifiedSequence)
		s.scheduleRead(watch)
	}
	return pages, nil
}

// TakeError returns why the watch has ended, or once for each outage an error that matches hostapi.ErrNoQuorum.
func (s *Set) TakeError(watch *Watch) error {
	switch {
	case watch.finalErr != nil:
		return watch.finalErr
	case watch.readErr != nil:
		err := watch.readErr
		watch.readErr = nil
		return err
	case watch.outageCount != s.outageCount:
		watch.outageCount = s.outageCount
		return s.outageErr
	}
	return nil
}

// GetCursor returns the position that follows the changes that TakePages has returned.
func (s *Set) GetCursor(watch *Watch) Cursor {
	if watch.changeCount > 0 {
		return watch.deliveredCursor
	}
	return s.getReadCursor(watch)
}

// getTarget returns the block through which the watch must read.
func (s *Set) getTarget(watch *Watch) uint64 {
	if watch.hints == nil {
		return watch.verifiedSequence
	}
	return max(watch.verifiedSequence, watch.hints.GetSequence(s.members))
}

// isSuspended reports that the watch is known to be behind, and that its owner must act first. Checks skip it.
func (w *Watch) isSuspended() bool { return w.changeCount >= maxBufferedChangeCount || w.isValueDue() }
