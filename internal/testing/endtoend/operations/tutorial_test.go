package operations_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// TestTutorial runs the page's sh blocks in one shell, and expects the text of each "# prints:" comment, in order.
func TestTutorial(t *testing.T) {
	dev := exec.Command("heptad", "dev")
	dev.Dir = t.TempDir()
	require.NoError(t, dev.Start())
	t.Cleanup(func() {
		require.NoError(t, dev.Process.Signal(syscall.SIGINT))
		require.NoError(t, dev.Wait())
	})
	endtoend.WaitUntil(t, func() error {
		_, err := os.Stat(filepath.Join(dev.Dir, ".heptad", "ready"))
		return err
	})

	var script strings.Builder
	page := readRepositoryFile(t, "docs/guide/tutorial.md")
	for _, match := range shellBlockPattern.FindAllStringSubmatch(page, -1) {
		script.WriteString(match[1] + "\n")
	}
	shell := exec.Command("sh", "-euc", script.String())
	shell.Dir = dev.Dir
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)

	expectedOutputs := regexp.MustCompile(`# prints: (.*)`).FindAllStringSubmatch(script.String(), -1)
	require.NotEmpty(t, expectedOutputs)
	remainingOutput := string(output)
	for _, expected := range expectedOutputs {
		require.Contains(t, remainingOutput, expected[1])
		_, remainingOutput, _ = strings.Cut(remainingOutput, expected[1])
	}
}
