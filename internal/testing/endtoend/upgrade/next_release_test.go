// Package upgrade tests upgrades from released binaries, and to a build that stands for the next release.
package upgrade

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const repositoryRoot = "../../../.."

func TestMain(m *testing.M) { endtoend.RunTests(m) }

// nextReleaseEdits add a wire version to each range, and a rules revision. The revision truncates the creation time of
// each version to a second, so a replica that applied it to the wrong block would differ from the others after any put.
var nextReleaseEdits = []struct{ path, pattern, replacement string }{
	{"internal/network/transport/version.go", `(?s)(MaxWireVersion = \d+)(.*maxClientWireVersion = \d+)`, "$1 + 1$2 + 1"},
	{"internal/protocol/rules/rules.go", `Current = Revision\d+`, "$0 + 1"},
	{"internal/state/key_operations.go", `if len\(put\.Ciphertext\) > maxInlineBytes \{`, `
		if e.rules == rules.Current {
			version.Metadata.CreatedAtNs -= version.Metadata.CreatedAtNs % 1e9
		}
		$0`},
}

// buildNextRelease compiles heptad with nextReleaseEdits in an overlay, and returns the binary's path.
func buildNextRelease(t *testing.T) string {
	outputDirectory, replacements := t.TempDir(), map[string]string{}
	for _, edit := range nextReleaseEdits {
		source, err := os.ReadFile(filepath.Join(repositoryRoot, edit.path))
		require.NoError(t, err)
		pattern := regexp.MustCompile(edit.pattern)
		require.Len(t, pattern.FindAll(source, -1), 1, "path=%s pattern=%s", edit.path, edit.pattern)
		replacements[edit.path] = filepath.Join(outputDirectory, filepath.Base(edit.path))
		require.NoError(t, os.WriteFile(replacements[edit.path], pattern.ReplaceAll(source, []byte(edit.replacement)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, binaryPath := filepath.Join(outputDirectory, "overlay.json"), filepath.Join(outputDirectory, "heptad")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	command := exec.CommandContext(t.Context(), "go", "build",
		"-overlay", overlayPath, "-buildvcs=false", "-ldflags=-s -w", "-o", binaryPath, "./cmd/heptad")
	command.Dir = repositoryRoot
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath
}
