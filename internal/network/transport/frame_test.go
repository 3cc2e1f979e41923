package transport

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeMessageAllocatesLittleMoreThanItsLength(t *testing.T) {
	const messageCount, messageBytes = 8, 1<<20 + 100
	var queue sendQueue
	for range messageCount {
		queue.appendFrame(kindMessage, make(Encoded, messageBytes), messageBytes)
	}
	reader := newFrameReader(bytes.NewReader(queue.takeFrames().data), messageBytes, false)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range messageCount {
		message, err := reader.readFrame(nil)
		require.NoError(t, err)
		require.Len(t, message, messageBytes)
	}
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(messageCount*messageBytes*4/3))
}
