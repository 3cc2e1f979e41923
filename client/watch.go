package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// resumptionTimeout bounds how long one Next waits for a new login after the refusal of a certificate.
const resumptionTimeout = 10 * time.Second

var errResumptionTimeout = fmt.Errorf("the watch has not resumed within %s", resumptionTimeout)

// Cursor is a position in the change log of one namespace. Its text form is "SEQUENCE.OFFSET".
type Cursor struct {
	Sequence uint64
	// Offset counts the namespace's changes in that block.
	Offset uint32
}

// String returns the text form.
func (c Cursor) String() string { return fmt.Sprintf("%d.%d", c.Sequence, c.Offset) }

// MarshalText implements encoding.TextMarshaler.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) error {
	sequenceText, offsetText, _ := strings.Cut(string(text), ".")
	sequence, sequenceErr := strconv.ParseUint(sequenceText, 10, 64)
	offset, offsetErr := strconv.ParseUint(offsetText, 10, 32)
	if sequenceErr != nil || offsetErr != nil || sequence == 0 {
		return fmt.Errorf("%w: cursor %.80q, expected SEQUENCE.OFFSET with a sequence of at least 1", ErrInvalid, text)
	}
	*c = Cursor{Sequence: sequence, Offset: uint32(offset)}
	return nil
}

// ChangeKind is what happened to a key.
type ChangeKind string

// Kinds of change. Pruning a version is not a change.
const (
	ChangePut      ChangeKind = "put"
	ChangeDelete   ChangeKind = "delete"
	ChangeUndelete ChangeKind = "undelete"
	ChangeDestroy  ChangeKind = "destroy"
	ChangePurge    ChangeKind = "purge"
	ChangeMetadata ChangeKind = "metadata"
	ChangeExpire   ChangeKind = "expire"
)

var changeKinds = [...]ChangeKind{
	wire.ChangeKind_CHANGE_KIND_PUT:      ChangePut,
	wire.ChangeKind_CHANGE_KIND_DELETE:   ChangeDelete,
	wire.ChangeKind_CHANGE_KIND_UNDELETE: ChangeUndelete,
	wire.ChangeKind_CHANGE_KIND_DESTROY:  ChangeDestroy,
	wire.ChangeKind_CHANGE_KIND_PURGE:    ChangePurge,
	wire.ChangeKind_CHANGE_KIND_METADATA: ChangeMetadata,
	wire.ChangeKind_CHANGE_KIND_EXPIRE:   ChangeExpire,
}

// convertChangeKind returns "" for a kind of a later protocol version.
func convertChangeKind(kind wire.ChangeKind) ChangeKind {
	if kind < 0 || int(kind) >= len(changeKinds) {
		return ""
	}
	return changeKinds[kind]
}

// Change is one entry of the change log. It has no value: read that with GetVersion or Get, or use WatchSecret.
type Change struct {
	Key  string     `json:"key"`
	Kind ChangeKind `json:"kind"`
	// Version is the version affected; the current one for a purge or a metadata update.
	Version uint64 `json:"version"`
	// Sequence and Index identify the write: its block, and its index there.
	Sequence uint64 `json:"sequence"`
	Index    uint32 `json:"index"`
	// Cursor resumes a watch after this change.
	Cursor Cursor `json:"cursor"`
}

// WatchOptions are the optional settings of a watch.
type WatchOptions struct {
	// From resumes at a cursor of up to 10 minutes ago. Zero starts after every write saved so far.
	From Cursor
}

// Watcher delivers every change to a key or under a prefix once, in log order.
type Watcher struct {
	session     *Session
	keyOrPrefix string
	// watch is replaced when a new login resumes it.
	watch       atomic.Pointer[connpool.Watch]
	isClosed    atomic.Bool
	resumeMutex sync.Mutex
	// cancelResumption ends the latest call of resumeWatch.
	cancelResumption atomic.Pointer[context.CancelFunc]
	// notAfter identifies the session's certificate when watch started.
	notAfter *time.Time
}

// Watch follows a key, or a prefix if keyOrPrefix ends with a slash, until Close. ctx bounds only the
// start. To miss nothing, call Watch first and then read the current values.
func (s *Session) Watch(ctx context.Context, keyOrPrefix string, options WatchOptions) (*Watcher, error) {
	if _, err := operation.ParseKeyOrPrefix(keyOrPrefix); err != nil {
		return nil, newInvalidError(err)
	}
	w := &Watcher{session: s, keyOrPrefix: keyOrPrefix}
	if err := w.startWatch(ctx, options.From); err != nil {
		return nil, err
	}
	return w, nil
}

func (w *Watcher) startWatch(ctx context.Context, from Cursor) error {
	return w.session.renewer.runAdmitted(ctx, func() error {
		notAfter := w.session.renewer.notAfter.Load()
		watch, err := w.session.replicas.Watch(ctx, w.keyOrPrefix, connpool.Cursor(from))
		if err != nil {
			return convertWatchError(err, w.keyOrPrefix)
		}
		w.notAfter = notAfter
		if w.watch.Store(watch); w.isClosed.Load() {
			watch.Close()
		}
		return nil
	})
}

func (w *Watcher) receivePages(ctx context.Context) ([]*wire.ChangePage, error) {
	for {
		watch := w.watch.Load()
		pages, err := watch.Next(ctx)
		if err == nil {
			return pages, nil
		}
		if err := w.resumeWatch(ctx, watch, convertWatchError(err, w.keyOrPrefix)); err != nil {
			return nil, err
		}
	}
}

// resumeWatch replaces a watch that the refusal of a replaceable certificate has ended, and otherwise returns cause.
func (w *Watcher) resumeWatch(ctx context.Context, ended *connpool.Watch, cause error) error {
	if !isNotAdmitted(cause) {
		return cause
	}
	w.resumeMutex.Lock()
	defer w.resumeMutex.Unlock()
	if w.watch.Load() != ended { // A concurrent Next has replaced it.
		return nil
	}
	if !w.session.renewer.isReplaceable(w.notAfter) {
		return cause
	}
	ctx, cancel := context.WithTimeoutCause(ctx, resumptionTimeout, errResumptionTimeout)
	defer cancel()
	w.cancelResumption.Store(&cancel)
	err := cause
	if !w.isClosed.Load() {
		err = w.session.renewer.replaceRefusedLogin(ctx, w.notAfter, cause)
	}
	if err == nil {
		err = w.startWatch(ctx, Cursor(ended.GetCursor()))
	}
	if err != nil && w.isClosed.Load() {
		return convertWatchError(hostapi.ErrClosed, w.keyOrPrefix)
	}
	if errors.Is(err, context.DeadlineExceeded) && errors.Is(context.Cause(ctx), errResumptionTimeout) {
		return fmt.Errorf("%w: %w", ErrNoQuorum, err) // The caller of Next tries again after that.
	}
	return err
}

// Next waits for one or more changes, which a quorum has confirmed. While no quorum answers it returns
// ErrNoQuorum every few seconds. After that, or after the end of ctx, call it again: nothing is lost.
// ErrCursorTooOld, ErrDenied, ErrNotFound for a deleted namespace, and ErrClosed end the watch. Changes
// that precede those errors may be missing.
func (w *Watcher) Next(ctx context.Context) ([]Change, error) { return w.AppendNext(ctx, nil) }

// AppendNext is Next for a caller that reuses a slice. After an error it returns changes as they were.
func (w *Watcher) AppendNext(ctx context.Context, changes []Change) ([]Change, error) {
	pages, err := w.receivePages(ctx)
	if err != nil {
		return changes, err
	}
	return appendChanges(changes, w.keyOrPrefix, pages...), nil
}

func appendChanges(changes []Change, keyOrPrefix string, pages ...*wire.ChangePage) []Change {
	changeCount := 0
	for _, page := range pages {
		changeCount += int(page.GetChangeCount())
	}
	changes = slices.Grow(changes, changeCount)
	for _, page := range pages {
		for change := range page.IterateChanges() {
			changes = append(changes, Change{
				Key: keyOrPrefix + change.Suffix, Kind: convertChangeKind(change.Kind), Version: change.Version,
				Sequence: change.Sequence, Index: change.Index,
				Cursor: Cursor{Sequence: change.Sequence, Offset: change.Offset + 1},
			})
		}
	}
	return changes
}

// ListChanges iterates over the changes to a key, or under a prefix, that follow a cursor of up to 10 minutes ago. It
// includes every write that was saved before the call, and waits for no other. An error is the last element.
func (s *Session) ListChanges(ctx context.Context, keyOrPrefix string, from Cursor) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		for next := (&wire.ChangeCursor{Sequence: from.Sequence, Offset: from.Offset}); next != nil; {
			query := &wire.ChangesQuery{KeyOrPrefix: keyOrPrefix, From: next}
			answer, err := s.read(ctx, keyOrPrefix, &wire.Query{Kind: &wire.Query_Changes{Changes: query}})
			if err != nil {
				yield(Change{}, err)
				return
			}
			page := answer.Result.GetChanges()
			for _, change := range appendChanges(nil, keyOrPrefix, page) {
				if !yield(change, nil) {
					return
				}
			}
			next = page.GetNext()
		}
	}
}

// GetCursor returns the position after all changes that Next has returned. It also advances while
// nothing changes.
func (w *Watcher) GetCursor() Cursor { return Cursor(w.watch.Load().GetCursor()) }

// Close ends the watch. It may be repeated.
func (w *Watcher) Close() {
	w.isClosed.Store(true)
	if cancel := w.cancelResumption.Load(); cancel != nil {
		(*cancel)()
	}
	w.watch.Load().Close()
}

// verdictError adds a quorum's code to an error, without changing its text. Only that tells the refusal of a watch
// from an issuer's denial or a local one, which match ErrDenied too.
type verdictError struct {
	error
	code wire.Code
}

func (e verdictError) Unwrap() []error { return []error{e.error, connpool.CodeError{Code: e.code}} }

func convertWatchError(err error, keyOrPrefix string) error {
	ended, isEnded := errors.AsType[connpool.CodeError](err)
	switch {
	case ended.Code == wire.Code_CODE_NOT_ADMITTED, errors.Is(err, hostapi.ErrNotAdmitted):
		refusal := err
		if isEnded {
			refusal = hostapi.ErrNotAdmitted
		}
		return verdictError{convertReadError(refusal, keyOrPrefix), wire.Code_CODE_NOT_ADMITTED}
	case isEnded:
		return verdictError{convertCode(ended.Code, keyOrPrefix), ended.Code}
	case errors.Is(err, connpool.ErrFutureCursor), errors.Is(err, connpool.ErrTooManyWatches):
		err = newInvalidError(err)
	}
	return convertReadError(err, keyOrPrefix)
}
