package cli

import (
	"context"
	"io"
	"os"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/config"
)

func TestRestoredClustersRefusalOfReplacedCredentialEndsNoCommand(t *testing.T) {
	cluster, err := devcluster.Open(devcluster.Options{Directory: t.TempDir(), ReplicaCount: 4})
	require.NoError(t, err)
	defer cluster.Close()
	call := &invocation{command: &cobra.Command{}, configPath: cluster.Companies[0].ClientConfigPath, timeout: time.Minute}
	call.command.SetErr(io.Discard)
	file, err := config.ResolveClient(t.Context(), call.configPath)
	require.NoError(t, err)

	runCount := 0
	err = call.runLongSession(t.Context(), func(ctx context.Context, _ *client.Session, _ *invocation) error {
		switch runCount++; runCount {
		case 1:
			trust, err := config.LoadTrust(file.TrustFile)
			require.NoError(t, err)
			trust.ClusterID[0]++
			require.NoError(t, config.SaveTrust(file.TrustFile, trust))
			<-ctx.Done()
			return nil
		case 2:
			content, err := os.ReadFile(file.CredentialFile)
			require.NoError(t, err)
			require.NoError(t, config.WriteFile(file.CredentialFile, append(content, '\n'), config.PrivateFileMode))
		}
		return client.ErrDenied
	})
	require.ErrorIs(t, err, client.ErrDenied)
	require.Equal(t, 3, runCount, "only the refusal of the file's present credential is final")
}
