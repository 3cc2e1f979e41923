package transport

import (
	"bytes"
	"net"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProgressCoversAllButTheEndOfMessage(t *testing.T) {
	input := bytes.Join([][]byte{buildFrame(kindBulkFragment|2, "ab"), buildFrame(kindLastBulkFragment|2, "cd"), buildFrame(3, "efg")}, nil)
	reader, progressBytes := newFrameReader(iotest.OneByteReader(bytes.NewReader(input)), 8, true), 0
	reader.onProgress = func(byteCount int) { progressBytes += byteCount }
	for _, expected := range []string{"abcd", "efg"} {
		progressBytes = 0
		message, err := reader.readFrame(nil)
		require.NoError(t, err)
		require.Equal(t, expected, string(message))
		require.Equal(t, len(expected)-1, progressBytes)
	}
}

func TestWriteTimeoutSparesSlowReceiverAboveMinimumRate(t *testing.T) {
	for bytesPerTimeout, isAccepted := range map[int]bool{2 * MinBytesPerTimeout: true, MinBytesPerTimeout / 2: false} {
		synctest.Test(t, func(t *testing.T) {
			sending, receiving := net.Pipe()
			go func() {
				for buffer, err := make([]byte, bytesPerTimeout/4), error(nil); err == nil; time.Sleep(time.Second / 4) {
					_, err = receiving.Read(buffer)
				}
			}()
			s := &socket{Conn: sending}
			s.startBuffering()
			_, err := s.Write(make([]byte, writeChunkBytes))
			require.NoError(t, err)
			require.Equal(t, isAccepted, s.writeBuffered(time.Second) == nil)
			require.NoError(t, sending.Close())
			time.Sleep(time.Second)
		})
	}
}
