package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePath = "github.com/rivenmoor/heptad/"

// layers lists the directories from the top down. A package imports only from its own directory and later ones.
var layers = []string{
	"cmd", "internal/testing", "internal/cli", "internal/server", "client", "internal/network", "internal/config",
	"internal/storage", firstDeterministicLayer, "internal/state", "internal/protocol", "internal/crypto",
	lastDeterministicLayer, "internal/base",
}

// The layers in this range do no I/O, so that the simulator can run them.
const (
	firstDeterministicLayer = "internal/core"
	lastDeterministicLayer  = "internal/wire"
)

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
		"cmd/heptad": {modulePath + "internal/testing", modulePath + "internal/crypto/pki/pkitest", "github.com/stretchr/testify"},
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
			if layer >= slices.Index(layers, firstDeterministicLayer) && layer <= slices.Index(layers, lastDeterministicLayer) {
				require.NotContains(t, []string{"os", "os/exec", "net", "net/http", "syscall", "crypto/tls"}, imported, "import of %s", importer)
			}
		}
	}
}
