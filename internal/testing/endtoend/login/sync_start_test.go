package login

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestSyncThatStartsWithoutQuorumRepeatsItsLogin(t *testing.T) {
	const exitNoQuorum = 6
	provider := jwtlogintest.NewProvider(t)
	cluster := startCluster(t, endtoend.Options{JWTLogins: []config.JWTLogin{provider.BuildRule("ci/{sub}")}})
	configPath, jwtPath := writeLoginConfig(t, cluster, "")
	writeFile(t, jwtPath, provider.SignToken(nil))
	cluster.PauseReplicas(4, 5, 6)
	// It has no grant, so it ends with its first verified read.
	results, directory := make(chan endtoend.CommandResult, 1), t.TempDir()
	go func() {
		results <- cluster.RunCommand(0, "sync", "org2/default", directory, "--config", configPath, "--timeout", "2s")
	}()
	once := cluster.RunCommand(0, "sync", "org1/default", t.TempDir(), "--once", "--config", configPath, "--timeout", "4s")
	cluster.ResumeReplicas(4, 5, 6)
	result := <-results
	require.Equal(t, exitNoQuorum, once.ExitStatus, once.Stderr)
	require.Equal(t, exitDenied, result.ExitStatus, result.Stderr)
}
