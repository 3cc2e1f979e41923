package cpucache

import (
	"runtime"
	"unsafe"
)

// queueLineCount is about as many loads as a processor can have between its oldest and its newest instruction.
const queueLineCount = 128

// Queue separates the computation of addresses from their loads. The processor runs only a few hundred instructions
// ahead of a load that misses, so misses overlap only if there is little else between them. The zero value is empty.
type Queue struct {
	lines     [queueLineCount]*byte
	lineCount int
}

func (q *Queue) addRange(start unsafe.Pointer, byteCount uintptr) {
	for offset := uintptr(0); offset < byteCount; offset += lineBytes - (uintptr(start)+offset)%lineBytes {
		if q.lineCount == len(q.lines) {
			q.Prefetch()
		}
		q.lines[q.lineCount] = (*byte)(unsafe.Add(start, offset))
		q.lineCount++
	}
}

// AddValue queues all of *value, unless value is nil.
func AddValue[T any](q *Queue, value *T) {
	if value != nil {
		q.addRange(unsafe.Pointer(value), unsafe.Sizeof(*value))
	}
}

// AddSlice queues the elements of a slice.
func AddSlice[T any](q *Queue, elements []T) {
	if len(elements) > 0 {
		q.addRange(unsafe.Pointer(&elements[0]), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

// AddString queues the bytes of text.
func (q *Queue) AddString(text string) {
	q.addRange(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text)))
}

// Prefetch loads what is queued, and empties q. The race detector must not see the reads, whose values nothing uses.
//
//go:norace
func (q *Queue) Prefetch() {
	var sum byte
	for _, line := range q.lines[:q.lineCount] {
		sum += *line
	}
	q.lineCount = 0
	runtime.KeepAlive(sum)
}
