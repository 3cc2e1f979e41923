package endtoend

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli"
)

const commandName = "heptad"

// RunTests is the TestMain of a package that starts clusters. It puts the test binary on PATH as
// heptad, so the servers share the test's build flags, such as -race, and invalidate its cached result.
func RunTests(m *testing.M) {
	testscript.Main(m, map[string]func(){commandName: func() { os.Exit(cli.Run(os.Args[1:])) }})
}

// CommandResult is the outcome of one run of heptad.
type CommandResult struct {
	ExitStatus     int
	Stdout, Stderr string
}

// RunCommand runs heptad as a member's operator.
func (c *Cluster) RunCommand(member int, arguments ...string) CommandResult {
	c.t.Helper()
	var stdout, stderr strings.Builder
	command := exec.Command(commandName, arguments...)
	command.Env = append(os.Environ(), "HEPTAD_CONFIG="+c.Companies[member].ClientConfigPath)
	// By default a -race binary sleeps 1 s before it exits.
	command.Env = append(command.Env, "GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	command.Stdout, command.Stderr = &stdout, &stderr
	status, err := getExitStatus(command.Run())
	require.NoError(c.t, err)
	return CommandResult{ExitStatus: status, Stdout: stdout.String(), Stderr: stderr.String()}
}

// RequireCommand is RunCommand for a command that must succeed. It returns the standard output.
func (c *Cluster) RequireCommand(member int, arguments ...string) string {
	c.t.Helper()
	result := c.RunCommand(member, arguments...)
	require.Zero(c.t, result.ExitStatus, "heptad %s: %s", strings.Join(arguments, " "), result.Stderr)
	return result.Stdout
}

// getExitStatus separates the exit status of a process from a failure to run it.
func getExitStatus(runError error) (int, error) {
	if exitError, hasExited := errors.AsType[*exec.ExitError](runError); hasExited {
		return exitError.ExitCode(), nil
	}
	return 0, runError
}
