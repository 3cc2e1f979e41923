package delivery

import (
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandInheritsIgnoredHangup(t *testing.T) {
	p := startProcess(t, exec.Command("/bin/sh", "-c", `trap '' HUP; exec "$@"`, "sh", supervisorCommand, "1m", `kill -HUP $$; echo survived`))
	p.requireExit(0)
	require.Equal(t, "survived\n", p.getOutput())
}

func TestTerminationDuringRestartStartsNothing(t *testing.T) {
	for _, number := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM} {
		run := &commandRun{isRestarting: true, latest: []string{"TOKEN=two"}} // It has no group, so a second signal to that would panic.
		require.Equal(t, run.latest, run.getNextEnvironment())
		run.forwardSignal(number)
		require.Nil(t, run.getNextEnvironment(), number)
	}
}
