package logqueue

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedOutputBlocksNeitherWriteNorFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipeWriter := io.Pipe()
		writer, record := NewWriter(pipeWriter), strings.Repeat("x", 1023)+"\n"
		writer.SetDropReporter(func(count int) { fmt.Fprintf(writer, "dropped_count=%d", count) })
		for range maxQueuedBytes/len(record) + 7 {
			fmt.Fprint(writer, record)
		}
		writer.Flush()

		go func() {
			writer.Flush()
			_ = pipeWriter.Close()
		}()
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, maxQueuedBytes/len(record), strings.Count(string(content), record))
		require.True(t, strings.HasSuffix(string(content), "\ndropped_count=7"))
	})
}

func TestRepeatedWarningsAreLimitedAndCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		logger := slog.New(LimitRepetitions(slog.NewTextHandler(&output, nil)))
		for port := range 1000 {
			logger.With("index", port).Error(fmt.Sprint("handshake error from port ", port))
			logger.Info("completed")
		}
		logger.Warn("other")
		require.Equal(t, repetitionBurst, strings.Count(output.String(), "handshake"))
		require.Equal(t, 1000, strings.Count(output.String(), "completed"))
		require.Contains(t, output.String(), "other")

		time.Sleep(repetitionInterval)
		logger.Error("handshake error from port 1")
		require.Contains(t, output.String(), fmt.Sprintf("suppressed_count=%d\n", 1000-repetitionBurst))
	})
}
