package login

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestAgentThatStartsWithoutQuorumRepeatsItsLogin(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	cluster := startCluster(t, endtoend.Options{JWTLogins: []config.JWTLogin{provider.BuildRule("ci/{sub}")}})
	configPath, jwtPath := writeLoginConfig(t, cluster, "")
	writeFile(t, jwtPath, provider.SignToken(nil))
	cluster.PauseReplicas(4, 5, 6)
	tokenPath := filepath.Join(t.TempDir(), "token")
	caller := agenttest.StartConfiguredAgent(t, agent.Config{ClientConfigPath: configPath, TokenPath: tokenPath, Timeout: 3 * time.Second})
	caller.Require(t, 503, "GET", "sys/health", "")

	cluster.ResumeReplicas(4, 5, 6)
	endtoend.WaitUntil(t, func() error {
		_, err := os.Stat(tokenPath)
		return err
	})
	caller.WithToken(agenttest.ReadFile(t, tokenPath)).Require(t, 200, "GET", "sys/mounts", "")
}
