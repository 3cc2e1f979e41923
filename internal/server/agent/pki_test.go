package agent_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/server/agent"
)

func (f *fixture) testCertificates(t *testing.T) {
	const issuePath, request = "pki/issue/web", `{"common_name":"a.internal.example"`
	operator := f.startEngineAgent(t, "pki", func(agentConfig *agent.Config) {
		agentConfig.PKIMounts = []string{"pki=org1/pki"}
	})
	caller, _ := f.logInEngineCaller(t, operator, "pki-caller", "org1/pki/issue/web")
	requireRefusal := func(method, path, body, expected string) {
		t.Helper()
		require.Contains(t, string(operator.Require(t, 400, method, path, body).Body), expected)
	}
	putRole := func(fields string) int {
		path := filepath.Join(t.TempDir(), "role.json")
		require.NoError(t, os.WriteFile(path, []byte("\ufeff{\"key_type\":\"ec\",\r\n"+fields+"}\r\n"), 0o600))
		return f.cluster.RunCommand(0, "pki", "put", "org1/pki-keys/roles/web", path).ExitStatus
	}
	requireRefusal("POST", issuePath, request+"}", "unknown role")
	require.Equal(t, 2, putRole(`"allow_subdomain":true`))
	require.Equal(t, 0, putRole(`"allowed_domains":["internal.example"],"allow_subdomains":true`))
	requireRefusal("POST", issuePath, request+"}", "has no CA")
	require.Equal(t, 2, f.cluster.RunCommand(0, "pki", "put", "org1/pki-keys/ca", f.config.ClientConfigPath).ExitStatus)
	f.cluster.RequireCommand(0, "pki", "put", "org1/pki-keys/ca",
		filepath.Join(f.cluster.Companies[6].Directory, provisioning.RootFile))

	issued := caller.Require(t, 200, "POST", issuePath, request+"}")
	pair, err := tls.X509KeyPair([]byte(issued.GetString(t, "data.certificate")),
		[]byte(issued.GetString(t, "data.private_key")))
	require.NoError(t, err)
	anonymous := operator.WithToken("")
	authority, err := x509.ParseCertificate(anonymous.Require(t, 200, "GET", "pki/ca", "").Body)
	require.NoError(t, err)
	require.NoError(t, pair.Leaf.CheckSignatureFrom(authority))
	expected := issued.GetString(t, "data.issuing_ca")
	require.Equal(t, expected, anonymous.Require(t, 200, "GET", "pki/cert/ca", "").GetString(t, "data.certificate"))
	for _, path := range []string{"pki/ca/pem", "pki/ca_chain"} {
		require.Equal(t, expected, strings.TrimSpace(string(anonymous.Require(t, 200, "GET", path, "").Body)))
	}
	encoded := caller.Require(t, 200, "POST", issuePath,
		request+`,"format":"der","private_key_format":"pkcs8","remove_roots_from_chain":true}`)
	require.Equal(t, "[]", encoded.GetJSON(t, "data.ca_chain"))
	key, err := base64.StdEncoding.DecodeString(encoded.GetString(t, "data.private_key"))
	require.NoError(t, err)
	_, err = x509.ParsePKCS8PrivateKey(key)
	require.NoError(t, err)

	anonymous.Require(t, 403, "POST", issuePath, request+"}")
	caller.Require(t, 403, "POST", "pki/sign/web", `{"csr":"x"}`)
	caller.Require(t, 403, "POST", "pki/issue/absent", request+"}")
	requireRefusal("POST", "pki/sign/web", request+"}", "csr")
	requireRefusal("POST", issuePath, request+`,"other_sans":"1.2;utf8:a"}`, "other_sans")
	requireRefusal("POST", "pki/revoke", "", "revoke")
	require.Equal(t, 0, putRole(`"allowed_domains":["other.example"],"allow_subdomains":true`))
	requireRefusal("POST", issuePath, request+"}", "not allowed by this role")
}
