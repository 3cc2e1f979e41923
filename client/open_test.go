package client_test

import (
	"log"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

func TestRenewalReplacesOnlyAFileOfItsIdentity(t *testing.T) {
	c := startCluster(t)
	session, path := c.openWorkload(0), filepath.Join(t.TempDir(), "credential.pem")
	issue := func(name string) client.Credential {
		return convertKey(c.Companies[0].Issue(pki.RoleWorkload, name, time.Now()))
	}
	requireStored := func(expected client.Credential) {
		t.Helper()
		stored, err := client.LoadCredential(path)
		require.NoError(t, err)
		require.Equal(t, expected.Chain, stored.Chain)
	}
	renewed, other := issue("billing"), issue("web")
	require.NoError(t, client.SaveRenewedCredential(session, renewed, path))
	require.NoFileExists(t, path)

	require.NoError(t, os.WriteFile(path, []byte("a copy in progress"), 0o600))
	require.Error(t, client.SaveRenewedCredential(session, renewed, path))

	require.NoError(t, other.Save(path))
	require.NoError(t, client.SaveRenewedCredential(session, renewed, path))
	requireStored(other)

	enrolled := convertKey(c.Companies[0].IssueFor(pki.RoleWorkload, "billing", time.Now(), 7*time.Hour))
	require.NoError(t, enrolled.Save(path))
	require.NoError(t, client.SaveRenewedCredential(session, renewed, path))
	requireStored(enrolled)
	require.WithinDuration(t, time.Now().Add(7*time.Hour), session.GetExpiryTime(), 10*time.Minute, "the session must renew the new enrollment")
}

func TestReplacementThatReplicasWouldRefuseKeepsTheCredential(t *testing.T) {
	c := startCluster(t)
	session := c.openWorkload(0)
	issue := func(issueTime time.Time) client.Credential {
		return convertKey(c.Companies[0].Issue(pki.RoleWorkload, "billing", issueTime))
	}
	withoutAuthority := issue(time.Now())
	withoutAuthority.Chain = withoutAuthority.Chain[:1]
	require.ErrorIs(t, session.SetCredential(withoutAuthority), client.ErrInvalid)
	require.ErrorIs(t, session.SetCredential(issue(time.Now().Add(time.Hour))), client.ErrInvalid)
	require.NoError(t, session.CheckAdmission(c.ctx))
	require.NoError(t, session.SetCredential(issue(time.Now())))
}

func TestOpenLogsAFailedRenewal(t *testing.T) {
	c := startCluster(t)
	directory := t.TempDir()
	output, err := os.Create(filepath.Join(directory, "log"))
	require.NoError(t, err)
	defer output.Close()
	defer log.SetOutput(log.Writer())
	log.SetOutput(output) // slog.Default writes there.
	configPath := filepath.Join(directory, "client.toml")
	file := config.Client{TrustFile: c.trustFile, CredentialFile: filepath.Join(directory, "operator.pem"), IssuerAddress: config.AddressList{porttest.ReserveAddress(t)}}
	require.NoError(t, config.Save(configPath, &file))
	require.NoError(t, convertKey(c.Companies[0].IssueFor(pki.RoleOperator, "admin", time.Now().Add(-50*time.Minute), time.Hour)).Save(file.CredentialFile))
	session, err := client.Open(configPath)
	require.NoError(t, err)
	defer session.Close()
	require.Eventually(t, func() bool {
		content, err := os.ReadFile(output.Name())
		return err == nil && strings.Contains(string(content), "WARN certificate renewal failed")
	}, testTimeout, 10*time.Millisecond)
}
