package state

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ErrCorruptState reports a stored record that is missing or cannot be decoded.
var ErrCorruptState = errors.New("corrupt state")

type decodable interface {
	UnmarshalVTUnsafe(encoded []byte) error
}

// recordReader decodes the records of one state. After a storage error it reports every record as
// absent, so that the rules need no error paths; its owner checks err before it exposes any result.
type recordReader struct {
	source  mvcc.Reader
	members *membership.MemberList
	// cache is nil if the state is older than the last change to an access record other than a scope.
	cache *accessCache
	// scopeWrites is required with a cache.
	scopeWrites *scopeWrites
	// nextSequence follows the state's last complete block. With 0, no scope or identity is cached.
	nextSequence uint64
	// namespaces belongs to one block or one query, and may be nil.
	namespaces *namespaceMemo
	// rules is the revision of the executing block, or the one in force at the state that a query reads.
	rules rules.Revision
	// logTimeNs is 0 until getLogTime has loaded it, unless the reader's owner knows it.
	logTimeNs   int64
	isExecuting bool
	scratch     *scratch
	err         error
}

func (r *recordReader) setError(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *recordReader) getBytes(key []byte) []byte { return r.appendBytes(nil, key) }

// getScratchBytes returns a value that is valid until the scratch memory is reset.
func (r *recordReader) getScratchBytes(key []byte) []byte {
	return r.appendBytes(r.scratch.allocateBuffer(), key)
}

func (r *recordReader) appendBytes(buffer, key []byte) []byte {
	if r.err != nil {
		return nil
	}
	value, err := r.source.AppendValue(buffer, key)
	if err != nil {
		r.err = err
		return nil
	}
	return value
}

// decodeRecord makes the fields of record alias value, which is immutable.
func (r *recordReader) decodeRecord(key, value []byte, record decodable) bool {
	if err := record.UnmarshalVTUnsafe(value); err != nil {
		r.setError(fmt.Errorf("%w: key=%q: %w", ErrCorruptState, key, err))
		return false
	}
	return true
}

// loadRecord reports whether the record exists.
func (r *recordReader) loadRecord(key []byte, record decodable) bool {
	value := r.getBytes(key)
	return value != nil && r.decodeRecord(key, value, record)
}

// loadRequiredRecord is loadRecord for a record whose absence is corruption.
func (r *recordReader) loadRequiredRecord(key []byte, record decodable) bool {
	isFound := r.loadRecord(key, record)
	if !isFound {
		r.reportMissingRecord(key)
	}
	return isFound
}

func (r *recordReader) reportMissingRecord(key []byte) {
	r.setError(fmt.Errorf("%w: key=%q is missing", ErrCorruptState, key))
}

func (r *recordReader) scanRange(start, end []byte, visit func(key, value []byte) bool) {
	if r.err == nil {
		r.setError(r.source.Scan(start, end, visit))
	}
}

func (r *recordReader) loadHead() *wire.HeadRecord {
	head := &wire.HeadRecord{}
	r.loadRequiredRecord(buildHeadKey(), head)
	return head
}

func (r *recordReader) getCompanyName(member int) string { return r.members.Members[member].Name }
