package frontend

import (
	"bytes"
	"fmt"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// fullWatchReadBytes of results or scanned records end a read, which so answers its first watches in bounded time.
	// It leaves room below wire.MaxQueryResultBytes for one more page of changes.
	fullWatchReadBytes = wire.MaxQueryResultBytes / 2
	// Most watches are cheap, but each may scan a page, so a job has as many as it may have other pages.
	watchesPerTurn = wire.MaxFrameLength / operation.PageCost
)

// watchProgress combines the node's answers to a host's watches, so that they share one read (R6).
type watchProgress struct {
	read           *wire.Read
	changes        wire.ChangesQuery
	query          wire.Query
	result         wire.QueryResult
	evaluatedBytes int
	lastChange     uint64
	hasReader      bool
	isPaid         bool
	// lastPage is the last watch whose result is a page with changes.
	lastPage *wire.WatchRead
}

// emptyPage is the result of a watch that is authorized and has no changes.
var emptyPage = wire.Encode(&wire.QueryResult{Code: wire.Code_CODE_OK, Changes: &wire.ChangePage{}})

func (e *evaluator) startWatches(read *wire.Read) (*wire.ReadAnswer, error) {
	if len(read.WatchReads) > wire.MaxWatchReadCount || read.ThroughSequence > e.sequence {
		return nil, fmt.Errorf("%w: %d watch_reads through %d, expected at most %d through %d", ErrInvalidMessage, len(read.WatchReads), read.ThroughSequence, wire.MaxWatchReadCount, e.sequence)
	}
	// The rate is checked once, so that a read of more watches than the bucket holds can pass too.
	for _, watch := range read.WatchReads {
		if reader := e.connection.GetIdentity(watch.GetSession(), e.now); reader != nil {
			if err := e.checkRate(reader); err != nil {
				return nil, err
			}
		}
	}
	w := &watchProgress{read: read, isPaid: e.connection.isReadPaid(e.frame.Number, e.readIndex, true)}
	w.changes.ThroughSequence, w.query.Kind, w.result.Code = &read.ThroughSequence, &wire.Query_Changes{Changes: &w.changes}, wire.Code_CODE_OK
	e.watches = w
	return e.continueWatches()
}

func (e *evaluator) continueWatches() (*wire.ReadAnswer, error) {
	w := e.watches
	for _, watch := range w.read.WatchReads[len(w.result.WatchResults):] {
		if e.turnWatchCount++; e.turnWatchCount > watchesPerTurn {
			return nil, errTurnEnded
		}
		reader := e.connection.GetIdentity(watch.GetSession(), e.now)
		if reader == nil {
			w.result.WatchResults = append(w.result.WatchResults, wire.Encode(&wire.QueryResult{Code: wire.Code_CODE_NOT_ADMITTED}))
			continue
		}
		w.hasReader = true
		answer, err := e.runWatch(reader, watch)
		if err != nil {
			return nil, err
		}
		w.lastChange, w.result.WatchResults = max(w.lastChange, answer.LastChange), append(w.result.WatchResults, answer.Result)
		w.evaluatedBytes += int(answer.EvaluatedBytes) // It depends only on the log, so members agree on the end.
		if w.evaluatedBytes >= fullWatchReadBytes {
			break
		}
	}
	if !w.hasReader {
		return nil, ErrNoSession
	}
	encoded := wire.Encode(&w.result)
	digest := operation.ComputeResultDigest(encoded)
	combined := &wire.ReadAnswer{LastChange: w.lastChange, ResultDigest: digest[:]}
	if e.frame.IncludesResults {
		combined.Result = encoded
	}
	return combined, nil
}

// runWatch only authorizes a watch whose page would repeat the last one, and gives it an empty result. A host's
// watchers of a busy key so cost as much as one.
func (e *evaluator) runWatch(reader *membership.Identity, watch *wire.WatchRead) (*wire.ReadAnswer, error) {
	w := e.watches
	isRepeated := w.lastPage != nil && watch.GetKeyOrPrefix() == w.lastPage.KeyOrPrefix && watch.GetFrom().EqualVT(w.lastPage.From)
	if w.changes.KeyOrPrefix, w.changes.From = watch.GetKeyOrPrefix(), watch.GetFrom(); isRepeated {
		w.changes.From = &wire.ChangeCursor{Sequence: e.sequence + 1}
	}
	answer, err := e.runQuery(reader, &w.query, true)
	if err == nil && !answer.IsReaderRevoked && !w.isPaid {
		e.chargeReader(reader, 1)
	}
	var result wire.QueryResult
	switch {
	case err != nil:
	case isRepeated && bytes.Equal(answer.Result, emptyPage):
		answer.Result = []byte{}
	case len(answer.Result) > len(emptyPage) && result.UnmarshalVTUnsafe(answer.Result) == nil && result.Changes.GetChangeCount() > 0:
		w.lastPage = watch
	}
	return answer, err
}
