package delivery

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/stretchr/testify/require"
)

const (
	supervisorCommand = "test-supervisor"
	testTimeout       = 30 * time.Second
	// drainingServer takes a while to stop, and prints every SIGTERM that it receives.
	drainingServer = `sh -c 'trap "echo signaled $TOKEN; stop=1" TERM; echo "started $TOKEN"; while [ -z "$stop" ]; do sleep 0.02; done; sleep 0.3; echo "drained $TOKEN"' 2>/dev/null`
	idleLoop       = `echo "started $TOKEN"; while :; do sleep 0.02; done 2>/dev/null`
)

// TestMain runs each Supervisor in a process of its own, since it takes over signals and children.
func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){supervisorCommand: runTestSupervisor})
}

// runTestSupervisor takes a stop timeout, a script and optionally a restart delay.
// Each line of descriptor 3 is a new value of TOKEN.
func runTestSupervisor() {
	buildEnvironment := func(token string) []string { return append(os.Environ(), "TOKEN="+token) }
	replacements := make(chan []string)
	go func() {
		for lines := bufio.NewScanner(os.NewFile(3, "tokens")); lines.Scan(); {
			replacements <- buildEnvironment(lines.Text())
		}
	}()
	stopTimeout, timeoutErr := time.ParseDuration(os.Args[1])
	supervisor := Supervisor{Path: "/bin/sh", Arguments: []string{"sh", "-c", os.Args[2]}, StopTimeout: stopTimeout}
	var delayErr error
	if len(os.Args) > 3 {
		supervisor.MaxRestartDelay, delayErr = time.ParseDuration(os.Args[3])
	}
	status, err := supervisor.Run(context.Background(), buildEnvironment("one"), replacements)
	if err = errors.Join(timeoutErr, delayErr, err); err != nil {
		fmt.Println(err)
	}
	os.Exit(status)
}

type supervisedProcess struct {
	t          *testing.T
	command    *exec.Cmd
	tokens     io.Writer
	outputPath string
}

// A child inherits an ignored signal, as under nohup or in a shell's background job, but not a handled one.
// signal.Ignored is false before a concurrent Notify has installed its handler, so parallel tests wait for one call.
var handleIgnoredSignals = sync.OnceFunc(func() {
	for _, number := range []os.Signal{syscall.SIGHUP, syscall.SIGINT} {
		if signal.Ignored(number) {
			signal.Notify(make(chan os.Signal, 1), number)
		}
	}
})

func startProcess(t *testing.T, command *exec.Cmd) *supervisedProcess {
	t.Parallel()
	handleIgnoredSignals()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	command.Stdout, command.Stderr, command.ExtraFiles = output, output, []*os.File{reader}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGHUP) // Fails if the test has ended the process.
		_ = command.Wait()
		require.NoError(t, errors.Join(reader.Close(), writer.Close(), output.Close()))
	})
	return &supervisedProcess{t: t, command: command, tokens: writer, outputPath: output.Name()}
}

func startSupervisor(t *testing.T, stopTimeout, script string) *supervisedProcess {
	p := startProcess(t, exec.Command(supervisorCommand, stopTimeout, script))
	p.waitForOutput("started one\n")
	return p
}

func (p *supervisedProcess) getOutput() string {
	content, _ := os.ReadFile(p.outputPath) // The caller's comparison reports a failure.
	return string(content)
}

func (p *supervisedProcess) waitForOutput(text string) {
	p.t.Helper()
	for deadline := time.Now().Add(testTimeout); !strings.Contains(p.getOutput(), text); time.Sleep(5 * time.Millisecond) {
		require.True(p.t, time.Now().Before(deadline), "expected %q in %q", text, p.getOutput())
	}
}

func (p *supervisedProcess) sendToken(token string) {
	_, err := fmt.Fprintln(p.tokens, token)
	require.NoError(p.t, err)
}

func (p *supervisedProcess) sendSignal(number syscall.Signal) {
	require.NoError(p.t, p.command.Process.Signal(number))
}

func (p *supervisedProcess) requireExit(expectedStatus int) {
	p.t.Helper()
	defer time.AfterFunc(testTimeout, func() { _ = p.command.Process.Kill() }).Stop()
	_ = p.command.Wait() // The status is checked below.
	require.Equal(p.t, expectedStatus, p.command.ProcessState.ExitCode(), p.getOutput())
}

func TestRestartAndTerminationAwaitTheWholeGroup(t *testing.T) {
	p := startSupervisor(t, "1m", drainingServer+"; :")
	p.sendToken("two")
	p.waitForOutput("started two\n")
	p.sendSignal(syscall.SIGTERM)
	p.requireExit(128 + int(syscall.SIGTERM))
	require.Equal(t, "started one\nsignaled one\ndrained one\nstarted two\nsignaled two\ndrained two\n", p.getOutput())
}

func TestExitOfTheLeaderStopsItsGroup(t *testing.T) {
	p := startSupervisor(t, "1m", `trap 'exit 7' WINCH; `+drainingServer+" & wait")
	p.sendSignal(syscall.SIGWINCH)
	p.requireExit(7)
	require.Equal(t, "started one\nsignaled one\ndrained one\n", p.getOutput())
}

func TestRestartKillsAMemberThatIgnoresTermination(t *testing.T) {
	p := startSupervisor(t, "100ms", `sh -c 'trap "" TERM; echo "$$ started $TOKEN"; exec sleep 60'; :`)
	processID, err := strconv.Atoi(strings.Fields(p.getOutput())[0])
	require.NoError(t, err)
	p.sendToken("two")
	p.waitForOutput("started two\n")
	require.ErrorIs(t, syscall.Kill(processID, 0), syscall.ESRCH)
}

func TestRestartFollowsASurvivedSignal(t *testing.T) {
	p := startSupervisor(t, "100ms", `trap 'echo survived' INT; `+idleLoop)
	p.sendSignal(syscall.SIGINT)
	p.waitForOutput("survived\n")
	p.sendToken("two")
	p.waitForOutput("started two\n")
}

func TestRestartIsDelayed(t *testing.T) {
	const restartCount, maxDelay = 14, 200 * time.Millisecond
	p := startProcess(t, exec.Command(supervisorCommand, "1m", `echo "started $TOKEN"; exec sleep 60`, maxDelay.String()))
	p.waitForOutput("started one\n")
	startTime := time.Now()
	for index := range restartCount {
		p.sendToken(strconv.Itoa(index))
		p.waitForOutput(fmt.Sprintf("started %d\n", index))
	}
	// The sum of the delays is lower once in five million runs, and a slow machine only raises it.
	require.Greater(t, time.Since(startTime), 2*maxDelay)
}

func TestChangeDuringTerminationStartsNothing(t *testing.T) {
	p := startSupervisor(t, "1m", "exec "+drainingServer)
	p.sendSignal(syscall.SIGTERM)
	p.waitForOutput("signaled one\n")
	p.sendToken("two")
	p.requireExit(0)
	require.Equal(t, "started one\nsignaled one\ndrained one\n", p.getOutput())
}
