package delivery

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// getPrintedProcessID returns the first word of the output, and kills that process if it outlives the test.
func (p *supervisedProcess) getPrintedProcessID() int {
	processID, err := strconv.Atoi(strings.Fields(p.getOutput())[0])
	require.NoError(p.t, err)
	process, err := os.FindProcess(processID) // It holds a pidfd, so no process that reuses the ID is killed.
	require.NoError(p.t, err)
	p.t.Cleanup(func() { _ = process.Kill() })
	return processID
}

func TestRestartKillsTheCommandOfANestedSupervisor(t *testing.T) {
	p := startSupervisor(t, "100ms", `OUTER=$TOKEN exec `+supervisorCommand+` 1m 'trap "" TERM; echo "$$ started $OUTER"; exec sleep 60' 3</dev/null`)
	processID := p.getPrintedProcessID()
	p.sendToken("two")
	p.waitForOutput("started two\n")
	require.ErrorIs(t, syscall.Kill(processID, 0), syscall.ESRCH)
}

func TestRestartSparesAChildThatPredatesTheCommand(t *testing.T) {
	p := startProcess(t, exec.Command("bash", "-c", `set -m; sleep 60 & echo $!; set +m; exec "$@"`, "bash", supervisorCommand, "100ms", idleLoop))
	p.waitForOutput("started one\n")
	processID := p.getPrintedProcessID()
	p.sendToken("two")
	p.waitForOutput("started two\n")
	require.NoError(t, syscall.Kill(processID, 0))
}

func TestEnvironmentCheckAgreesWithTheKernel(t *testing.T) {
	supervisor := Supervisor{Path: "/bin/sh", Arguments: []string{"sh", "-c", ":"}}
	var environment []string
	for supervisor.CheckEnvironment(environment) == nil {
		environment = append(environment, "V"+strconv.Itoa(len(environment))+"="+strings.Repeat("x", 4000))
	}
	runCommand := func(environment []string) error {
		return (&exec.Cmd{Path: supervisor.Path, Args: supervisor.Arguments, Env: environment}).Run()
	}
	require.NoError(t, runCommand(environment[:len(environment)-1]))
	require.ErrorIs(t, runCommand(append(environment, "LAST="+strings.Repeat("x", 4000))), syscall.E2BIG)
}

func TestUncommonSignalsAreForwarded(t *testing.T) {
	numbers := []syscall.Signal{syscall.SIGALRM, syscall.SIGPWR, syscall.SIGABRT, 37}
	script := ""
	for _, number := range numbers {
		script += fmt.Sprintf("trap 'echo received %d.' %[1]d; ", number)
	}
	p := startSupervisor(t, "1m", "ulimit -c 0; "+script+idleLoop)
	for _, number := range numbers {
		p.sendSignal(number)
		p.waitForOutput(fmt.Sprintf("received %d.", number))
	}
}
