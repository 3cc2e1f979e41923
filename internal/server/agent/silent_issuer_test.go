package agent

import (
	"log/slog"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
)

func TestRenewalsAtSilentIssuerDelayNoReload(t *testing.T) {
	// Each wait for a renewal would take nearly 3 s.
	const workloadCount, maxDuration = 4, 2 * time.Second
	cluster, trustPath := pkitest.NewCluster(pkitest.Options{Time: time.Now().Add(-time.Hour)}), filepath.Join(t.TempDir(), "trust.toml")
	require.NoError(t, config.SaveTrust(trustPath, &config.Trust{ClusterID: cluster.Genesis.ClusterID, Members: cluster.Genesis.Epoch.MemberList}))
	trust, err := client.LoadTrust(trustPath)
	require.NoError(t, err)
	issueCredential := func(age time.Duration) client.Credential {
		key := cluster.Companies[0].IssueFor(pki.RoleWorkload, "app", time.Now().Add(-age), time.Hour)
		return client.Credential{PrivateKey: key.PrivateKey, Chain: key.Chain.Certificates}
	}
	for name, change := range map[string]func(*testing.T, *workloadSet){
		"replacement": func(t *testing.T, s *workloadSet) {
			require.NoError(t, s.byName["app"].session.SetCredential(issueCredential(0)))
		},
		"removal": func(_ *testing.T, s *workloadSet) { s.removeWorkload("app") },
	} {
		t.Run(name, func(t *testing.T) {
			host, err := client.New(trust, client.Options{})
			require.NoError(t, err)
			defer host.Close()
			workloads := &workloadSet{agent: &Agent{tokens: newTokenStore(), logger: slog.New(slog.DiscardHandler)}}
			var totalDuration time.Duration
			for range workloadCount {
				issuer, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
				require.NoError(t, err)
				defer issuer.Close()
				session, err := host.NewSession(client.SessionConfig{Credential: issueCredential(50 * time.Minute), IssuerAddress: issuer.Addr().String()})
				require.NoError(t, err)
				renewal, err := issuer.Accept()
				require.NoError(t, err)
				defer renewal.Close()
				workloads.byName = map[string]*workload{"app": {session: session}}
				startTime := time.Now()
				change(t, workloads)
				totalDuration += time.Since(startTime)
			}
			require.Less(t, totalDuration, maxDuration)
		})
	}
}
