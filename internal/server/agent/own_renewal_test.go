package agent

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
)

func TestSessionFollowsFileThatReturnsToItsOwnRenewal(t *testing.T) {
	cluster, trustPath := pkitest.NewCluster(pkitest.Options{Time: time.Now()}), filepath.Join(t.TempDir(), "trust.toml")
	require.NoError(t, config.SaveTrust(trustPath, &config.Trust{ClusterID: cluster.Genesis.ClusterID, Members: cluster.Genesis.Epoch.MemberList}))
	trust, err := client.LoadTrust(trustPath)
	require.NoError(t, err)
	host, err := client.New(trust, client.Options{})
	require.NoError(t, err)
	defer host.Close()
	issueCertificate := func(lifetime time.Duration) heldCertificate {
		key := cluster.Companies[0].IssueFor(pki.RoleWorkload, "app", time.Now(), lifetime)
		return heldCertificate{credential: client.Credential{PrivateKey: key.PrivateKey, Chain: key.Chain.Certificates}, identity: key.Identity.Identity}
	}
	renewed, other := issueCertificate(time.Hour), issueCertificate(2*time.Hour)
	w, workloads := &workload{adoption: &adoption{}}, &workloadSet{agent: &Agent{host: host, tokens: newTokenStore()}}
	w.session, err = host.NewSession(client.SessionConfig{Credential: renewed.credential, IssuerAddress: "127.0.0.1:1", IsRenewalDisabled: true})
	require.NoError(t, err)
	w.renewal.Store(&renewed.credential)

	for _, loaded := range []heldCertificate{renewed, other, renewed} {
		w.certificates = append(w.certificates, &loaded)
		w.adoption.hasVerdict.Store(true)
		require.NoError(t, workloads.adoptNewestCertificate(w))
		require.WithinDuration(t, loaded.identity.NotAfter, w.session.GetExpiryTime(), 0)
	}
}
