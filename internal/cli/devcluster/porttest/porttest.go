// Package porttest reserves addresses for the servers that tests start.
package porttest

import (
	"net"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
)

// ReserveAddress returns a free loopback address that no other test gets until t ends. The port of a closed
// listener on port 0 would not do: the kernel may assign it to another socket before the server listens.
func ReserveAddress(t testing.TB) string {
	t.Helper()
	port, release, err := devcluster.ReserveFreePorts(1)
	require.NoError(t, err)
	t.Cleanup(release)
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}
