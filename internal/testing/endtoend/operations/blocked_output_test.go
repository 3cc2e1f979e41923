package operations_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// openFullPipe returns a pipe to which no byte can be written.
func openFullPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	descriptor := int(writer.Fd())
	require.NoError(t, syscall.SetNonblock(descriptor, true))
	for err == nil {
		_, err = syscall.Write(descriptor, []byte("x"))
	}
	require.ErrorIs(t, err, syscall.EAGAIN)
	require.NoError(t, syscall.SetNonblock(descriptor, false))
	return reader, writer
}

func TestLongRunningCommandsDoNotDependOnTheirReader(t *testing.T) {
	cluster := endtoend.StartCluster(t, endtoend.Options{})
	session := cluster.OpenSession(0)
	putValue := func(value string) { endtoend.PutValue(t, session, "org1/default/app/password", []byte(value)) }
	startCommand := func(isClosed bool, arguments ...string) *exec.Cmd {
		reader, writer := openFullPipe(t)
		if isClosed {
			require.NoError(t, reader.Close())
		}
		command := exec.CommandContext(endtoend.NewContext(t), "heptad", arguments...)
		command.Env = append(os.Environ(), "HEPTAD_CONFIG="+cluster.Companies[0].ClientConfigPath)
		command.Stdout, command.Stderr = writer, writer
		require.NoError(t, command.Start())
		return command
	}
	putValue("first")
	commands := []*exec.Cmd{startCommand(false, "kv", "watch", "org1/default/"), startCommand(false, "audit", "--follow")}
	var paths []string
	for _, isClosed := range []bool{false, true} {
		directory := t.TempDir()
		paths = append(paths, filepath.Join(directory, "files", "password"), filepath.Join(directory, "variable"))
		commands = append(commands, startCommand(isClosed, "sync", "org1/default/app", filepath.Join(directory, "files")),
			startCommand(isClosed, "exec", "org1/default/app", "--restart", "--restart-jitter=0", "--trust-writers", "--",
				"sh", "-c", `printf %s "$password" >"$0"; exec sleep 600`, filepath.Join(directory, "variable")))
	}
	for _, value := range []string{"second", "third", "fourth"} {
		putValue(value)
		endtoend.WaitUntil(t, func() error {
			for _, path := range paths {
				if content, _ := os.ReadFile(path); string(content) != value {
					return fmt.Errorf("%s has %q, expected %q", path, content, value)
				}
			}
			return nil
		})
	}
	for _, command := range commands {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	}
	for _, command := range commands {
		_ = command.Wait()
		require.True(t, command.ProcessState.Exited(), "%v: %v", command.Args, command.ProcessState)
	}
}
