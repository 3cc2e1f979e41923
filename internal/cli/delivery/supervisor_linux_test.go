package delivery

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"
)

// Process 1 inherits orphans in the same way as a subreaper.
func TestOrphanIsAdoptedAndReaped(t *testing.T) {
	p := startSupervisor(t, "1m", `(sh -c 'trap exit WINCH; echo $$; while :; do sleep 0.02; done' &) | head -n 1; `+idleLoop)
	statusPath := fmt.Sprintf("/proc/%s/status", strings.Fields(p.getOutput())[0])
	status, err := os.ReadFile(statusPath)
	require.NoError(t, err)
	require.Contains(t, string(status), fmt.Sprintf("PPid:\t%d\n", p.command.Process.Pid))
	p.sendSignal(syscall.SIGWINCH)
	require.Eventually(t, func() bool {
		_, err := os.Stat(statusPath)
		return os.IsNotExist(err)
	}, testTimeout, 5*time.Millisecond)
}

// startOnTerminal runs shellScript in a new session, and returns a function that types on its terminal.
func startOnTerminal(t *testing.T, shellScript, supervisedScript string) (*supervisedProcess, func(string)) {
	controller, terminal, err := pty.Open()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = controller.Close(), terminal.Close() })
	command := exec.Command("bash", "-c", shellScript, "bash", supervisorCommand, "1m", supervisedScript)
	command.Stdin, command.SysProcAttr = terminal, &syscall.SysProcAttr{Setsid: true, Setctty: true}
	p := startProcess(t, command)
	p.waitForOutput("started one\n")
	return p, func(text string) {
		_, err := controller.WriteString(text)
		require.NoError(t, err)
	}
}

func TestRestartOnATerminalAwaitsTheGroupAndKeepsItsInput(t *testing.T) {
	p, typeText := startOnTerminal(t, `"$@"; read line; echo "shell read $line"`, drainingServer+` & read line; echo "read $line"`)
	p.sendToken("two")
	p.waitForOutput("started two\n")
	typeText("first\nsecond\n")
	p.requireExit(0)
	require.Equal(t, "started one\nsignaled one\ndrained one\nstarted two\nread first\nsignaled two\ndrained two\nshell read second\n", p.getOutput())
}

func TestInterruptKeyIsDeliveredOnce(t *testing.T) {
	p, typeText := startOnTerminal(t, `exec "$@"`, `trap 'echo interrupted' INT; `+idleLoop)
	typeText("\x03")
	p.waitForOutput("interrupted\n")
	p.sendToken("two")
	p.waitForOutput("started two\n")
	require.Equal(t, "started one\ninterrupted\nstarted two\n", p.getOutput())
}

func TestSuspendKeyReturnsToTheShell(t *testing.T) {
	// bash controls jobs through its standard error.
	p, typeText := startOnTerminal(t, `exec 2>&0; set -m; "$@"; echo "suspended $?"; fg`, `echo "started $TOKEN"; read line; echo "read $line"`)
	typeText("\x1a")
	p.waitForOutput(fmt.Sprintf("suspended %d\n", 128+syscall.SIGTSTP))
	typeText("input\n")
	p.requireExit(0)
	require.Contains(t, p.getOutput(), "read input\n")
}
