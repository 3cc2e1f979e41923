package frontend

import (
	"fmt"

	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// fullWatchResultBytes leaves room below wire.MaxQueryResultBytes for one more page of changes.
const fullWatchResultBytes = wire.MaxQueryResultBytes / 2

// readWatches combines the node's answers to a host's watches, so that they share one read (R6).
func (e *evaluator) readWatches(read *wire.Read) (*wire.ReadAnswer, error) {
	if len(read.WatchReads) > wire.MaxWatchReadCount || read.ThroughSequence > e.sequence {
		return nil, fmt.Errorf("%w: %d watch_reads through %d, expected at most %d through %d", ErrInvalidMessage, len(read.WatchReads), read.ThroughSequence, wire.MaxWatchReadCount, e.sequence)
	}
	combined, result := &wire.ReadAnswer{}, &wire.QueryResult{Code: wire.Code_CODE_OK}
	changes := &wire.ChangesQuery{ThroughSequence: new(read.ThroughSequence)}
	query, hasReader := &wire.Query{Kind: &wire.Query_Changes{Changes: changes}}, false
	for _, watch := range read.WatchReads {
		reader := e.connection.GetIdentity(watch.GetSession(), e.now)
		if reader == nil {
			result.WatchResults = append(result.WatchResults, wire.Encode(&wire.QueryResult{Code: wire.Code_CODE_NOT_ADMITTED}))
			continue
		}
		changes.KeyOrPrefix, changes.From, hasReader = watch.GetKeyOrPrefix(), watch.GetFrom(), true
		answer, err := e.runQuery(reader, query, 1, true)
		if err != nil {
			return nil, err
		}
		combined.LastChange = max(combined.LastChange, answer.LastChange)
		result.WatchResults = append(result.WatchResults, answer.Result)
		if combined.EvaluatedBytes += uint32(len(answer.Result)); combined.EvaluatedBytes >= fullWatchResultBytes {
			break
		}
	}
	if !hasReader {
		return nil, ErrNoSession
	}
	encoded := wire.Encode(result)
	digest := operation.ComputeResultDigest(encoded)
	if combined.ResultDigest = digest[:]; e.includesResults {
		combined.Result = encoded
	}
	return combined, nil
}
