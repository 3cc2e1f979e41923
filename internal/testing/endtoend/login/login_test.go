// Package login tests logins with a JWT, renewals and redundant issuers, on a running cluster.
package login

import (
	"crypto"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const (
	secretKey, secretValue = "org1/default/password", "hunter2"
	exitUsage, exitDenied  = 2, 5
)

type claimMap = map[string]any

func TestMain(m *testing.M) { endtoend.RunTests(m) }

// startCluster returns a cluster with one secret, which the workloads of org1 under ci/ can use.
func startCluster(t testing.TB, options endtoend.Options) *endtoend.Cluster {
	cluster := endtoend.StartCluster(t, options)
	cluster.RequireCommand(0, "namespace", "grant", "org1/default", "spiffe://org1.example/ci/", "--permission", "read-write")
	cluster.RequireCommand(0, "kv", "put", secretKey, secretValue)
	return cluster
}

func writeFile(t testing.TB, path, content string) {
	require.NoError(t, config.WriteFile(path, []byte(content), config.PrivateFileMode))
}

// writeLoginConfig returns the paths of a client configuration for org1 and of its jwt_file.
func writeLoginConfig(t *testing.T, cluster *endtoend.Cluster, company string) (configPath, jwtPath string) {
	directory := t.TempDir()
	configPath, jwtPath = filepath.Join(directory, "client.toml"), filepath.Join(directory, "token")
	require.NoError(t, config.Save(configPath, &config.Client{
		TrustFile: cluster.Companies[0].TrustPath, JWTFile: "token", IssuerAddress: cluster.Companies[0].IssuerAddresses, Company: company,
	}))
	return configPath, jwtPath
}

func TestCommandLogsInAndExitsWithDeniedForEachRefusal(t *testing.T) {
	provider, otherProvider := jwtlogintest.NewProvider(t), jwtlogintest.NewProvider(t)
	rule := provider.BuildRule("ci/{repository}")
	rule.BoundClaims = claimMap{"owner": "acme"}
	cluster := startCluster(t, endtoend.Options{JWTLogins: []config.JWTLogin{rule}})
	configPath, jwtPath := writeLoginConfig(t, cluster, "")
	readSecret := func(token string) endtoend.CommandResult {
		writeFile(t, jwtPath, token)
		return cluster.RunCommand(0, "kv", "get", secretKey, "--config", configPath)
	}
	buildClaims := func(name string, value any) claimMap {
		claims := claimMap{"iss": provider.URL, "owner": "acme", "repository": "acme/api"}
		claims[name] = value
		return claims
	}
	validClaims := buildClaims("sub", "job")
	validToken := provider.SignToken(validClaims)
	require.Equal(t, endtoend.CommandResult{Stdout: secretValue}, readSecret("\ufeff"+validToken+"\r\n"))
	endtoend.WaitUntil(t, func() error {
		if list := cluster.RequireCommand(0, "workload", "list", "ci/"); !strings.Contains(list, "ci/acme/api") {
			return fmt.Errorf("the list lacks the login: %s", list)
		}
		return nil
	})

	cluster.RequireCommand(0, "workload", "token", "ci/acme/revoked")
	cluster.RequireCommand(0, "workload", "revoke", "org1/ci/acme/revoked")
	for expectedMessage, token := range map[string]string{
		"matches no key":    otherProvider.SignToken(validClaims),
		"audience":          provider.SignToken(buildClaims("aud", "other")),
		"JWT's issuer":      otherProvider.SignToken(buildClaims("iss", otherProvider.URL)),
		"algorithm":         provider.SignTokenWith(jose.SigningKey{Algorithm: jose.HS256, Key: provider.EncodeKeySet()}, validClaims),
		"bound claim":       provider.SignToken(buildClaims("owner", "other")),
		"expired":           provider.SignToken(buildClaims("exp", time.Now().Add(-time.Minute).Unix())),
		"exceeds the limit": provider.SignToken(buildClaims("padding", strings.Repeat("x", 1<<20))),
		"no workload name":  provider.SignToken(buildClaims("repository", "../heptad/operator/admin")),
		"revoked":           provider.SignToken(buildClaims("repository", "acme/revoked")),
		"well-formed":       "",
	} {
		result := readSecret(token)
		require.Equal(t, exitDenied, result.ExitStatus, result.Stderr)
		require.Contains(t, result.Stderr, expectedMessage)
	}

	// The address leads to org1's issuer, which must not see a JWT that is meant for org2's.
	configPath, jwtPath = writeLoginConfig(t, cluster, "org2")
	result := readSecret(validToken)
	require.Equal(t, exitUsage, result.ExitStatus)
	require.Contains(t, result.Stderr, issuerapi.ErrUntrusted.Error())
}

func TestSessionLogsInAgainAlsoAfterItsCertificateHasExpired(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	cluster := startCluster(t, endtoend.Options{JWTLogins: []config.JWTLogin{provider.BuildRule("ci/{sub}")}, WorkloadCertificateLifetime: 2 * time.Second})
	configPath, jwtPath := writeLoginConfig(t, cluster, "")
	writeFile(t, jwtPath, provider.SignToken(nil))
	session, err := client.Open(configPath)
	require.NoError(t, err)
	defer session.Close()
	watcher, err := session.Watch(endtoend.NewContext(t), secretKey, client.WatchOptions{})
	require.NoError(t, err)
	firstExpiryTime := session.GetExpiryTime()
	require.Eventually(t, func() bool { return session.GetExpiryTime().After(firstExpiryTime) }, endtoend.OperationTimeout, 10*time.Millisecond)

	// The platform stops issuing JWTs, so the access ends with the certificate.
	writeFile(t, jwtPath, provider.SignToken(claimMap{"exp": time.Now().Add(-24 * time.Hour).Unix()}))
	require.Eventually(t, func() bool { return time.Since(session.GetExpiryTime()) > time.Second }, endtoend.OperationTimeout, 10*time.Millisecond)
	_, err = session.Get(endtoend.NewContext(t), secretKey)
	require.ErrorIs(t, err, client.ErrDenied)
	saved := endtoend.PutValue(t, cluster.OpenSession(0), secretKey, []byte("changed"))
	_, err = watcher.Next(endtoend.NewContext(t))
	require.ErrorIs(t, err, client.ErrDenied)

	writeFile(t, jwtPath, provider.SignToken(claimMap{"sub": "another"}))
	_, err = session.Get(endtoend.NewContext(t), secretKey)
	require.ErrorIs(t, err, client.ErrDenied, "a session never changes its ID")

	provider.RotateKey()
	writeFile(t, jwtPath, provider.SignToken(nil))
	_, err = session.Delete(endtoend.NewContext(t), secretKey)
	require.NoError(t, err)
	changes, err := watcher.Next(endtoend.NewContext(t))
	require.NoError(t, err)
	require.Equal(t, saved.Receipt.Sequence, changes[0].Sequence, "the watch must miss nothing")
}

func TestCertificateOfExternalAuthorityIsLeftAlone(t *testing.T) {
	cluster := startCluster(t, endtoend.Options{})
	company := cluster.Companies[0]
	// Its renewal is overdue.
	certificate := agenttest.NewExternalAuthority(t, company.Directory).IssueCertificate(t, time.Now().Add(-time.Hour), time.Now().Add(10*time.Minute), "spiffe://org1.example/ci/billing")
	configPath, credentialPath := filepath.Join(t.TempDir(), "client.toml"), filepath.Join(t.TempDir(), "credential.pem")
	require.NoError(t, client.Credential{PrivateKey: certificate.PrivateKey.(crypto.Signer), Chain: certificate.Certificate}.Save(credentialPath))
	require.NoError(t, config.Save(configPath, &config.Client{TrustFile: company.TrustPath, CredentialFile: credentialPath, IssuerAddress: company.IssuerAddresses}))
	expected, err := os.ReadFile(credentialPath)
	require.NoError(t, err)
	require.Equal(t, secretValue, cluster.RequireCommand(0, "kv", "get", secretKey, "--config", configPath))
	actual, err := os.ReadFile(credentialPath)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	credential, err := config.LoadCredential(credentialPath)
	require.NoError(t, err)
	issuer := issuerapi.NewCaller(issuerapi.Config{Address: company.IssuerAddress, ClusterID: cluster.Genesis.ClusterID, Members: cluster.Genesis.Epoch.MemberList, Company: company.Name})
	defer issuer.Close()
	_, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	_, err = issuer.Renew(endtoend.NewContext(t), credential, signature.NewEd25519Signer(privateKey))
	require.ErrorIs(t, err, issuerapi.ErrDenied)
	require.ErrorContains(t, err, "external CA")
}
