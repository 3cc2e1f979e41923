package state

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// changeRecordOverheadBytes is what the lookup of a change record costs, in bytes that take as long to scan.
const changeRecordOverheadBytes = 256

// readChanges returns one page of the changes to a key or under a prefix (R6). It reads only the blocks that hold
// such a change, so its cost does not depend on how far the cursor lags.
func (q *queryEvaluator) readChanges(query *wire.ChangesQuery) *wire.QueryResult {
	name, access := q.authorizeReader(operation.ParseKeyOrPrefix, query.GetKeyOrPrefix(), permissionRead)
	if access.code != wire.Code_CODE_OK {
		return &wire.QueryResult{Code: access.code}
	}
	head := q.getHeadRecord()
	if query.IsStart {
		q.observeChange(head.Sequence)
		page := &wire.ChangePage{Next: &wire.ChangeCursor{Sequence: head.Sequence + 1}, StartTimeNs: head.TimeNs}
		if timeNs := getFirstTimerTime(head, q.members.FindMember(name.Company)); timeNs <= head.TimeNs {
			page.DueTimerTimeNs = max(1, timeNs)
		}
		q.result.Code, q.result.Changes = wire.Code_CODE_OK, page
		return &q.result
	}
	first, last := query.From.GetSequence(), head.Sequence
	if head.ChangeLogHorizon != 0 && first <= head.ChangeLogHorizon {
		return &wire.QueryResult{Code: wire.Code_CODE_CURSOR_TOO_OLD}
	}
	if query.ThroughSequence != nil {
		last = min(last, *query.ThroughSequence)
	}
	filter := changeFilter{name: query.KeyOrPrefix[len(name.Namespace)+1:], from: query.From}
	filter.isPrefix, filter.limit = strings.HasSuffix(query.KeyOrPrefix, "/"), getPageLimit(query.Limit)
	filter.topic = topic{name.Namespace, filter.name}
	if filter.isPrefix {
		filter.topic.name = findTopicName(filter.name)
	}
	q.result.Code, q.result.Changes = wire.Code_CODE_OK, q.buildChangePage(&filter, first, last)
	return &q.result
}

// changeFilter selects the changes of one page. name is relative to the namespace, and topic covers it.
type changeFilter struct {
	name     string
	isPrefix bool
	topic    topic
	from     *wire.ChangeCursor
	limit    int
}

// isCovered reports whether name, which is the filter's or its topic's, covers the key.
func (f *changeFilter) isCovered(key, name string) bool {
	if f.isPrefix {
		return strings.HasPrefix(key, name)
	}
	return key == name
}

// buildChangePage reads the blocks from first through last, within a scanBudget. Only a record with a change of the
// topic is charged, so replicas agree on the page and its cost, whichever hashes collide in their indexes.
func (q *queryEvaluator) buildChangePage(filter *changeFilter, first, last uint64) *wire.ChangePage {
	page, budget := &wire.ChangePage{}, scanBudget{}
	q.visitTopicBlocks(filter.topic, first, last, func(sequence uint64) bool {
		record := q.loadChangeRecord(filter.topic.namespace, sequence)
		if hasTopic := q.appendMatches(page, filter, sequence, record); !hasTopic {
			return true
		}
		isExhausted := budget.chargeRecord(len(record) + changeRecordOverheadBytes)
		if isExhausted && page.Next == nil {
			page.Next = &wire.ChangeCursor{Sequence: sequence + 1}
			q.observeChange(sequence)
		}
		return page.Next == nil
	})
	q.loadedValueBytes += budget.byteCount
	return page
}

// appendMatches adds the selected changes of a block's record to page, and sets page.Next if that fills it. It reports
// whether the record has a change of the filter's topic.
func (q *queryEvaluator) appendMatches(page *wire.ChangePage, filter *changeFilter, sequence uint64, record []byte,
) (hasTopic bool) {
	q.visitChanges(record, func(change wire.PagedChange) bool {
		if !filter.isCovered(change.Suffix, filter.topic.name) {
			return true
		}
		hasTopic = true
		isBeforeCursor := sequence == filter.from.GetSequence() && change.Offset < filter.from.GetOffset()
		if isBeforeCursor || !filter.isCovered(change.Suffix, filter.name) {
			return true
		}
		change.Sequence, change.Suffix = sequence, change.Suffix[len(filter.name):]
		page.AppendChange(change)
		q.observeChange(sequence)
		if int(page.ChangeCount) == filter.limit {
			page.Next = &wire.ChangeCursor{Sequence: sequence, Offset: change.Offset + 1}
		}
		return page.Next == nil
	})
	return hasTopic
}

// visitChanges visits the entries of an encoded ChangeRecord without allocating. A change has no Sequence, and its
// Suffix, which aliases record, follows the namespace.
func (r *recordReader) visitChanges(record []byte, visit func(change wire.PagedChange) (shouldContinue bool)) {
	var change wire.PagedChange
	for ; len(record) > 0; change.Offset++ {
		encoded, length := protowire.ConsumeBytes(record[1:])
		var entry wire.Change
		isEntry := uint64(record[0]) == protowire.EncodeTag(1, protowire.BytesType) && length >= 0
		if !isEntry || entry.UnmarshalVTUnsafe(encoded) != nil {
			r.setError(fmt.Errorf("%w: a change record ends with %d malformed bytes", ErrCorruptState, len(record)))
			return
		}
		if entry.Key != "" {
			change.Suffix = entry.Key
		}
		change.Index, change.Kind, change.Version = entry.Index, entry.Kind, entry.Version
		if !visit(change) {
			return
		}
		record = record[1+length:]
	}
}
