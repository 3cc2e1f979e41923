package state

import (
	"cmp"
	"strings"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// One page scans at most this much, however few of the records it shows.
const (
	maxScannedRecordCount = 4 * wire.MaxPageCount
	maxScannedBytes       = 1 << 20
	// A list counts a listed key's custom metadata toward maxScannedBytes only above this size.
	maxFreeMetadataBytes = 256
	// A list passes over a key that it does not show in a fraction of the time, so such a key counts by
	// its size alone, divided by skippedBytesDivisor, plus skippedKeyBytes.
	skippedBytesDivisor = 8
	skippedKeyBytes     = 24
)

type scanBudget struct{ recordCount, byteCount int }

// chargeRecord counts one record and reports whether the budget is used up.
func (b *scanBudget) chargeRecord(byteCount int) (isExhausted bool) {
	b.recordCount++
	return b.chargeBytes(byteCount)
}

func (b *scanBudget) chargeBytes(byteCount int) (isExhausted bool) {
	b.byteCount += byteCount
	return b.recordCount >= maxScannedRecordCount || b.byteCount >= maxScannedBytes
}

func getPageLimit(requested uint32) int {
	if requested == 0 || requested > wire.MaxPageCount {
		return wire.MaxPageCount
	}
	return int(requested)
}

// buildListStart returns the first key of table after the name after, or after all that it
// stands for if it is a prefix. An empty after starts at prefix.
func buildListStart(table byte, prefix, after string) (start []byte, isValid bool) {
	switch {
	case after == "":
		return buildKey(table, prefix), true
	case !strings.HasPrefix(after, prefix) || len(after) > wire.MaxKeyBytes+1:
		return nil, false
	case strings.HasSuffix(after, "/"):
		return buildPrefixEnd(buildKey(table, after)), true
	default:
		return append(buildKey(table, after), 0), true
	}
}

// listKeys depends only on which keys are present, so a put to a listed key changes neither its
// result nor its last change. For that reason its budget does not count listed keys' values.
func (q *queryEvaluator) listKeys(query *wire.ListQuery) *wire.QueryResult {
	name, access := q.authorizeReader(operation.ParsePrefix, query.GetPrefix(), permissionNames)
	if access.code != wire.Code_CODE_OK {
		return &wire.QueryResult{Code: access.code}
	}
	start, isValid := buildListStart(tableKey, query.Prefix, query.After)
	if !isValid {
		return &wire.QueryResult{Code: wire.Code_CODE_INVALID}
	}
	q.observeChange(q.loadPurgeRecord(name.Namespace, buildKey(tablePurge, name.Namespace)).GetSequence())
	page, budget, limit := &wire.ListPage{}, scanBudget{}, getPageLimit(query.Limit)
	end := buildPrefixEnd(buildKey(tableKey, query.Prefix))
	// Each iteration scans up to the next child prefix that is listed, whose other keys it skips.
	for start != nil && q.err == nil {
		var nextStart []byte
		q.setError(q.view.ScanSummaries(start, end, func(key, content []byte, isSummary bool) bool {
			isListed, byteCount := q.inspectKey(key, content, isSummary, query.IncludeDeleted)
			var entry string
			if isListed {
				entry = string(key[1:])
				if slash := strings.IndexByte(entry[len(query.Prefix):], '/'); slash >= 0 && !query.IsRecursive {
					entry = entry[:len(query.Prefix)+slash+1]
					nextStart = buildPrefixEnd(buildKey(tableKey, entry))
				}
				page.Names = append(page.Names, entry)
			}
			if budget.chargeBytes(byteCount) || len(page.Names) == limit {
				page.NextAfter, nextStart = cmp.Or(entry, string(key[1:])), nil
			}
			return page.NextAfter == "" && nextStart == nil
		}))
		start = nextStart
	}
	return &wire.QueryResult{Code: wire.Code_CODE_OK, List: page}
}

// inspectKey also returns the bytes that the key takes from the list's scanBudget.
func (q *queryEvaluator) inspectKey(key, content []byte, isSummary, includeDeleted bool) (isListed bool, byteCount int) {
	value := content
	if isSummary {
		if summary, isValid := decodeKeySummary(content); isValid {
			q.observeChange(summary.presenceSequence)
			return true, 0
		}
		value = q.getBytes(key)
	}
	q.scratch.reset()
	record := q.scratch.allocateKeyRecord()
	q.decodeKeyRecord(key, value, record)
	q.observeChange(record.PresenceSequence)
	q.applyExpiry(record.Current)
	if metadataBytes := computeMetadataBytes(record); metadataBytes > maxFreeMetadataBytes {
		byteCount = metadataBytes
	}
	if presence := getPresence(record); presence == presenceWithValue || includeDeleted && presence == presenceWithoutValue {
		return true, byteCount
	}
	q.observeChange(record.ChangeSequence)
	return false, byteCount + skippedKeyBytes + (len(key)+len(value))/skippedBytesDivisor
}

func (q *queryEvaluator) listNamespaces(query *wire.NamespaceListQuery) *wire.QueryResult {
	if q.members.FindMember(query.GetCompany()) < 0 {
		return &wire.QueryResult{Code: wire.Code_CODE_NOT_FOUND}
	}
	prefix := cmp.Or(query.Prefix, query.Company+"/")
	_, isValid := buildListStart(tableNamespace, prefix, query.After)
	if parsed, err := operation.ParseAnyName(prefix); !isValid || err != nil || parsed.Company != query.Company {
		return &wire.QueryResult{Code: wire.Code_CODE_INVALID}
	}
	q.observeChange(q.loadCompany(query.Company).GetScopeDeletionSequence())
	subject, parse := q.getAdministrator(), operation.ParseNamespace
	if query.Company == q.getCompanyName(q.reader.Member) && q.canAudit() {
		subject = q.buildOwnOperator()
	}
	var terms []string
	if query.IncludesScopes {
		parse = operation.ParseScope
	} else if !q.isOwnerOperator(subject, operation.Key{Company: query.Company}) {
		terms = q.listOwnPrincipals(q.reader)
	}
	page, budget, usable := &wire.ListPage{}, scanBudget{}, permissionAny|permissionList
	q.scanGrantedScopes(terms, prefix, query.After, func(key, value []byte) bool {
		name := string(key[1:])
		if _, access := q.authorizeSubject(subject, parse, name, usable); access.code == wire.Code_CODE_OK {
			page.Names = append(page.Names, name)
		}
		// Where the budget ends depends on the size of every record so far.
		q.observeChange(q.loadNamespace(name).GetChangeSequence())
		if budget.chargeRecord(len(value)) || len(page.Names) == wire.MaxPageCount {
			page.NextAfter = name
		}
		return page.NextAfter == ""
	})
	q.loadedValueBytes += budget.byteCount
	return &wire.QueryResult{Code: wire.Code_CODE_OK, List: page}
}
