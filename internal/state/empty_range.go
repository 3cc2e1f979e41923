package state

import (
	"strings"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A scope can have more tombstones than one transaction may visit. Each company has one wire.EmptyRange, which records
// how far earlier transactions have found no key. It is replaced and never modified, so that a rollback can restore it.

// maxEmptyRangeWork leaves room for the rest of the transaction.
const maxEmptyRangeWork = maxTransactionWork / 2

// isInRangeScope reports whether emptyRange, which may be nil, is that of a namespace or prefix that contains name.
func isInRangeScope(emptyRange *wire.EmptyRange, name string) bool {
	return emptyRange != nil && strings.HasPrefix(name, operation.ConvertToKeyOrPrefix(emptyRange.Scope))
}

// invalidateEmptyRange accompanies the creation of key, whose addUsage has the record saved.
func (e *executor) invalidateEmptyRange(key *mutableKey) {
	if usage := e.openAccount(key.parsed.Company).record; isInRangeScope(usage.EmptyRange, key.name) {
		usage.EmptyRange = nil
	}
}

// scanTombstones visits the tombstones in scope that the company's range does not cover, until the transaction's work
// exceeds workEnd. It returns the last of their names, or else that of the range.
func (e *executor) scanTombstones(scope string, workEnd int64) (lastName string, count uint64, code wire.Code) {
	emptyRange := e.openAccount(audit.GetOwner(scope)).record.EmptyRange
	if isInRangeScope(emptyRange, operation.ConvertToKeyOrPrefix(scope)) {
		lastName = emptyRange.LastName
	}
	code = wire.Code_CODE_OK
	e.scanScope(tableKey, scope, lastName, func(key, value []byte) bool {
		record := &wire.KeyRecord{}
		if !e.decodeRecord(key, value, record) {
			return false
		}
		lastName, count, code = string(key[1:]), count+1, e.chargeEmptyRecord(value, record.IsTombstone, workEnd)
		return code == wire.Code_CODE_OK
	})
	return lastName, count, code
}

// chargeEmptyRecord returns CODE_OK if the scan of a scope may continue after the record with this value.
func (e *executor) chargeEmptyRecord(value []byte, isEmpty bool, workEnd int64) wire.Code {
	e.writes.workCount += int64(1 + len(value)/recordBytesPerWork)
	switch {
	case !isEmpty:
		return wire.Code_CODE_SCOPE_NOT_EMPTY
	case e.writes.workCount > workEnd:
		return wire.Code_CODE_TOO_MUCH_WORK
	default:
		return wire.Code_CODE_OK
	}
}

// extendEmptyRange continues the company's range if that is in scope, and otherwise replaces it.
func (e *executor) extendEmptyRange(scope string, result *wire.OperationResult) wire.Code {
	if !strings.HasSuffix(operation.ConvertToKeyOrPrefix(scope), "/") { // A key's name is a prefix of other keys' names.
		return wire.Code_CODE_INVALID
	}
	usage := e.openAccount(audit.GetOwner(scope)).record
	if usage.EmptyRange.GetScope() != scope {
		usage.EmptyRange = nil
	}
	lastName, count, code := e.scanTombstones(scope, e.writes.workCount+maxEmptyRangeWork)
	if code == wire.Code_CODE_SCOPE_NOT_EMPTY {
		return code
	}
	count += usage.EmptyRange.GetTombstoneCount()
	usage.EmptyRange = &wire.EmptyRange{Scope: strings.Clone(scope), LastName: lastName, TombstoneCount: count}
	usage.ChangeSequence = e.head.Sequence
	result.Version, result.IsUnchanged = count, true
	return wire.Code_CODE_OK
}
