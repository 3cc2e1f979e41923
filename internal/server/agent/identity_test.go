package agent_test

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const (
	idPrefix   = "spiffe://org1.example/"
	lookupPath = "auth/token/lookup-self"
	loginPath  = "auth/cert/login"
)

// workloadHost is an agent with a credentials directory and certificate login.
type workloadHost struct {
	agenttest.Caller
	config    agent.Config
	authority *agenttest.ExternalAuthority
}

func (f *fixture) startWorkloadHost(t *testing.T) *workloadHost {
	h := &workloadHost{config: f.config, authority: agenttest.NewExternalAuthority(t, f.cluster.Companies[0].Directory)}
	h.config.CredentialsDirectory, h.config.TokenDirectory = t.TempDir(), t.TempDir()
	h.config.TLSCertificatePath, h.config.TLSKeyPath = agenttest.CreateServerCertificate(t)
	h.Caller = agenttest.StartAgent(t, h.config)
	return h
}

// installCertificate gives the workload name a new certificate from the external PKI.
func (h *workloadHost) installCertificate(t *testing.T, name string, lifetime time.Duration) tls.Certificate {
	certificate := h.authority.IssueCertificate(t, time.Now().Add(-time.Hour), time.Now().Add(lifetime), idPrefix+name)
	agenttest.SaveCertificate(t, filepath.Join(h.config.CredentialsDirectory, name), certificate)
	return certificate
}

func (h *workloadHost) waitForWorkload(t *testing.T, name string) agenttest.Caller {
	return h.WithToken(waitForToken(t, filepath.Join(h.config.TokenDirectory, name), ""))
}

func (h *workloadHost) logIn(t *testing.T, certificate tls.Certificate) agenttest.Caller {
	return h.WithToken(h.WithCertificate(certificate).Require(t, 200, "POST", loginPath, `{"name":""}`).GetString(t, "auth.client_token"))
}

func createChildToken(t *testing.T, parent agenttest.Caller, body string) agenttest.Caller {
	return parent.WithToken(parent.Require(t, 200, "POST", "auth/token/create", body).GetString(t, "auth.client_token"))
}

func (f *fixture) testTokens(t *testing.T) {
	agentConfig := f.config
	agentConfig.TokenPath = filepath.Join(t.TempDir(), "token")
	root := agenttest.StartAgent(t, agentConfig)
	for _, path := range []string{dataPath + "key", "sys/mounts", "sys/internal/ui/mounts/org1", lookupPath, "unknown"} {
		root.WithToken("").Require(t, 403, "GET", path, "")
		root.WithToken(root.Token+"x").Require(t, 403, "GET", path, "")
	}
	lookup := root.WithToken("").WithHeader("Authorization", "Bearer "+root.Token).Require(t, 200, "GET", lookupPath, "")
	require.Equal(t, "service", lookup.GetString(t, "data.type"))
	require.Equal(t, "60", lookup.GetJSON(t, "data.ttl"), "Vault Agent logs in every second with a TTL of 0")
	require.Equal(t, "null", lookup.GetJSON(t, "data.expire_time"))
	require.Equal(t, "60", root.Require(t, 200, "PUT", "auth/token/renew-self", `{"increment":1}`).GetJSON(t, "auth.lease_duration"))
	require.Equal(t, "null", root.Require(t, 200, "GET", lookupPath, "").GetJSON(t, "data.expire_time"))
	root.Require(t, 400, "POST", "auth/token/create?policies=default", "")
	root.Require(t, 400, "PUT", loginPath, "")
	for _, body := range []string{
		`{"policies":["read-only"]}`, `{"policies":["default"]}`, `{"policies":"default"}`, `{"no_default_policy":true}`, `{"entity_alias":"other"}`,
		`{"num_uses":1}`, `{"no_parent":true}`, `{"id":"chosen"}`, `{"ttl":"x"}`,
	} {
		root.Require(t, 400, "POST", "auth/token/create", body)
	}

	child := createChildToken(t, root, `{"ttl":"10m","explicit_max_ttl":"30m"}`)
	require.NotEmpty(t, child.Require(t, 200, "GET", lookupPath, "").GetString(t, "data.expire_time"))
	seconds, err := strconv.Atoi(child.Require(t, 200, "PUT", "auth/token/renew-self", `{"increment":7200}`).GetJSON(t, "auth.lease_duration"))
	require.NoError(t, err)
	require.InDelta(t, 1500, seconds, 300)
	waitForStatus(t, createChildToken(t, root, `{"ttl":"1s"}`), 403, lookupPath)

	grandchild := createChildToken(t, child, "")
	child.Require(t, 204, "PUT", "auth/token/revoke-self", "")
	child.Require(t, 403, "GET", lookupPath, "")
	grandchild.Require(t, 403, "GET", lookupPath, "")
	root.Require(t, 204, "PUT", "auth/token/revoke-self", "")
	root.Require(t, 403, "GET", lookupPath, "")
	root.WithToken(waitForToken(t, agentConfig.TokenPath, root.Token)).Require(t, 200, "GET", lookupPath, "")
}

func (f *fixture) testTokenLimit(t *testing.T) {
	root := agenttest.StartAgent(t, f.config)
	parent, oldest := createChildToken(t, root, ""), createChildToken(t, root, "")
	for range 1021 {
		createChildToken(t, parent, "")
	}
	oldest.Require(t, 200, "GET", lookupPath, "")
	newest := createChildToken(t, parent, "")
	oldest.Require(t, 403, "GET", lookupPath, "")
	newest.Require(t, 200, "GET", lookupPath, "")
	root.Require(t, 200, "GET", lookupPath, "")
}

func (f *fixture) testWorkloads(t *testing.T) {
	h := f.startWorkloadHost(t)
	_, err := f.session.CreateNamespace(endtoend.NewContext(t), "org1/shared",
		client.Grant{Grantee: idPrefix + "reader", Permission: client.PermissionRead}, client.Grant{Grantee: idPrefix + "writer", Permission: client.PermissionWrite})
	require.NoError(t, err)
	for _, name := range []string{"reader", "writer", "stranger"} {
		h.installCertificate(t, name, time.Hour)
	}
	reader, writer, stranger := h.waitForWorkload(t, "reader"), h.waitForWorkload(t, "writer"), h.waitForWorkload(t, "stranger")
	const path = "org1/data/shared/key"
	require.Equal(t, "1", writer.Require(t, 200, "PUT", path, smallWrite).GetJSON(t, "data.version"))
	require.Equal(t, `{"a":"b"}`, reader.Require(t, 200, "GET", path, "").GetJSON(t, "data.data"))
	require.Equal(t, `["shared/key"]`, reader.Require(t, 200, "SCAN", "org1/metadata", "").GetJSON(t, "data.keys"))
	writer.Require(t, 403, "GET", path, "")
	stranger.Require(t, 403, "GET", path, "")
	reader.Require(t, 403, "PUT", path, smallWrite)
	reader.Require(t, 403, "DELETE", path, "")
	reader.Require(t, 403, "PUT", "org1/destroy/shared/absent", `{"versions":[1]}`)

	_, err = f.session.RevokeWorkload(endtoend.NewContext(t), idPrefix+"writer")
	require.NoError(t, err)
	writer.Require(t, 403, "PUT", path, smallWrite)
	writer.Require(t, 403, "DELETE", path, "")

	// A directory that changes its identity does not pass that identity to its earlier tokens.
	agenttest.SaveCertificate(t, filepath.Join(h.config.CredentialsDirectory, "stranger"),
		h.authority.IssueCertificate(t, time.Now().Add(-time.Hour), time.Now().Add(time.Hour), idPrefix+"reader"))
	h.WithToken(waitForToken(t, filepath.Join(h.config.TokenDirectory, "stranger"), stranger.Token)).Require(t, 200, "GET", path, "")
	stranger.Require(t, 403, "GET", lookupPath, "")

	require.NoError(t, os.RemoveAll(filepath.Join(h.config.CredentialsDirectory, "reader")))
	waitForStatus(t, reader, 403, path)
}

func (f *fixture) testIssuerRenewal(t *testing.T) {
	h := f.startWorkloadHost(t)
	enrollmentToken, err := f.session.CreateEnrollmentToken(endtoend.NewContext(t), "enrolled", time.Minute)
	require.NoError(t, err)
	credential, err := client.Enroll(endtoend.NewContext(t), f.session.GetClient().GetTrust(), f.cluster.Companies[0].IssuerAddress, enrollmentToken)
	require.NoError(t, err)
	path := filepath.Join(h.config.CredentialsDirectory, "enrolled", "credential.pem")
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	require.NoError(t, credential.Save(path))
	enrolled := h.waitForWorkload(t, "enrolled")
	first := h.logIn(t, tls.Certificate{Certificate: credential.Chain, PrivateKey: credential.PrivateKey})
	waitForStatus(t, first, 403, lookupPath)
	enrolled.Require(t, 200, "GET", lookupPath, "")
	renewed, err := tls.LoadX509KeyPair(path, path)
	require.NoError(t, err)
	h.logIn(t, renewed).Require(t, 200, "GET", lookupPath, "")
}

func (f *fixture) testCertificateLogin(t *testing.T) {
	h := f.startWorkloadHost(t)
	notBefore, notAfter := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	twoIDs := h.authority.IssueCertificate(t, notBefore, notAfter, idPrefix+"login", idPrefix+"other")
	agenttest.SaveCertificate(t, filepath.Join(h.config.CredentialsDirectory, "a-two-ids"), twoIDs)
	otherRoot := agenttest.NewExternalAuthority(t, f.cluster.Companies[1].Directory).IssueCertificate(t, notBefore, notAfter, idPrefix+"login")
	agenttest.SaveCertificate(t, filepath.Join(h.config.CredentialsDirectory, "b-other-root"), otherRoot)
	certificate := h.installCertificate(t, "login", time.Hour)
	h.waitForWorkload(t, "login")

	caller := h.logIn(t, certificate)
	require.Equal(t, idPrefix+"login", caller.Require(t, 200, "GET", lookupPath, "").GetString(t, "data.meta.spiffe_id"))
	h.WithToken("").Require(t, 400, "POST", loginPath, "")
	h.WithCertificate(twoIDs).Require(t, 403, "POST", loginPath, "")
	require.NoFileExists(t, filepath.Join(h.config.TokenDirectory, "a-two-ids"))
	h.WithCertificate(otherRoot).Require(t, 403, "POST", loginPath, "")
	h.WithCertificate(h.authority.IssueCertificate(t, notBefore, notAfter, idPrefix+"login")).Require(t, 403, "POST", loginPath, "")

	child := createChildToken(t, caller, "")
	_, err := f.session.RevokeWorkload(endtoend.NewContext(t), idPrefix+"login")
	require.NoError(t, err)
	caller.Require(t, 403, "GET", lookupPath, "")
	caller.Require(t, 403, "PUT", "auth/token/renew-self", "")
	child.Require(t, 403, "GET", lookupPath, "")
	h.WithCertificate(certificate).Require(t, 403, "POST", loginPath, "")
}

func (f *fixture) testCertificateExpiry(t *testing.T) {
	h := f.startWorkloadHost(t)
	certificate := h.installCertificate(t, "expiring", workloadCertificateLifetime)
	fromFile := h.waitForWorkload(t, "expiring")
	fromLogin := h.logIn(t, certificate)
	child := createChildToken(t, fromLogin, `{"ttl":"24h"}`)
	waitForStatus(t, fromLogin, 403, "sys/mounts")
	child.Require(t, 403, "GET", "sys/mounts", "")
	waitForStatus(t, fromFile, 403, lookupPath) // The agent must not renew an external certificate.
	h.WithCertificate(certificate).Require(t, 403, "POST", loginPath, "")

	h.installCertificate(t, "expiring", time.Hour)
	waitForStatus(t, fromFile, 200, lookupPath)
	fromLogin.Require(t, 403, "GET", lookupPath, "")
}

func (f *fixture) testCertificateReload(t *testing.T) {
	h := f.startWorkloadHost(t)
	first := h.installCertificate(t, "reloaded", time.Hour)
	caller := h.waitForWorkload(t, "reloaded")
	for range 3 {
		h.logIn(t, h.installCertificate(t, "reloaded", time.Hour)).Require(t, 200, "GET", lookupPath, "")
		caller.Require(t, 200, "GET", lookupPath, "")
	}
	// Login reloads the files, so it also shows that invalid ones leave the earlier credentials in use.
	require.NoError(t, os.WriteFile(filepath.Join(h.config.CredentialsDirectory, "reloaded", "tls.crt"), []byte("truncated"), 0o600))
	h.logIn(t, first).Require(t, 200, "GET", lookupPath, "")
	caller.Require(t, 200, "GET", lookupPath, "")
}

func (f *fixture) testClockSkew(t *testing.T) {
	h := f.startWorkloadHost(t)
	installAhead := func(name string, skew time.Duration) tls.Certificate {
		// The validity period is the one that the company's issuer would choose with this clock.
		validity := pki.NewValidity(time.Now().Add(skew), time.Hour, time.Duration(f.cluster.Genesis.Message.Parameters.MaxClockSkewNs))
		certificate := h.authority.IssueCertificate(t, validity.NotBefore, validity.NotAfter, idPrefix+name)
		agenttest.SaveCertificate(t, filepath.Join(h.config.CredentialsDirectory, name), certificate)
		h.waitForWorkload(t, name)
		return certificate
	}
	h.logIn(t, installAhead("ahead", 20*time.Second)).Require(t, 200, "GET", lookupPath, "")
	require.Contains(t, string(h.WithCertificate(installAhead("far-ahead", 10*time.Minute)).Require(t, 403, "POST", loginPath, "").Body), "clock")
}

func (f *fixture) testCredentialLinks(t *testing.T) {
	h := f.startWorkloadHost(t)
	directory := h.config.CredentialsDirectory
	linkFiles := func(name string, createLink func(target, path string) error, targetDirectory string) {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, name), 0o700))
		for _, fileName := range []string{"tls.key", "tls.crt"} {
			path := filepath.Join(directory, name, fileName)
			require.NoError(t, createLink(filepath.Join(targetDirectory, fileName), path+".new"))
			require.NoError(t, os.Rename(path+".new", path))
		}
	}
	h.installCertificate(t, "victim", time.Hour)
	h.installCertificate(t, "replaced", time.Hour)
	h.waitForWorkload(t, "victim")
	replaced := h.waitForWorkload(t, "replaced")
	linkFiles("replaced", os.Symlink, "../victim")
	linkFiles("absolute", os.Symlink, filepath.Join(directory, "victim"))
	linkFiles("hard", os.Link, filepath.Join(directory, "victim"))
	linkFiles("fifo", func(_, path string) error { return syscall.Mkfifo(path, 0o600) }, "")

	// A Kubernetes volume links within its directory. Its name sorts last, so its token follows a full reload.
	agenttest.SaveCertificate(t, filepath.Join(directory, "volume", "..2027"), h.authority.IssueCertificate(t, time.Now().Add(-time.Hour), time.Now().Add(time.Hour), idPrefix+"volume"))
	require.NoError(t, os.Symlink("..2027", filepath.Join(directory, "volume", "..data")))
	linkFiles("volume", os.Symlink, "..data")
	h.waitForWorkload(t, "volume").Require(t, 200, "GET", lookupPath, "")
	for _, name := range []string{"absolute", "hard", "fifo"} {
		require.NoFileExists(t, filepath.Join(h.config.TokenDirectory, name))
	}
	require.Equal(t, replaced.Token, h.waitForWorkload(t, "replaced").Token)
	require.Equal(t, idPrefix+"replaced", replaced.Require(t, 200, "GET", lookupPath, "").GetString(t, "data.meta.spiffe_id"))
}
