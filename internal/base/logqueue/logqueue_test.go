package logqueue

import (
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBlockedOutputBlocksNeitherTheLoggerNorItsStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		logger, stop := StartLogger(writer, func(output io.Writer) slog.Handler { return slog.NewTextHandler(output, nil) })
		logger.Info("record")
		synctest.Wait()
		for range maxQueuedRecordCount + 7 {
			logger.Info("record")
		}
		stop()

		go func() {
			synctest.Wait()
			_ = writer.Close()
		}()
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, 1+maxQueuedRecordCount, strings.Count(string(content), "msg=record\n"))
		require.True(t, strings.HasSuffix(string(content), "dropped_count=7\n"))
	})
}
