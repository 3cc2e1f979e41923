package login

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestSyncAndWatchOutlastExpiredJWT(t *testing.T) {
	const prefix = "org1/default/"
	provider := jwtlogintest.NewProvider(t)
	rule := provider.BuildRule("ci/{sub}")
	rule.CertificateLifetime = &config.Duration{Duration: 4 * time.Second}
	cluster := startCluster(t, endtoend.Options{JWTLogins: []config.JWTLogin{rule}})
	configPath, jwtPath := writeLoginConfig(t, cluster, "")
	writeFile(t, jwtPath, provider.SignToken(nil))
	cluster.RequireCommand(0, "kv", "put", prefix+"first", "value")
	var outputPaths []string
	for _, arguments := range [][]string{{"sync", prefix, t.TempDir()}, {"kv", "watch", prefix}} {
		output, err := os.Create(filepath.Join(t.TempDir(), "output"))
		require.NoError(t, err)
		command := exec.CommandContext(t.Context(), "heptad", append(arguments, "--config", configPath)...)
		command.Stdout, command.Stderr = output, output
		require.NoError(t, command.Start())
		require.NoError(t, output.Close())
		t.Cleanup(func() { _ = command.Wait() })
		outputPaths = append(outputPaths, output.Name())
	}
	waitForOutputs := func(expected ...string) {
		for index, path := range outputPaths {
			endtoend.WaitUntil(t, func() error {
				if output, _ := os.ReadFile(path); !strings.Contains(string(output), expected[index]) {
					return fmt.Errorf("output=%q, expected %q", output, expected[index])
				}
				return nil
			})
		}
	}
	waitForOutputs("written first", "Watching")
	writeFile(t, jwtPath, provider.SignToken(map[string]any{"exp": time.Now().Add(-time.Hour).Unix()}))
	time.Sleep(rule.CertificateLifetime.Duration + time.Second)
	cluster.RequireCommand(0, "kv", "put", prefix+"second", "value")
	waitForOutputs("The files stay unchanged", "Changes are delayed")
	writeFile(t, jwtPath, provider.SignToken(nil))
	waitForOutputs("written second", prefix+"second")
	output, err := os.ReadFile(outputPaths[0])
	require.NoError(t, err)
	require.NotContains(t, string(output), "removed first")
}
