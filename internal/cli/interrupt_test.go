package cli

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/delivery"
)

func TestSignalAfterTheLastReadStartsNoCommand(t *testing.T) {
	// The path does not exist, so an attempt to start it returns, with another error.
	supervisor := &delivery.Supervisor{Path: filepath.Join(t.TempDir(), "missing")}
	for isSignaled, expected := range map[bool]string{true: "interrupted", false: "start the command"} {
		ctx, stop := newInterruptContext()
		interrupts := recordInterrupts(ctx)
		if isSignaled {
			require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGTERM))
			<-ctx.Done()
		}
		require.ErrorContains(t, replaceProcess(interrupts, supervisor, nil), expected)
		stop()
	}
}
