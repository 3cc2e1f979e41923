package agent

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestSuccessorKeepsCredentialOfInvalidFile(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{Time: time.Now(), EditMember: func(_ int, member *wire.Member) { member.ClientAddress = porttest.ReserveAddress(t) }})
	issueCredential := func(cluster *pkitest.Cluster, lifetime time.Duration) client.Credential {
		key := cluster.Companies[0].IssueFor(pki.RoleWorkload, "app", time.Now(), lifetime)
		return client.Credential{PrivateKey: key.PrivateKey, Chain: key.Chain.Certificates}
	}
	untrusted, err := issueCredential(pkitest.NewCluster(pkitest.Options{Seed: 1, Time: time.Now()}), 3*time.Hour).EncodePEM()
	require.NoError(t, err)
	futureKey := cluster.Companies[0].IssueFor(pki.RoleWorkload, "app", time.Now().Add(3*time.Hour), time.Hour)
	future, err := client.Credential{PrivateKey: futureKey.PrivateKey, Chain: futureKey.Chain.Certificates}.EncodePEM()
	require.NoError(t, err)
	expiredKey := cluster.Companies[0].IssueFor(pki.RoleWorkload, "app", time.Now().Add(-2*time.Hour), time.Hour)
	for _, content := range [][]byte{nil, untrusted, future} {
		directory := t.TempDir()
		getPath := func(name string) string { return filepath.Join(directory, name) }
		file := config.Client{TrustFile: getPath("trust.toml"), CredentialFile: getPath("own.pem"), IssuerAddress: config.AddressList{porttest.ReserveAddress(t)}}
		require.NoError(t, config.Save(getPath("client.toml"), &file))
		require.NoError(t, config.SaveTrust(file.TrustFile, &config.Trust{ClusterID: cluster.Genesis.ClusterID, Members: cluster.Genesis.Epoch.MemberList}))
		require.NoError(t, os.MkdirAll(getPath("workloads/app"), config.PrivateDirectoryMode))
		credentialPaths := []string{file.CredentialFile, getPath("workloads/app/credential.pem")}
		for _, path := range credentialPaths {
			require.NoError(t, issueCredential(cluster, time.Hour).Save(path))
		}
		runAgent := func(previous *Agent) *Agent {
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			a, err := ListenAfter(ctx, previous, Config{
				ClientConfigPath: getPath("client.toml"), ListenAddress: "127.0.0.1:0",
				TokenPath: getPath("token"), CredentialsDirectory: getPath("workloads"), TokenDirectory: getPath("tokens"),
			}, slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			require.NoError(t, a.Serve(ctx))
			return a
		}
		previous := runAgent(nil)
		for _, path := range credentialPaths {
			require.NoError(t, os.WriteFile(path, content, config.PrivateFileMode))
		}
		previous.workloads.byName["app"].renewal.Store(new(issueCredential(cluster, 2*time.Hour)))

		successor := runAgent(previous)
		for name, expectsRenewal := range map[string]bool{ownWorkloadName: false, "app": true} {
			original := previous.workloads.byName[name].fileToken
			inherited := successor.tokens.byDigest[original.digest]
			require.NotNil(t, inherited, name)
			require.Equal(t, expectsRenewal, inherited.session.GetExpiryTime().After(original.session.GetExpiryTime()), name)
			require.False(t, inherited.session.GetExpiryTime().Before(original.session.GetExpiryTime()), name)
		}

		// The credential that the next agent inherits has expired.
		successor.workloads.byName[ownWorkloadName].renewal.Store(&client.Credential{PrivateKey: expiredKey.PrivateKey, Chain: expiredKey.Chain.Certificates})
		last := runAgent(successor)
		w := last.workloads.byName[ownWorkloadName]
		require.Contains(t, last.tokens.byDigest, previous.workloads.byName[ownWorkloadName].fileToken.digest)

		revoked := w.fileToken
		last.tokens.revokeToken(revoked)
		_ = last.workloads.reloadOwnWorkload() // It reports the file.
		require.NotSame(t, revoked, w.fileToken, "expected a new token although the file is invalid")

		if content != nil { // The session may have adopted the file's certificate.
			continue
		}
		unexpired := last.workloads.byName["app"].fileToken
		for _, root := range []*token{w.fileToken, unexpired} {
			root.addToLineage([][]byte{buildFingerprint(0)}, time.Time{})
		}
		polled := last.workloads.listPolledTokens()
		require.Equal(t, 1, len(polled), "expected no poll with an expired certificate")
		require.Same(t, unexpired, polled[0])
	}
}
