package evaluation

import (
	"bytes"
	"fmt"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// fullWatchReadBytes of results or scanned records end a read, which so answers its first watches in bounded time.
	// It leaves room below wire.MaxQueryResultBytes for one more page of changes.
	fullWatchReadBytes = wire.MaxQueryResultBytes / 2
	// MaxWatchesPerBatch is as many as a request may have other pages: most watches are cheap, but each may scan one.
	MaxWatchesPerBatch = wire.MaxFrameLength / operation.PageCost
)

// WatchSessions connects a read of watches to its host's sessions.
type WatchSessions interface {
	// FindReader returns nil for a session that is not open.
	FindReader(session uint32) *Reader
	// ChargeWatch reports an answered watch of a reader that is not revoked, which counts as one request.
	ChargeWatch(reader *Reader)
}

// WatchProgress combines the answers to a host's watches, so that they share one read (R6). It holds the read between
// batches, and any Evaluator can continue it.
type WatchProgress struct {
	watches         []*wire.WatchRead
	throughSequence uint64
	sessions        WatchSessions

	changes        wire.ChangesQuery
	query          wire.Query
	result         wire.QueryResult
	evaluatedBytes int
	lastChange     uint64
	isStarted      bool
	hasReader      bool
	// lastPage is the last watch whose result is a page with changes.
	lastPage *wire.WatchRead
}

// emptyPage is the result of a watch that is authorized and has no changes.
var emptyPage = wire.Encode(&wire.QueryResult{Code: wire.Code_CODE_OK, Changes: &wire.ChangePage{}})

// NewWatchProgress prepares a read of the changes of watches through throughSequence. It retains watches.
func NewWatchProgress(watches []*wire.WatchRead, throughSequence uint64, sessions WatchSessions) *WatchProgress {
	w := &WatchProgress{watches: watches, throughSequence: throughSequence, sessions: sessions}
	w.changes.ThroughSequence, w.query.Kind = &w.throughSequence, &wire.Query_Changes{Changes: &w.changes}
	w.result.Code = wire.Code_CODE_OK
	return w
}

// EvaluateWatches is EvaluateQuery for a read of watches. After ErrWatchesUnfinished, the next call needs the same
// Request.Sequence, and the caller sums the WorkCount and UsedBytes of all calls. Any other error ends w. The change
// log is recent and so in memory, and the read ignores Request.AllowsBulk and Request.AllowsDisk.
func (e *Evaluator) EvaluateWatches(request *Request, w *WatchProgress) (*Outcome, error) {
	e.outcome = Outcome{}
	if !w.isStarted {
		w.isStarted, e.outcome.UsedBytes = true, operation.ComputeReservedBytes(&wire.Read{WatchReads: w.watches})
	}
	if len(w.watches) > wire.MaxWatchReadCount || w.throughSequence > request.Sequence {
		return e.refuse(fmt.Errorf("%w: %d watch_reads through %d, expected at most %d through %d",
			ErrInvalidRead, len(w.watches), w.throughSequence, wire.MaxWatchReadCount, request.Sequence))
	}
	for len(w.result.WatchResults) < len(w.watches) && w.evaluatedBytes < fullWatchReadBytes {
		if e.watchCount == MaxWatchesPerBatch {
			return e.refuse(ErrWatchesUnfinished)
		}
		e.watchCount++
		result, err := e.runWatch(request, w, w.watches[len(w.result.WatchResults)])
		if err != nil {
			return e.refuse(err)
		}
		w.result.WatchResults = append(w.result.WatchResults, result)
	}
	if !w.hasReader {
		return e.refuse(ErrNoSession)
	}
	encoded := wire.Encode(&w.result)
	digest := operation.ComputeResultDigest(encoded)
	e.outcome.Statement = wire.NewStatement(w.lastChange, digest[:])
	if request.IncludesResult {
		e.outcome.Result = encoded
	}
	return &e.outcome, nil
}

// runWatch returns the encoded result of one watch. It only authorizes a watch whose page would repeat the last one,
// and gives it an empty result. A host's watchers of a busy key so cost as much as one.
func (e *Evaluator) runWatch(request *Request, w *WatchProgress, watch *wire.WatchRead) ([]byte, error) {
	reader := w.sessions.FindReader(watch.GetSession())
	if !IsOpen(reader, request.Now) {
		return wire.Encode(&wire.QueryResult{Code: wire.Code_CODE_NOT_ADMITTED}), nil
	}
	isRepeated := w.lastPage != nil && watch.GetKeyOrPrefix() == w.lastPage.KeyOrPrefix &&
		watch.GetFrom().EqualVT(w.lastPage.From)
	w.hasReader, w.changes.KeyOrPrefix, w.changes.From = true, watch.GetKeyOrPrefix(), watch.GetFrom()
	if isRepeated {
		w.changes.From = &wire.ChangeCursor{Sequence: request.Sequence + 1}
	}
	answer, err := e.runQuery(request, reader, &w.query, state.ReadOptions{IncludesResult: true})
	if err != nil {
		return nil, err
	}
	if !answer.IsReaderRevoked {
		w.sessions.ChargeWatch(reader)
	}
	w.lastChange = max(w.lastChange, answer.LastChange)
	w.evaluatedBytes += int(answer.EvaluatedBytes) // It depends only on the log, so members agree on the end.
	if isRepeated && bytes.Equal(answer.Result, emptyPage) {
		return []byte{}, nil
	}
	if hasChanges(answer.Result) {
		w.lastPage = watch
	}
	return bytes.Clone(answer.Result), nil
}

func hasChanges(encodedResult []byte) bool {
	var result wire.QueryResult
	return len(encodedResult) > len(emptyPage) && result.UnmarshalVTUnsafe(encodedResult) == nil &&
		result.Changes.GetChangeCount() > 0
}
