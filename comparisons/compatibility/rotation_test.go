package compatibility

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func checkFileContains(path, expected string) error {
	content, err := os.ReadFile(path)
	if err == nil && !strings.Contains(string(content), expected) {
		return fmt.Errorf("content=%q, expected %q in it", content, expected)
	}
	return err
}

// testVaultAgentFollowsRotation leaves Vault Agent at its default interval of five minutes.
func (f *fixture) testVaultAgentFollowsRotation(t *testing.T) {
	directory := t.TempDir()
	configPath, tokenPath, outputPath := filepath.Join(directory, "agent.hcl"), filepath.Join(directory, "token"), filepath.Join(directory, "output")
	caller := agenttest.StartAgent(t, agent.Config{ClientConfigPath: f.configPath, TokenPath: tokenPath, Timeout: endtoend.OperationTimeout, PollInterval: time.Second})
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, `
vault { address = %q }
auto_auth { method "token_file" { config = { token_file_path = %q } } }
template {
  destination = %q
  contents = %q
}`, caller.URL, tokenPath, outputPath,
		`{{ with secret "database/static-creds/rotated" }}{{ .Data.username }}:{{ .Data.password }}{{ end }} {{ with secret "org1/default/rotated" }}{{ .Data.data.password }}{{ end }}`), 0o600))
	for index := range 2 {
		endtoend.PutValue(t, f.session, "org1/default/rotated", fmt.Appendf(nil, `{"username":"u%d","password":"p%[1]d"}`, index))
		if index == 0 {
			startBackgroundCommand(t, newCommand(t, agenttest.Caller{URL: caller.URL}, "vault", "agent", "-config="+configPath))
		}
		endtoend.WaitUntil(t, func() error { return checkFileContains(outputPath, fmt.Sprintf("u%d:p%[1]d p%[1]d", index)) })
	}
}

func (f *fixture) testEventsCommand(t *testing.T) {
	outputPath := filepath.Join(t.TempDir(), "events")
	startBackgroundCommand(t, newCommand(t, f.Caller, "sh", "-c", `exec vault events subscribe kv-v2/data-write >"$0"`, outputPath))
	endtoend.WaitUntil(t, func() error { // The command does not report when it has subscribed.
		endtoend.PutValue(t, f.session, "org1/default/subscribed", nil)
		time.Sleep(200 * time.Millisecond)
		return checkFileContains(outputPath, `"data_path":"org1/data/default/subscribed"`)
	})
}
