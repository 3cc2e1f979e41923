package transport

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestQueueNoticesRepeatUntilTheFirstRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientEnd, serverEnd := net.Pipe()
		records := [][]byte{{22, queueNotice}, {queueNotice, 1}}
		go func() {
			stopNotices := scheduleQueueNotices(serverEnd)
			time.Sleep(10 * QueueNoticeInterval)
			stopNotices()
			for _, record := range records {
				time.Sleep(2 * QueueNoticeInterval)
				_, err := serverEnd.Write(record)
				assert.NoError(t, err)
			}
		}()
		noticeCount, buffer := 0, make([]byte, 8)
		reader := &queueNoticeReader{tcp: clientEnd, onQueued: func() { noticeCount++ }}
		for _, expected := range records {
			count, err := reader.readCiphertext(buffer)
			require.NoError(t, err)
			require.Equal(t, expected, buffer[:count])
		}
		require.Equal(t, 10, noticeCount)
	})
}
