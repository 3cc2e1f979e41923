//go:build mutation

package verification

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// writeOverlay returns a go flag that replaces the mutated files, so that the work tree stays unchanged.
func writeOverlay(t *testing.T, m mutation) string {
	replacements := map[string]string{}
	for path, content := range m.applyEdits(t) {
		replacements[path] = filepath.Join(t.TempDir(), filepath.Base(path))
		require.NoError(t, os.WriteFile(replacements[path], []byte(content), 0o600))
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(t.TempDir(), "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, encoded, 0o600))
	return "-overlay=" + overlayPath
}

// runGo passes extraFlag in GOFLAGS, so that it also applies to the binaries that a test builds.
func runGo(t *testing.T, extraFlag string, arguments ...string) (string, error) {
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir = repositoryRoot
	command.Env = append(os.Environ(), "GOFLAGS="+strings.TrimSpace(os.Getenv("GOFLAGS")+" "+extraFlag))
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestMutantsAreKilled(t *testing.T) {
	for _, mutation := range mutations {
		t.Run(mutation.name, func(t *testing.T) {
			overlayFlag := writeOverlay(t, mutation)
			output, err := runGo(t, overlayFlag, "build", "-o", os.DevNull, "./cmd/heptad")
			require.NoError(t, err, "the mutant does not compile:\n%s", output)

			for _, detector := range mutation.detectors {
				arguments := []string{"test", "-count=1", "-v", "-vet=off", "-run", "^" + detector.testName + "$", "./" + detector.packagePath}
				output, err = runGo(t, "", arguments...)
				require.NoError(t, err, "%s fails without the mutation:\n%s", detector.testName, output)
				require.Contains(t, output, "--- PASS: "+detector.testName)

				output, _ = runGo(t, overlayFlag, arguments...)
				require.Contains(t, output, "--- FAIL: "+detector.testName, "the mutant survived")
				violation := regexp.MustCompile("(?s)" + detector.expectedOutput + `[^\n]*`).FindString(output)
				require.NotEmpty(t, violation, "%s failed for another reason than %q:\n%s", detector.testName, detector.expectedOutput, output)
				t.Logf("killed by %s: %.400s", detector.testName, strings.Join(strings.Fields(violation), " "))
			}
		})
	}
}
