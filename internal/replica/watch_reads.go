package replica

import (
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/node"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// fullWatchResultBytes leaves room below wire.MaxQueryResultBytes for one more page of changes.
const fullWatchResultBytes = wire.MaxQueryResultBytes / 2

// findWatchReaders returns the identity of each watch read, or nil for a session that is not open or
// has lapsed, and one identity that is not nil, if there is any.
func (c *clientConn) findWatchReaders(reads []*wire.WatchRead) (readers []*membership.Identity, anyReader *membership.Identity) {
	readers, now := make([]*membership.Identity, len(reads)), time.Now()
	for index, read := range reads {
		if reader := c.sessions[read.GetSession()]; reader != nil && !now.After(reader.NotAfter) {
			readers[index], anyReader = reader, reader
		}
	}
	return readers, anyReader
}

func checkWatchReads(request *wire.ReadRequest) error {
	if len(request.WatchReads) > wire.MaxWatchReadCount || request.AsOfSequence == nil {
		return fmt.Errorf("%w: %d watch_reads, expected at most %d and as_of_sequence", errInvalidMessage, len(request.WatchReads), wire.MaxWatchReadCount)
	}
	return nil
}

// readWatches combines the node's answers to a host's watches, so that they share one message (R6).
// It returns node.ErrReadHeld until the replica has executed the last block of the read.
func (r *clientRead) readWatches() (*wire.ReadAnswer, error) {
	combined, result, byteCount := &wire.ReadAnswer{}, &wire.QueryResult{Code: wire.Code_CODE_OK}, 0
	changes := &wire.ChangesQuery{ThroughSequence: r.request.AsOfSequence}
	query := &wire.Query{Kind: &wire.Query_Changes{Changes: changes}}
	for index, read := range r.request.WatchReads {
		if r.watchReaders[index] == nil {
			result.WatchResults = append(result.WatchResults, wire.Encode(&wire.QueryResult{Code: wire.Code_CODE_NOT_ADMITTED}))
			continue
		}
		changes.KeyOrPrefix, changes.From = read.GetKeyOrPrefix(), read.GetFrom()
		answer, err := r.client.server.node.Read(r.watchReaders[index], query, mvcc.Latest, true)
		if err != nil {
			return nil, err
		}
		if answer.ExecutedSequence < *changes.ThroughSequence {
			return nil, node.ErrReadHeld
		}
		if combined.EpochDigest == nil { // The caller holds the read if a later epoch has started since.
			combined.EpochDigest, combined.ExecutedSequence = answer.EpochDigest, answer.ExecutedSequence
		}
		combined.LastChange = max(combined.LastChange, answer.LastChange)
		result.WatchResults = append(result.WatchResults, answer.Result)
		if byteCount += len(answer.Result); byteCount >= fullWatchResultBytes {
			break
		}
	}
	encoded := wire.Encode(result)
	digest := operation.ComputeResultDigest(encoded)
	combined.ResultDigest = digest[:]
	if r.request.IncludesResult {
		combined.Result = encoded
	}
	return combined, nil
}
