package login

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestReadThatOutlastsItsCertificateInAnOutageSucceeds(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	cluster := startCluster(t, endtoend.Options{JWTLogins: []config.JWTLogin{provider.BuildRule("ci/{sub}")}, WorkloadCertificateLifetime: 4 * time.Second})
	configPath, jwtPath := writeLoginConfig(t, cluster, "")
	writeFile(t, jwtPath, provider.SignToken(nil))
	session, err := client.Open(configPath)
	require.NoError(t, err)
	defer session.Close()

	cluster.PauseReplicas(4, 5, 6)
	var reader errgroup.Group
	ctx := endtoend.NewContext(t)
	reader.Go(func() error {
		_, err := session.ReadSnapshot(ctx, "org1/default", client.SnapshotOptions{})
		return err
	})
	require.Eventually(t, func() bool { return time.Since(session.GetExpiryTime()) > time.Second }, endtoend.OperationTimeout, 10*time.Millisecond)
	cluster.ResumeReplicas(4, 5, 6)
	require.NoError(t, reader.Wait())
}
