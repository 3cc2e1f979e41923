package mvcc

import (
	"bytes"
	"maps"
)

// memoryValue is one written value. Like a location in a file, it is shared by all versions that have it.
type memoryValue struct{ content, summary []byte }

func (s *MemoryStore) isDamaged(value *memoryValue) bool {
	damaged := s.damagedValues.Load()
	return damaged != nil && (*damaged)[value]
}

func (s *MemoryStore) readValue(key []byte, value *memoryValue) ([]byte, error) {
	switch {
	case value == nil:
		return nil, nil
	case s.isDamaged(value):
		return nil, &DamageError{Key: bytes.Clone(key), Cause: ErrCorrupt}
	default:
		return value.content, nil
	}
}

// setDamage requires the mutex.
func (s *MemoryStore) setDamage(records *tree, key []byte, isDamaged bool) {
	damaged := map[*memoryValue]bool{}
	if previous := s.damagedValues.Load(); previous != nil {
		maps.Copy(damaged, *previous)
	}
	if value, isPresent := records.Get(string(key)); isPresent {
		damaged[value] = isDamaged
	}
	s.damagedValues.Store(&damaged)
}

// DamageValue makes every read of the present value of key fail, until it is repaired.
func (s *MemoryStore) DamageValue(key []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setDamage(s.records, key, true)
}

// CloneWithoutDamage is Clone for a checker that needs what was written.
func (s *MemoryStore) CloneWithoutDamage() *MemoryStore {
	clone := s.Clone()
	clone.damagedValues.Store(nil)
	return clone
}

// ListKeys returns the present keys in ascending order.
func (s *MemoryStore) ListKeys() (intactKeys, damagedKeys [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records.Scan(func(key string, value *memoryValue) bool {
		if s.isDamaged(value) {
			damagedKeys = append(damagedKeys, []byte(key))
		} else {
			intactKeys = append(intactKeys, []byte(key))
		}
		return true
	})
	return intactKeys, damagedKeys
}

func (s memorySnapshot) ScanKeys(start, end []byte, visit func(key []byte)) {
	ascendRange(s.records, start, end, func(key string, _ *memoryValue) bool {
		visit([]byte(key))
		return true
	})
}

// MatchesChecksum compares only the length, which stands for a source that forges the checksum.
func (s memorySnapshot) MatchesChecksum(key, value []byte) bool {
	stored, isPresent := s.records.Get(string(key))
	return isPresent && len(stored.content) == len(value)
}

func (s memorySnapshot) RepairValues(records []Write) error {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	for _, record := range records {
		if stored, _ := s.records.Get(string(record.Key)); !bytes.Equal(stored.content, record.Value) {
			panic("a repaired value differs from the original")
		}
		s.store.setDamage(s.records, record.Key, false)
	}
	return nil
}
