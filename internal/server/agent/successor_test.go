package agent

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

// runSuccessor starts and stops an agent with a new certificate, and a trust file of memberCount companies. The seed
// selects their roots. That of org1 is as the first release created it, so the certificate is untraced.
func runSuccessor(t *testing.T, previous *Agent, seed uint64, memberCount int, mounts ...string) (*Agent, error) {
	directory, address := t.TempDir(), porttest.ReserveAddress(t)
	root := pkitest.NewCluster(pkitest.Options{Seed: seed, Time: time.Now()}).Companies[0].Root
	template, rootKey := *root.Certificate, root.GetKeyPair().PrivateKey
	template.MaxPathLen = 1
	encodedRoot, err := x509.CreateCertificate(nil, &template, &template, rootKey.Public(), rootKey)
	require.NoError(t, err)
	cluster := pkitest.NewCluster(pkitest.Options{Seed: seed, MemberCount: memberCount, Time: time.Now(), EditMember: func(index int, member *wire.Member) {
		if member.ClientAddress = porttest.ReserveAddress(t); index == 0 {
			member.RootCertificate = encodedRoot
		}
	}})
	file := config.Client{TrustFile: filepath.Join(directory, "trust.toml"), CredentialFile: filepath.Join(directory, "app.pem"), IssuerAddress: config.AddressList{address}}
	agentConfig := Config{ClientConfigPath: filepath.Join(directory, "client.toml"), ListenAddress: "127.0.0.1:0", TokenPath: filepath.Join(directory, "token"), Mounts: mounts}
	require.NoError(t, config.Save(agentConfig.ClientConfigPath, &file))
	require.NoError(t, config.SaveTrust(file.TrustFile, &config.Trust{ClusterID: cluster.Genesis.ClusterID, Members: cluster.Genesis.Epoch.MemberList}))
	key := cluster.Companies[0].Certify(pki.RoleWorkload, "app", signature.GenerateKey(rand.Reader), time.Now(), time.Hour)
	require.NoError(t, client.Credential{PrivateKey: key.PrivateKey, Chain: key.Chain.Certificates}.Save(file.CredentialFile))
	a, err := ListenAfter(t.Context(), previous, agentConfig, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	return a, a.Serve(ctx)
}

func TestMountsOutlastRestoreThatLostTheirCompany(t *testing.T) {
	mounts := []string{"partner=org5/default", "secret=org1/default"}
	previous, err := runSuccessor(t, nil, 0, 5, mounts...)
	require.NoError(t, err)
	successor, err := runSuccessor(t, previous, 0, 4, mounts...)
	require.NoError(t, err)
	require.Subset(t, successor.getMounts(), []mount{{path: "partner", target: "org5/default"}, {path: "secret", target: "org1/default"}})

	_, err = runSuccessor(t, nil, 0, 4, mounts...)
	require.ErrorContains(t, err, `"org5" is not among the members`)
}

func TestInheritedTokenKeepsItsLatestEarlierCertificates(t *testing.T) {
	first, err := runSuccessor(t, nil, 0, 4)
	require.NoError(t, err)
	second, err := runSuccessor(t, first, 0, 5)
	require.NoError(t, err)
	third, err := runSuccessor(t, second, 0, 6)
	require.NoError(t, err)
	digest := first.workloads.byName[ownWorkloadName].fileToken.digest
	inherited := third.tokens.byDigest[digest].lineage.Load()
	require.NotNil(t, inherited)
	for _, earlier := range []*Agent{first, second} {
		require.Contains(t, inherited.fingerprints, earlier.workloads.byName[ownWorkloadName].adoption.certificate.identity.Fingerprints[0][:])
	}

	underNewRoot, err := runSuccessor(t, third, 1, 4)
	require.NoError(t, err)
	require.NotContains(t, underNewRoot.tokens.byDigest, digest)
}

// Revoking an earlier certificate of an untraced series, or its CA, covers the series only through these fingerprints.
func TestFileTokenKeepsFingerprintsOfUntracedSeriesAndRoot(t *testing.T) {
	first, err := runSuccessor(t, nil, 0, 4)
	require.NoError(t, err)
	second, err := runSuccessor(t, first, 0, 5)
	require.NoError(t, err)
	trust, err := config.LoadTrust(first.workloads.clientConfig.TrustFile)
	require.NoError(t, err)
	root, err := x509.ParseCertificate(trust.Members.Members[0].RootCertificate)
	require.NoError(t, err)
	w := first.workloads.byName[ownWorkloadName]
	fingerprints, rootFingerprint := second.tokens.byDigest[w.fileToken.digest].lineage.Load().fingerprints, pki.ComputeFingerprint(root)
	for _, encoded := range w.adoption.certificate.credential.Chain {
		certificate, err := x509.ParseCertificate(encoded)
		require.NoError(t, err)
		fingerprint, isFound := pki.FindUntracedDescendants(certificate, root)
		require.True(t, isFound)
		require.Contains(t, fingerprints, fingerprint[:])
	}
	require.Contains(t, fingerprints, rootFingerprint[:])
}
