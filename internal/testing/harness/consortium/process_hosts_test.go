package consortium

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

func TestProvisionGivesNamedProcessesTheirOwnHosts(t *testing.T) {
	definition, err := workload.Load("../../../../workloads/consortium-local.json")
	require.NoError(t, err)
	directory := filepath.Join(t.TempDir(), "cluster")
	provisionCluster := func(entry string) error {
		return Provision(definition, directory, strings.Split("a,b,c,d,e,f,g,"+entry, ","), "0.0.0.0", 7100)
	}
	require.ErrorContains(t, provisionCluster("a/org1/replica-0=other"), "expected a gateway")
	require.NoError(t, provisionCluster("a/org1/gateway-0=other,a/org1/issuer-0=third"))
	content, err := os.ReadFile(filepath.Join(directory, "org1", "client.toml"))
	require.NoError(t, err)
	require.Contains(t, string(content), "gateway_address = ['other:")
	require.Contains(t, string(content), "issuer_address = ['third:")
}
