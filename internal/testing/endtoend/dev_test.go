package endtoend

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// devProcess is a running `heptad dev` with no flags, whose output goes to outputPath.
type devProcess struct {
	command               *exec.Cmd
	directory, outputPath string
}

func startDev(t *testing.T, executable, workingDirectory string) *devProcess {
	dev := &devProcess{
		command:    exec.Command(executable, "dev"),
		directory:  filepath.Join(workingDirectory, ".heptad"),
		outputPath: filepath.Join(t.TempDir(), "output"),
	}
	output, err := os.Create(dev.outputPath)
	require.NoError(t, err)
	defer output.Close()
	dev.command.Dir, dev.command.Stdout, dev.command.Stderr = workingDirectory, output, output
	require.NoError(t, dev.command.Start())
	t.Cleanup(func() {
		// Both calls fail if the test has already stopped the process.
		_ = dev.command.Process.Signal(syscall.SIGTERM)
		_ = dev.command.Wait()
	})
	WaitUntil(t, func() error {
		if _, err := os.Stat(filepath.Join(dev.directory, "ready")); err != nil {
			return fmt.Errorf("%w; output: %s", err, readText(t, dev.outputPath))
		}
		return nil
	})
	return dev
}

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// readProcessIDs returns the IDs of all children, by names such as "org1/replica".
func (d *devProcess) readProcessIDs(t *testing.T) map[string]int {
	processIDs := map[string]int{}
	for member := range ReplicaCount {
		for _, server := range []string{"replica", "issuer"} {
			name := fmt.Sprintf("org%d/%s", member+1, server)
			require.FileExists(t, filepath.Join(d.directory, name+".toml"))
			require.DirExists(t, filepath.Join(d.directory, name))
			processID, err := strconv.Atoi(strings.TrimSpace(readText(t, filepath.Join(d.directory, name+".pid"))))
			require.NoError(t, err)
			require.Positive(t, processID)
			require.NoError(t, syscall.Kill(processID, 0), name)
			processIDs[name] = processID
		}
	}
	return processIDs
}

func (d *devProcess) requireCleanStop(t *testing.T, signal os.Signal, processIDs map[string]int) {
	require.NoError(t, d.command.Process.Signal(signal))
	require.NoError(t, d.command.Wait(), readText(t, d.outputPath))
	require.NoFileExists(t, filepath.Join(d.directory, "ready"))
	for name, processID := range processIDs {
		require.ErrorIs(t, syscall.Kill(processID, 0), syscall.ESRCH, name)
	}
}

func TestDevStartsStopsAndResumes(t *testing.T) {
	workingDirectory := filepath.Join(t.TempDir(), "a user's directory")
	require.NoError(t, os.Mkdir(workingDirectory, 0o700))
	dev := startDev(t, commandName, workingDirectory)
	processIDs := dev.readProcessIDs(t)

	// The printed commands run as they are, in another directory and with no heptad on PATH.
	printedCommands := regexp.MustCompile(`(?m)^  .*$`).FindAllString(readText(t, dev.outputPath), -1)
	shell := exec.Command("sh", "-ec", strings.Join(printedCommands, "\n"))
	shell.Dir, shell.Env = t.TempDir(), []string{"PATH=" + t.TempDir()}
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `(?s)Saved by heptad dev.*Valid receipt.*hunter2.*Revoked`, string(output))

	second := exec.Command(commandName, "dev", "--dir", dev.directory)
	output, err = second.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "another process")
	require.FileExists(t, filepath.Join(dev.directory, "ready"))

	require.NoError(t, syscall.Kill(processIDs["org7/replica"], syscall.SIGKILL))
	WaitUntil(t, func() error {
		if !strings.Contains(readText(t, dev.outputPath), "org7/replica has exited") {
			return fmt.Errorf("no report of the exit in %s", dev.outputPath)
		}
		return nil
	})
	configPath := filepath.Join(dev.directory, "org1", "client.toml")
	output, err = exec.Command(commandName, "status", "--config", configPath).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `org7 .* unreachable`, string(output))
	dev.requireCleanStop(t, syscall.SIGTERM, processIDs)

	output, err = exec.Command(commandName, "receipt", "verify", filepath.Join(dev.directory, "receipt.json"), "--config", configPath).CombinedOutput()
	require.NoError(t, err, "verification needs no running cluster: %s", output)

	dev = startDev(t, commandName, workingDirectory)
	output, err = exec.Command(commandName, "kv", "get", "org1/default/database-password", "--config", configPath).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "hunter2", string(output))
	dev.requireCleanStop(t, os.Interrupt, dev.readProcessIDs(t))
}
