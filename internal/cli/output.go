package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/base/logqueue"
)

const (
	// interruptedWriteTimeout is how long a blocked stream delays the exit after SIGINT or SIGTERM.
	interruptedWriteTimeout = time.Second
	// exitBrokenPipe is a shell's status for a process that SIGPIPE has ended.
	exitBrokenPipe = 128 + int(syscall.SIGPIPE)
)

var errOutputBlocked = errors.New("interrupted while standard output was blocked")

// queueStandardError lets a long-running command continue while the reader of its standard error is blocked or gone.
func queueStandardError(command *cobra.Command) *logqueue.Writer {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // Child processes would inherit signal.Ignore.
	queue := logqueue.NewWriter(command.ErrOrStderr())
	command.SetErr(queue)
	log.SetOutput(queue) // A session logs there, through slog.Default.
	queue.SetDropReporter(newDropReporter(command))
	return queue
}

// queueAllOutput is queueStandardError for a command whose standard output also only reports progress.
func queueAllOutput(command *cobra.Command) {
	queueStandardError(command)
	queue := logqueue.NewWriter(command.OutOrStdout())
	command.SetOut(queue)
	queue.SetDropReporter(newDropReporter(command))
}

func newDropReporter(command *cobra.Command) func(droppedCount int) {
	diagnostics := command.ErrOrStderr()
	return func(droppedCount int) {
		fmt.Fprintf(diagnostics, "%d lines were dropped, because the output was blocked.\n", droppedCount)
	}
}

// flushOutput waits briefly for the queues of command, if it has any.
func flushOutput(command *cobra.Command) {
	for _, output := range []io.Writer{command.OutOrStdout(), command.ErrOrStderr()} {
		if queue, isQueued := output.(*logqueue.Writer); isQueued {
			queue.Flush()
		}
	}
}

// startServerLog returns a rate-limited logger on standard error, which it queues.
func startServerLog(command *cobra.Command, level slog.Level, isJSON bool) *slog.Logger {
	queue, options := queueStandardError(command), &slog.HandlerOptions{Level: level}
	var handler slog.Handler = slog.NewTextHandler(queue, options)
	if isJSON {
		handler = slog.NewJSONHandler(queue, options)
	}
	logger := slog.New(logqueue.LimitRepetitions(handler))
	queue.SetDropReporter(func(droppedCount int) {
		logger.Warn("log records were dropped, because the output was blocked", "dropped_count", droppedCount)
	})
	return logger
}

// streamWriter writes a command's result to standard output. It drops nothing, so it waits for the reader, but only
// until the command is interrupted. It must not be used after an error.
type streamWriter struct{ command *cobra.Command }

func (w streamWriter) Write(content []byte) (int, error) {
	result, pending := make(chan error, 1), bytes.Clone(content)
	go func() {
		_, err := w.command.OutOrStdout().Write(pending)
		result <- err
	}()
	var err error
	select {
	case err = <-result:
	case <-w.command.Context().Done():
		select {
		case err = <-result:
		case <-time.After(interruptedWriteTimeout):
			err = errOutputBlocked
		}
	}
	switch {
	case errors.Is(err, syscall.EPIPE):
		return 0, commandExitError{status: exitBrokenPipe}
	case err != nil:
		return 0, err
	}
	return len(content), nil
}
