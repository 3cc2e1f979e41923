//go:build mutation

package verification

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// writeOverlay returns a go flag that replaces the mutated files, so that the work tree stays unchanged.
func writeOverlay(t *testing.T, contents map[string]string) string {
	replacements := map[string]string{}
	for path, content := range contents {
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

func (d detector) runTest(t *testing.T, extraFlag string) (string, error) {
	return runGo(t, extraFlag, "test", "-count=1", "-v", "-failfast", "-vet=off",
		"-run", "^"+d.testName+"$", "./"+d.packagePath)
}

func (d detector) requireKill(t *testing.T, overlayFlag string) {
	output, _ := d.runTest(t, overlayFlag)
	require.NotContains(t, output, "[build failed]", "the mutant does not compile")
	d.requireViolation(t, output)
}

func (d detector) requireViolation(t *testing.T, output string) {
	require.Contains(t, output, "--- FAIL: "+d.testName, "the mutant survived")
	violation := regexp.MustCompile("(?s)" + d.expectedOutput + `[^\n]*`).FindString(output)
	require.NotEmpty(t, violation, "%s failed for another reason than %q:\n%s", d.testName, d.expectedOutput, output)
	t.Logf("killed by %s: %.400s", d.testName, strings.Join(strings.Fields(violation), " "))
}

func startsProcesses(d detector) bool { return d.packagePath == harnessPackage }

// dependsOnChance reports a detector that can miss its mutant on a loaded machine, or after a change of the schedules.
func dependsOnChance(d detector) bool {
	return startsProcesses(d) || d.testName == "TestVariedProposalsStopNoCorrectReplica"
}

// With -short, this omits the runs without a mutation, which `make test test-long` includes, and a mutation's
// additional detectors that depend on chance.
func TestMutantsAreKilled(t *testing.T) {
	for _, mutation := range mutations {
		t.Run(mutation.name, func(t *testing.T) {
			detectors := slices.Clone(mutation.detectors)
			if testing.Short() && len(detectors) > 1 {
				detectors = slices.DeleteFunc(detectors, dependsOnChance)
			}
			require.NotEmpty(t, detectors)
			if !slices.ContainsFunc(detectors, startsProcesses) {
				t.Parallel()
			}
			overlayFlag := writeOverlay(t, mutation.applyEdits(t))
			for _, detector := range detectors {
				if !testing.Short() {
					output, err := detector.runTest(t, "")
					require.NoError(t, err, "%s fails without the mutation:\n%s", detector.testName, output)
					require.Contains(t, output, "--- PASS: "+detector.testName)
				}
				detector.requireKill(t, overlayFlag)
			}
		})
	}
}
