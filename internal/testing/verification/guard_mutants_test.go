//go:build mutation

package verification

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const guardVariable = "HEPTAD_MUTATED_GUARD"

// buildGuardBinaries returns a directory with the test binary of each package that a guard's test is in.
func buildGuardBinaries(t *testing.T, testPackages map[string][]string) string {
	contents := combineGuards().applyEdits(t)
	for _, path := range slices.Collect(maps.Keys(contents)) {
		directory := filepath.Dir(path)
		contents[filepath.Join(directory, "mutated_guard.go")] = fmt.Sprintf(
			"package %s\nimport \"os\"\nvar mutatedGuard = os.Getenv(%q)\n", filepath.Base(directory), guardVariable)
	}
	outputDirectory := t.TempDir()
	arguments := []string{"test", "-c", "-vet=off", "-o", outputDirectory}
	for _, entry := range guards {
		arguments = append(arguments, "./"+testPackages[entry.testName][0])
	}
	output, err := runGo(t, writeOverlay(t, contents), arguments...)
	require.NoError(t, err, output)
	return outputDirectory
}

// With -short, this omits the runs with all guards in place.
func TestMutantsAreKilledForEachGuard(t *testing.T) {
	t.Parallel()
	testPackages := findTestPackages(t)
	binaryDirectory := buildGuardBinaries(t, testPackages)
	for _, entry := range guards {
		t.Run(entry.name, func(t *testing.T) {
			t.Parallel()
			test := detector{testPackages[entry.testName][0], entry.testName, entry.expectedOutput}
			runTest := func(mutatedGuard string) (string, error) {
				binaryPath := filepath.Join(binaryDirectory, filepath.Base(test.packagePath)+".test")
				command := exec.CommandContext(t.Context(), binaryPath, "-test.failfast", "-test.run=^"+test.testName+"$")
				command.Dir = filepath.Join(repositoryRoot, test.packagePath)
				command.Env = append(os.Environ(), guardVariable+"="+mutatedGuard)
				output, err := command.CombinedOutput()
				return string(output), err
			}
			if !testing.Short() {
				output, err := runTest("")
				require.NoError(t, err, "%s fails with all guards in place:\n%s", test.testName, output)
			}
			output, _ := runTest(entry.name)
			test.requireViolation(t, output)
		})
	}
}
