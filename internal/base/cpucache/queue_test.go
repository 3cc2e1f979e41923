package cpucache

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestQueueHasOneAddressInEachLineOfARange(t *testing.T) {
	memory := make([]byte, 3*queueLineCount*lineBytes)
	for start := range lineBytes {
		for _, length := range []int{1, lineBytes, lineBytes + 1, 2*queueLineCount*lineBytes + 1} {
			var queue Queue
			queue.AddString(unsafe.String(&memory[start], length))
			first, last := uintptr(unsafe.Pointer(&memory[start])), uintptr(unsafe.Pointer(&memory[start+length-1]))
			lineCount := int(last/lineBytes-first/lineBytes) + 1
			require.Equal(t, (lineCount-1)%queueLineCount+1, queue.lineCount, "start=%d length=%d", start, length)
			lastQueued := uintptr(unsafe.Pointer(queue.lines[queue.lineCount-1]))
			require.Equal(t, max(first, last/lineBytes*lineBytes), lastQueued, "start=%d length=%d", start, length)
		}
	}
}
