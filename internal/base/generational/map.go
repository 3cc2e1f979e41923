// Package generational holds caches that evict a whole generation at a time, which needs no pointer per entry.
package generational

// Map holds the entries that were set since the second last call of RotateGenerations, which its user calls to bound
// it. The zero value is empty. It is not safe for concurrent use.
type Map[Key comparable, Value any] struct {
	current, previous map[Key]Value
}

// GetValue returns the value that was last set for key.
func (m *Map[Key, Value]) GetValue(key Key) (value Value, isPresent bool) {
	if value, isPresent = m.current[key]; !isPresent {
		value, isPresent = m.previous[key]
	}
	return value, isPresent
}

// SetValue adds an entry to the current generation.
func (m *Map[Key, Value]) SetValue(key Key, value Value) {
	if m.current == nil {
		m.current = map[Key]Value{}
	}
	m.current[key] = value
}

// DeleteKey removes key from both generations.
func (m *Map[Key, Value]) DeleteKey(key Key) {
	delete(m.current, key)
	delete(m.previous, key)
}

// CountCurrentEntries returns the number of entries in the current generation.
func (m *Map[Key, Value]) CountCurrentEntries() int { return len(m.current) }

// CountEntries returns the number of entries in both generations. A key may be in both.
func (m *Map[Key, Value]) CountEntries() int { return len(m.current) + len(m.previous) }

// RotateGenerations evicts the previous generation, and reuses its memory for a new current one.
func (m *Map[Key, Value]) RotateGenerations() {
	m.previous, m.current = m.current, m.previous
	clear(m.current)
}
