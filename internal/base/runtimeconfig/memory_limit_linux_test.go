//go:build !race

package runtimeconfig

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// The race detector's shadow memory would exceed the limits by itself.
func TestReservationsStayWithinLimits(t *testing.T) {
	if os.Getenv("HEPTAD_TEST_IS_LIMITED") != "" {
		Replica.Apply()
		require.Less(t, readMetric("/memory/classes/total:bytes"), uint64(512<<20))
		return
	}
	limits := []string{"ulimit -d 1000000", "ulimit -v 3000000", "ulimit -v 2000000", "export GOMEMLIMIT=1GiB"}
	for _, limit := range limits {
		command := exec.Command("sh", "-c", limit+`; exec "$0" -test.run="$1"`, os.Args[0], t.Name())
		command.Env = append(os.Environ(), "HEPTAD_TEST_IS_LIMITED=1", "GOMAXPROCS=2", "MALLOC_ARENA_MAX=1")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s: %.500s", limit, output)
	}
}
