package delivery

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// shortAudience selects a login rule whose certificates expire within seconds.
const shortAudience = "short"

type loginFixture struct {
	fixture
	provider *jwtlogintest.Provider
}

func TestOnlyQuorumVerdictRemovesFiles(t *testing.T) {
	t.Parallel()
	f := &loginFixture{provider: jwtlogintest.NewProvider(t)}
	lastingRule, shortRule := f.provider.BuildRule("pod/{sub}"), f.provider.BuildRule("pod/{sub}")
	lastingRule.CertificateLifetime = &config.Duration{Duration: time.Hour}
	shortRule.Audience, shortRule.CertificateLifetime = shortAudience, &config.Duration{Duration: 5 * time.Second}
	f.Cluster = endtoend.StartCluster(t, endtoend.Options{JWTLogins: []config.JWTLogin{lastingRule, shortRule}})
	f.session = f.OpenSession(0)
	t.Run("OneKeyKeepsOtherFiles", f.testSyncOfOneKeyKeepsOtherFiles)
	t.Run("DeletedNamespace", f.testSyncRemovesFilesOfDeletedNamespace)
	t.Run("RenamedWorkload", f.testSyncKeepsFilesAfterRenameOfWorkload)
	t.Run("ValueFromBeforeGrant", f.testValueFromBeforeGrantAffectsOnlyItsKey)
	t.Run("RevocationWithoutIssuer", f.testRevocationRemovesFilesWithoutIssuer)
}

// startLoginSync returns a sync with a jwt_file once it has written the file at path, and that JWT's path.
func (f *loginFixture) startLoginSync(
	t *testing.T, prefix string, claims map[string]any,
) (follower *process, path, jwtPath string) {
	f.requireStatus(t, 0, "namespace", "grant", prefix, "org1/pod/")
	f.putValue(t, prefix+"password", "value")
	directory, configPath, company := t.TempDir(), filepath.Join(t.TempDir(), "client.toml"), f.Companies[0]
	jwtPath = writeFile(t, f.provider.SignToken(claims))
	settings := &config.Client{TrustFile: company.TrustPath, JWTFile: jwtPath, IssuerAddress: company.IssuerAddresses}
	require.NoError(t, config.Save(configPath, settings))
	follower = f.startProcess(t, "sync", prefix, directory, "--config", configPath)
	follower.waitForOutput(t, "written password", 1)
	return follower, filepath.Join(directory, "password"), jwtPath
}

func (f *loginFixture) testSyncOfOneKeyKeepsOtherFiles(t *testing.T) {
	const prefix = "org1/default/keys/"
	directory, configFlag := t.TempDir(), "--config="+f.Companies[1].ClientConfigPath
	for _, name := range []string{"user", "password", "token"} {
		f.requireStatus(t, 0, "namespace", "grant", prefix+name, "org2")
		f.putValue(t, prefix+name, "value")
		f.requireStatus(t, 0, "sync", prefix, directory, "--once", "--key", name, configFlag)
	}
	f.requireStatus(t, 2, "sync", prefix, directory, "--once", "--key", "user", "--key", "token", configFlag)
	f.requireStatus(t, 0, "kv", "delete", prefix+"password")
	f.requireStatus(t, 0, "sync", prefix, directory, "--once", "--key", "password", configFlag)
	require.NoFileExists(t, filepath.Join(directory, "password"))
	f.requireStatus(t, 0, "namespace", "revoke", prefix+"token", "org2")
	f.requireStatus(t, 5, "sync", prefix, directory, "--once", "--key", "token", configFlag)
	require.NoFileExists(t, filepath.Join(directory, "token"))
	require.FileExists(t, filepath.Join(directory, "user"))
}

func (f *loginFixture) testSyncRemovesFilesOfDeletedNamespace(t *testing.T) {
	const namespace = "org1/retired"
	f.requireStatus(t, 0, "namespace", "create", namespace)
	f.putValue(t, namespace+"/key", "value")
	directories := []string{t.TempDir(), t.TempDir()}
	runCommands := func(expectedStatus int) {
		f.requireStatus(t, expectedStatus, "sync", namespace, directories[0], "--once")
		f.requireStatus(t, expectedStatus, "sync", namespace, directories[1], "--once", "--key", "key")
	}
	runCommands(0)
	_, err := f.session.Purge(endtoend.NewContext(t), namespace+"/key")
	require.NoError(t, err)
	f.requireStatus(t, 0, "namespace", "delete", namespace)
	runCommands(3)
	for _, directory := range directories {
		require.NoFileExists(t, filepath.Join(directory, "key"))
	}
}

func (f *loginFixture) testSyncKeepsFilesAfterRenameOfWorkload(t *testing.T) {
	claims := map[string]any{"sub": "first", "aud": shortAudience}
	follower, path, jwtPath := f.startLoginSync(t, "org1/default/renamed/", claims)
	claims["sub"] = "second" // Like a changed rule, this gives the next login another name under the same grant.
	require.NoError(t, os.Rename(writeFile(t, f.provider.SignToken(claims)), jwtPath))
	follower.waitForOutput(t, "The files stay unchanged; retrying: the certificate of", 2)
	require.FileExists(t, path)
}

// Without its issuer, the owner cannot save an undeleted value again under the data key of the grant's scope.
func (f *loginFixture) testValueFromBeforeGrantAffectsOnlyItsKey(t *testing.T) {
	const prefix = "org1/default/undeleted/"
	f.putValue(t, prefix+"PASSWORD", "one")
	f.putValue(t, prefix+"earlier", "value")
	f.requireStatus(t, 0, "kv", "delete", prefix+"earlier")
	f.requireStatus(t, 0, "namespace", "grant", prefix, "org2")
	f.putValue(t, prefix+"PASSWORD", "two")
	configFlag := "--config=" + f.Companies[1].ClientConfigPath
	follower := f.startProcess(t, "sync", prefix, t.TempDir(), "--key", "earlier", configFlag)
	server := f.startProcess(t, "exec", prefix, configFlag, "--variable", "PASSWORD", "--restart", "--restart-jitter", "0",
		"--", "sh", "-c", `echo "started $PASSWORD."; exec sleep 600`)
	server.waitForOutput(t, "started two.", 1)

	coldSession := f.OpenSession(0)
	f.KillIssuers(0)
	var undelete errgroup.Group
	undelete.Go(func() error {
		_, err := coldSession.Undelete(t.Context(), prefix+"earlier")
		return err
	})
	defer func() { require.NoError(t, undelete.Wait()) }()
	defer f.StartIssuers(0)
	follower.waitForOutput(t, "The files of unreadable keys stay unchanged", 1)
	f.requireStatus(t, 0, "exec", prefix, configFlag, "--variable", "PASSWORD", "--", "true")
	f.requireStatus(t, 0, "kv", "export", prefix, configFlag, "--variable", "PASSWORD")
	f.requireStatus(t, 1, "exec", prefix, configFlag, "--variable", "PASSWORD,earlier", "--", "true")
	f.putValue(t, prefix+"PASSWORD", "three")
	server.waitForOutput(t, "started three.", 1)
}

func (f *loginFixture) testRevocationRemovesFilesWithoutIssuer(t *testing.T) {
	revoked, path, _ := f.startLoginSync(t, "org1/default/revoked/", map[string]any{"sub": "revoked"})
	outdated, _, _ := f.startLoginSync(t, "org1/default/outdated/", map[string]any{"sub": "outdated"})
	f.KillIssuers(0)
	_, err := f.session.RevokeWorkload(endtoend.NewContext(t), "spiffe://org1.example/pod/revoked")
	require.NoError(t, err)
	cutoff := time.Now().Add(-29 * time.Second) // Certificates are backdated by 30 s.
	_, err = f.session.RevokeWorkloadsIssuedBefore(endtoend.NewContext(t), cutoff)
	require.NoError(t, err)
	revoked.waitForOutput(t, "removed password", 1)
	outdated.waitForOutput(t, "removed password", 1)

	f.StartIssuers(0)
	outdated.waitForOutput(t, "written password", 2)
	require.NoFileExists(t, path)
}
