package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePath = "github.com/rivenmoor/heptad/"

// layers lists the packages from the top down. A package imports only its own subpackages and later
// entries, and a subpackage belongs to its parent's entry.
var layers = []string{
	"cmd", "internal/endtoend", "internal/harness", "internal/cli", "internal/backup", "internal/delivery", "internal/importexport", "internal/secretfile", "internal/devcluster", "internal/provisioning",
	"internal/agent", "internal/vaultdata", "internal/issuer", "internal/jwtlogin", "internal/replica", "internal/monitoring", "client", "internal/connpool", "internal/issuerapi", "internal/config",
	"internal/runtimeconfig", "internal/buildinfo", "internal/auditlog", "internal/datadir", "internal/kvstore", "internal/wal", "internal/diskfile", "internal/transport",
	firstDeterministicLayer, "internal/relay", "internal/clientcore", "internal/channel", "internal/fairqueue", "internal/node", "internal/consensus", "internal/state", "internal/audit", "internal/quorum", "internal/envelope",
	"internal/operation", "internal/membership", "internal/pki", "internal/signature", "internal/wire", "internal/redact",
}

// firstDeterministicLayer and all later layers do no I/O, so that the simulator can run them.
const firstDeterministicLayer = "internal/frontend"

func isWithin(path, parent string) bool { return path == parent || strings.HasPrefix(path, parent+"/") }

func listPackages(t *testing.T, arguments ...string) []string {
	output, err := exec.CommandContext(t.Context(), "go", append([]string{"list"}, arguments...)...).Output()
	require.NoError(t, err)
	return strings.Split(strings.TrimSpace(string(output)), "\n")
}

func findLayer(t *testing.T, path string) int {
	index := slices.IndexFunc(layers, func(layer string) bool { return isWithin(path, modulePath+layer) })
	require.NotEqual(t, -1, index, "add %s to layers", path)
	return index
}

func TestForbiddenDependencies(t *testing.T) {
	for root, forbiddenPaths := range map[string][]string{
		"cmd/heptad": {modulePath + "internal/harness", modulePath + "internal/endtoend", modulePath + "internal/pki/pkitest", "github.com/stretchr/testify"},
		"client":     {modulePath + "internal/state", "github.com/cockroachdb/pebble"},
	} {
		dependencies := listPackages(t, "-deps", modulePath+root)
		require.Contains(t, dependencies, modulePath+"internal/wire")
		for _, dependency := range dependencies {
			for _, forbidden := range forbiddenPaths {
				require.False(t, isWithin(dependency, forbidden), "%s depends on %s", root, dependency)
			}
		}
	}
}

func TestImportsPointDownward(t *testing.T) {
	for _, line := range listPackages(t, "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../../...") {
		paths := strings.Fields(line)
		importer := paths[0]
		if strings.HasSuffix(importer, "test") {
			continue // Fixtures such as pkitest assemble several layers, and are not linked into heptad.
		}
		layer := findLayer(t, importer)
		for _, imported := range paths[1:] {
			if strings.HasPrefix(imported, modulePath) {
				require.GreaterOrEqual(t, findLayer(t, imported), layer, "%s imports %s", importer, imported)
			}
			if layer >= slices.Index(layers, firstDeterministicLayer) {
				require.NotContains(t, []string{"os", "os/exec", "net", "net/http", "syscall", "crypto/tls"}, imported, "import of %s", importer)
			}
		}
	}
}
