package mvcc

import (
	"bytes"
	"slices"
	"sync/atomic"
)

func isBelowEnd[Key string | []byte](key Key, end []byte) bool {
	return end == nil || string(key) < string(end)
}

// base is a reference-counted durable checkpoint.
type base struct {
	snapshot       StoreSnapshot
	table          *chunkTable
	damage         *damageList
	referenceCount atomic.Int64
	// lastChanges is the overlay from which the checkpoint was built, until the next checkpoint is durable.
	// Busy keys are read from it, because a read of the store costs a search and a system call.
	lastChanges atomic.Pointer[overlay]
}

func (d *Database) newBase(snapshot StoreSnapshot, table *chunkTable) *base {
	return (&base{snapshot: snapshot, table: table, damage: &d.damage}).retain()
}

func (b *base) findLastChange(keyHash uint64, key []byte) (value []byte, isChanged bool) {
	if changes := b.lastChanges.Load(); changes != nil {
		return changes.findChange(keyHash, key, unlimited)
	}
	return nil, false
}

// appendValue is Reader.AppendValue. It also keeps the store's form of key in buffer.
func (b *base) appendValue(buffer []byte, keyHash uint64, key []byte, failsOnCacheMiss bool) (value []byte, err error) {
	if value, isChanged := b.findLastChange(keyHash, key); isChanged {
		return value, nil
	}
	extended := append(append(slices.Grow(buffer, 1+len(key)), dataPrefix), key...)
	if failsOnCacheMiss {
		value, err = b.snapshot.AppendCachedValue(extended, extended[len(buffer):])
	} else {
		value, err = b.snapshot.AppendValue(extended, extended[len(buffer):])
	}
	if err != nil {
		b.recordDamage(err)
	}
	return value, err
}

func (b *base) retain() *base {
	b.referenceCount.Add(1)
	return b
}

// tryRetain is retain for a caller that holds no reference. It fails once the last one is released.
func (b *base) tryRetain() bool {
	for count := b.referenceCount.Load(); count > 0; count = b.referenceCount.Load() {
		if b.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

func (b *base) release() {
	if b.referenceCount.Add(-1) == 0 {
		b.snapshot.Release()
	}
}

// version is a stack of overlays, newest first, over a base.
type version struct {
	overlays []*overlay
	// limit applies to the first overlay. The others are frozen.
	limit position
	base  *base
	// FailsOnCacheMiss lets Get and AppendValue return ErrNotCached.
	FailsOnCacheMiss bool
}

func (v version) getLimit(overlayIndex int) position {
	if overlayIndex == 0 {
		return v.limit
	}
	return unlimited
}

// Get implements Reader.
func (v version) Get(key []byte) ([]byte, error) { return v.AppendValue(nil, key) }

// AppendValue implements Reader.
func (v version) AppendValue(buffer, key []byte) ([]byte, error) {
	keyHash := hashKey(key)
	for index, changes := range v.overlays {
		if value, isChanged := changes.findChange(keyHash, key, v.getLimit(index)); isChanged {
			return value, nil
		}
	}
	return v.base.appendValue(buffer, keyHash, key, v.FailsOnCacheMiss)
}

// Scan implements Reader.
func (v version) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	if !isBelowEnd(start, end) {
		return nil
	}
	return v.base.scanWithChanges(StoreSnapshot.Scan, newOverlayIterator(v, start, end), start, end, visit)
}

// changeIterator visits changes in key order. A nil value is a deletion.
type changeIterator interface {
	getChange() (key, value []byte, isValid bool)
	advance()
}

// storeScan is a scan method of StoreSnapshot.
type storeScan func(snapshot StoreSnapshot, start, end []byte, visit func(key, value []byte) bool) error

// scanWithChanges applies scan to the checkpoint after changes, of which none is below start.
func (b *base) scanWithChanges(scan storeScan, changes changeIterator, start, end []byte, visit func(key, value []byte) bool) error {
	shouldContinue := true
	// visitChanges visits the changes below limit, and reports whether the next one is at limit.
	visitChanges := func(limit []byte) bool {
		for ; shouldContinue; changes.advance() {
			key, value, isValid := changes.getChange()
			if !isValid || !isBelowEnd(key, limit) {
				return isValid && bytes.Equal(key, limit)
			}
			if value != nil {
				shouldContinue = visit(key, value)
			}
		}
		return false
	}
	err := scan(b.snapshot, encodeKey(dataPrefix, start), encodeDataEnd(end), func(storeKey, value []byte) bool {
		key := storeKey[1:]
		if isShadowed := visitChanges(key); shouldContinue && !isShadowed {
			shouldContinue = visit(key, value)
		}
		return shouldContinue
	})
	if err != nil {
		b.recordDamage(err)
		return err
	}
	visitChanges(end)
	return nil
}
