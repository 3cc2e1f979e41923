package agent

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/knownbugtest"
	"github.com/rivenmoor/heptad/internal/pki"
	"github.com/rivenmoor/heptad/internal/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// runSuccessor starts and stops an agent with a new certificate, and a trust file of memberCount companies.
func runSuccessor(t *testing.T, previous *Agent, memberCount int, mounts ...string) (*Agent, error) {
	directory, address := t.TempDir(), porttest.ReserveAddress(t)
	cluster := pkitest.NewCluster(pkitest.Options{Seed: uint64(memberCount), MemberCount: memberCount, Time: time.Now(), EditMember: func(_ int, member *wire.Member) {
		member.ClientAddress = porttest.ReserveAddress(t)
	}})
	file := config.Client{TrustFile: filepath.Join(directory, "trust.toml"), CredentialFile: filepath.Join(directory, "app.pem"), IssuerAddress: config.AddressList{address}}
	agentConfig := Config{ClientConfigPath: filepath.Join(directory, "client.toml"), ListenAddress: "127.0.0.1:0", TokenPath: filepath.Join(directory, "token"), Mounts: mounts}
	require.NoError(t, config.Save(agentConfig.ClientConfigPath, &file))
	require.NoError(t, config.SaveTrust(file.TrustFile, &config.Trust{ClusterID: cluster.Genesis.ClusterID, Members: cluster.Genesis.Epoch.MemberList}))
	key := cluster.Companies[0].IssueFor(pki.RoleWorkload, "app", time.Now(), time.Hour)
	require.NoError(t, client.Credential{PrivateKey: key.PrivateKey, Chain: key.Chain.Certificates}.Save(file.CredentialFile))
	a, err := ListenAfter(previous, agentConfig, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	return a, a.Serve(ctx)
}

func TestMountsOutlastRestoreThatLostTheirCompany(t *testing.T) {
	mounts := []string{"partner=org5/default", "secret=org1/default"}
	previous, err := runSuccessor(t, nil, 5, mounts...)
	require.NoError(t, err)
	successor, err := runSuccessor(t, previous, 4, mounts...)
	require.NoError(t, err)
	require.Subset(t, successor.getMounts(), []mount{{path: "partner", target: "org5/default"}, {path: "secret", target: "org1/default"}})

	_, err = runSuccessor(t, nil, 4, mounts...)
	require.ErrorContains(t, err, `"org5" is not among the members`)
}

func TestInheritedTokenKeepsItsLatestEarlierCertificates(t *testing.T) {
	first, err := runSuccessor(t, nil, 4)
	require.NoError(t, err)
	second, err := runSuccessor(t, first, 5)
	require.NoError(t, err)
	third, err := runSuccessor(t, second, 6)
	require.NoError(t, err)
	inherited := third.tokens.byDigest[first.workloads.byName[ownWorkloadName].fileToken.digest]
	require.NotNil(t, inherited.lineage.Load())
	for _, earlier := range []*Agent{first, second} {
		require.Contains(t, inherited.lineage.Load().fingerprints, earlier.workloads.byName[ownWorkloadName].adoption.certificate.identity.Fingerprints[0][:])
	}

	authority, leaf := wire.Digest{0xff}, wire.Digest{}
	for index := range 2 * maxLineageFingerprintCount {
		leaf[0] = byte(index)
		inherited.addToLineage(&heldCertificate{identity: pki.Identity{Fingerprints: []wire.Digest{leaf, authority}}})
	}
	require.Len(t, inherited.lineage.Load().fingerprints, maxLineageFingerprintCount)
	require.Subset(t, inherited.lineage.Load().fingerprints, [][]byte{leaf[:], authority[:]})
}

// checkLineage asks the cluster only about the fingerprints that a token has kept.
func TestFileTokenKeepsEveryEarlierCertificate(t *testing.T) {
	fileToken, first := &token{}, wire.Digest{}
	for index := range maxLineageFingerprintCount + 1 {
		fileToken.addToLineage(&heldCertificate{identity: pki.Identity{Fingerprints: []wire.Digest{{byte(index)}}}})
	}
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, fileToken.lineage.Load().fingerprints, first[:]) })
}
