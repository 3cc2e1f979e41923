package state

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// readChanges serves R6.
func (q *queryEvaluator) readChanges(query *wire.ChangesQuery) *wire.QueryResult {
	name, access := q.authorizeReader(operation.ParseKeyOrPrefix, query.GetKeyOrPrefix(), permissionRead)
	if access.code != wire.Code_CODE_OK {
		return &wire.QueryResult{Code: access.code}
	}
	head := q.getHeadRecord()
	if query.IsStart {
		q.observeChange(head.Sequence)
		page := &wire.ChangePage{Next: &wire.ChangeCursor{Sequence: head.Sequence + 1}, StartTimeNs: head.TimeNs}
		if len(head.TimerCursor) > 0 && getTimerTime(head.TimerCursor) <= head.TimeNs {
			page.DueTimerTimeNs = max(1, getTimerTime(head.TimerCursor))
		}
		return &wire.QueryResult{Code: wire.Code_CODE_OK, Changes: page}
	}
	first, last := query.From.GetSequence(), head.Sequence
	if head.ChangeLogHorizon != 0 && first <= head.ChangeLogHorizon {
		return &wire.QueryResult{Code: wire.Code_CODE_CURSOR_TOO_OLD}
	}
	if query.ThroughSequence != nil {
		last = min(last, *query.ThroughSequence)
	}
	isPrefix := strings.HasSuffix(query.KeyOrPrefix, "/")
	filter := changeFilter{name: query.KeyOrPrefix[len(name.Namespace)+1:], isPrefix: isPrefix, from: query.From, limit: getPageLimit(query.Limit)}
	page := &wire.ChangePage{}
	window := q.changeCache.getWindow(name.Namespace)
	if !isPrefix && !window.isContiguousWith(first) {
		first, last = q.narrowChangeRange(query.KeyOrPrefix, first, last)
	}
	if first <= last {
		if changes, isCached := q.loadCachedChanges(window, name.Namespace, first, last); isCached {
			q.appendMatches(page, &filter, changes)
		} else {
			if !isPrefix { // The scan budget must not depend on the cache.
				first, last = q.narrowChangeRange(query.KeyOrPrefix, first, last)
			}
			q.scanChanges(page, &filter, name.Namespace, first, last)
		}
	}
	return &wire.QueryResult{Code: wire.Code_CODE_OK, Changes: page}
}

// changeFilter selects the changes of one page. name is relative to the namespace.
type changeFilter struct {
	name     string
	isPrefix bool
	from     *wire.ChangeCursor
	limit    int
}

func (f *changeFilter) isMatch(change *wire.PagedChange) bool {
	return (change.Suffix == f.name || f.isPrefix && strings.HasPrefix(change.Suffix, f.name)) &&
		(change.Sequence != f.from.GetSequence() || change.Offset >= f.from.GetOffset())
}

// appendMatches sets page.Next when the page is full. The suffixes of changes follow the namespace.
func (q *queryEvaluator) appendMatches(page *wire.ChangePage, filter *changeFilter, changes []wire.PagedChange) {
	var buffer [128]int
	matches := buffer[:0]
	for index := 0; index < len(changes) && len(matches) < filter.limit-int(page.ChangeCount); index++ {
		if filter.isMatch(&changes[index]) {
			matches = append(matches, index)
		}
	}
	page.Grow(len(matches))
	for _, index := range matches {
		change := changes[index]
		change.Suffix = change.Suffix[len(filter.name):]
		page.AppendChange(change)
		q.observeChange(change.Sequence)
		if int(page.ChangeCount) == filter.limit {
			page.Next = &wire.ChangeCursor{Sequence: change.Sequence, Offset: change.Offset + 1}
		}
	}
}

// scanChanges fills page from the stored records, within a scanBudget.
func (q *queryEvaluator) scanChanges(page *wire.ChangePage, filter *changeFilter, namespace string, first, last uint64) {
	budget, name := scanBudget{}, []byte(filter.name)
	q.visitChangeRecords(namespace, first, last, func(sequence uint64, value []byte) bool {
		if bytes.Contains(value, name) { // Most records name only other keys, and need no decoding.
			q.appendMatches(page, filter, q.loadRecordChanges(namespace, sequence, value))
		}
		if page.Next == nil && budget.chargeRecord(len(value)) {
			page.Next = &wire.ChangeCursor{Sequence: sequence + 1}
			q.observeChange(sequence)
		}
		return page.Next == nil
	})
}

// appendRecordChanges decodes a ChangeRecord. The result does not alias value.
func (q *queryEvaluator) appendRecordChanges(changes []wire.PagedChange, sequence uint64, value []byte) []wire.PagedChange {
	var record wire.ChangeRecord
	q.decodeRecord([]byte{tableChange}, bytes.Clone(value), &record)
	changes = slices.Grow(changes, len(record.Changes))
	name := ""
	for offset, change := range record.Changes {
		name = cmp.Or(change.Key, name)
		changes = append(changes, wire.PagedChange{
			Suffix: name, Sequence: sequence, Offset: uint32(offset), Index: change.Index, Kind: change.Kind, Version: change.Version,
		})
	}
	return changes
}

// narrowChangeRange excludes blocks that the key's record shows not to have changed it. A key without
// a record has no change in the log, because its tombstone is removed after the purge's log record.
func (q *queryEvaluator) narrowChangeRange(key string, first, last uint64) (narrowedFirst, narrowedLast uint64) {
	record, _ := q.loadKeyRecord(key)
	if record.PreviousChangeSequence < first {
		first = max(first, record.ChangeSequence)
	}
	return first, min(last, record.ChangeSequence)
}

// visitChangeRecords visits a namespace's encoded ChangeRecord of each block from first through last that
// has one. The value is valid during the call.
func (q *queryEvaluator) visitChangeRecords(namespace string, first, last uint64, visit func(sequence uint64, value []byte) bool) {
	if first > last {
		return
	}
	var key, earlierParts []byte
	buffer, locations := q.scratch.allocateBuffer(), q.listChangeLocations(namespace, first, last)
	for index, location := range locations {
		sequence, part := q.changeIndex.splitLocation(location)
		key = buildChangeKey(key[:0], sequence, part)
		value := q.findPackedEntry(q.appendBytes(buffer, key), namespace)
		if value == nil {
			q.reportMissingRecord(key)
			return
		}
		// Concatenated encodings decode as one record.
		if index+1 < len(locations) && locations[index+1] == location+1 {
			earlierParts = append(earlierParts, value...)
			continue
		}
		if earlierParts != nil {
			value, earlierParts = append(earlierParts, value...), nil
		}
		if !visit(sequence, value) {
			return
		}
	}
}
