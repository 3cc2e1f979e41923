package operations_test

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestServersOutlastHangupAndAClosedLog(t *testing.T) {
	cluster := endtoend.StartCluster(t, endtoend.Options{})
	company := cluster.Companies[0]
	company.Issuer.Stop()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	issuer := exec.CommandContext(t.Context(), company.Issuer.Command[0], company.Issuer.Command[1:]...)
	issuer.Stderr = writer
	require.NoError(t, issuer.Start())
	cluster.RequireCommand(0, "workload", "token", "before")

	for _, pid := range []int{issuer.Process.Pid, company.Replica.GetPID()} {
		require.NoError(t, syscall.Kill(pid, syscall.SIGHUP))
	}
	cluster.RequireCommand(0, "workload", "token", "after")
	cluster.WaitUntilServing(0)
	require.NoError(t, issuer.Process.Signal(syscall.SIGTERM))
	require.NoError(t, issuer.Wait())
}
