package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestProcessIsPinnedToItsCPUs(t *testing.T) {
	var allowed, actual unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	cpu := 0
	for !allowed.IsSet(cpu) {
		cpu++
	}
	company := openCluster(t, Options{Directory: t.TempDir(), ReplicaCount: 4}).Companies[0]
	company.Replica.CPUs = []int{cpu}
	require.NoError(t, company.Replica.Start())
	require.NoError(t, unix.SchedGetaffinity(company.Replica.GetPID(), &actual))
	require.Equal(t, 1, actual.Count())
	require.True(t, actual.IsSet(cpu))

	require.NoError(t, company.Issuer.Start())
	require.NoError(t, unix.SchedGetaffinity(company.Issuer.GetPID(), &actual))
	require.Equal(t, allowed, actual)
}
