package compatibility

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func (f *fixture) testCLI(t *testing.T) {
	const key = "org1/default/cli/database"
	runVault := func(arguments ...string) string {
		return requireOutput(t, newCommand(t, f.Caller, "vault", arguments...))
	}
	requireFailure := func(expectedMessage string, arguments ...string) {
		output, err := newCommand(t, f.Caller, "vault", arguments...).CombinedOutput()
		require.IsType(t, &exec.ExitError{}, err, "%v: %s", arguments, output)
		require.Contains(t, string(output), expectedMessage)
	}
	require.Regexp(t, `Sealed\s+false`, runVault("status"))
	require.Contains(t, runVault("token", "lookup"), "spiffe://org1.example/")
	require.Contains(t, runVault("secrets", "list"), "org7/")

	requireFailure("No value found", "kv", "get", key)
	require.Equal(t, "1", runVault("kv", "put", "-field=version", "-cas=0", key, "user=app", "password=first"))
	requireFailure("check-and-set", "kv", "put", "-cas=0", key, "user=other")
	runVault("kv", "patch", "-remove-data=user", key, "password=second")
	runVault("kv", "patch", "-method=rw", key, "port=5432")
	require.Equal(t, "second", runVault("kv", "get", "-field=password", "-mount=org1", "default/cli/database"))
	require.Equal(t, "first", runVault("kv", "get", "-field=password", "-version=1", key))
	require.JSONEq(t, `{"password":"second","port":"5432"}`, runVault("kv", "get", "-format=json", "-field=data", key))

	runVault("kv", "delete", key)
	require.Contains(t, runVault("kv", "get", key), "deletion_time")
	runVault("kv", "rollback", "-version=1", key)
	require.Equal(t, "first", runVault("kv", "get", "-field=password", key))
	runVault("kv", "delete", "-versions=1,2", key)
	requireFailure("deleted", "kv", "rollback", "-version=2", key)
	runVault("kv", "undelete", "-versions=2", key)
	require.Equal(t, "second", runVault("kv", "get", "-field=password", "-version=2", key))
	runVault("kv", "destroy", "-versions=2", key)
	require.Regexp(t, `destroyed\s+true`, runVault("kv", "get", "-version=2", key))

	runVault("kv", "metadata", "put", "-max-versions=5", "-custom-metadata=team=pay", "-custom-metadata=tier=1", key)
	runVault("kv", "metadata", "patch", "-delete-version-after=3h", "-remove-custom-metadata=tier", key)
	metadata := runVault("kv", "metadata", "get", key)
	for _, pattern := range []string{`max_versions\s+5`, `custom_metadata\s+map\[team:pay\]`, `delete_version_after\s+3h0m0s`, `current_version\s+4`} {
		require.Regexp(t, pattern, metadata)
	}
	require.Contains(t, runVault("kv", "list", "-format=json", "org1"), `"default/"`)
	require.JSONEq(t, `["database"]`, runVault("kv", "list", "-format=json", "org1/default/cli/"))
	runVault("kv", "metadata", "delete", key)
	requireFailure("No value found", "kv", "list", "org1/default/cli")

	for name, value := range map[string]string{"x%2Fy": "pw", "rate 5%1": "pw\n", "q?a#b": "pw\r\n"} {
		put := newCommand(t, f.Caller, "vault", "kv", "put", "org1/default/cli/"+name, "value=-")
		put.Stdin = strings.NewReader(value)
		requireOutput(t, put)
		endtoend.RequireValue(t, f.session, "org1/default/cli/"+name, []byte(value))
	}
	endtoend.PutValue(t, f.session, key, []byte("\xff\x00"))
	require.Equal(t, "/wA=", runVault("kv", "get", "-field=value_base64", key))

	token := requireOutput(t, newCommand(t, agenttest.Caller{URL: f.tlsURL}, "vault", "login", "-method=cert", "-token-only",
		"-ca-cert="+f.serverCertificatePath, "-client-cert="+f.certificatePath, "-client-key="+f.keyPath))
	require.Contains(t, requireOutput(t, newCommand(t, agenttest.Caller{URL: f.tlsURL, Token: token}, "vault", "token", "renew", "-ca-cert="+f.serverCertificatePath)), workloadID)
}

func (f *fixture) testVaultAgentWithToken(t *testing.T) {
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(f.Token), 0o600))
	target, err := url.Parse(f.URL)
	require.NoError(t, err)
	var lookupCount atomic.Int64
	forwarder := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/auth/token/lookup-self" {
			lookupCount.Add(1)
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	f.requireTemplateUpdates(t, proxy.URL, "org1/default/template/token", "org1/default/template/token", "", fmt.Sprintf(`method "token_file" { config = { token_file_path = %q } }`, tokenPath))
	initialCount := lookupCount.Load()
	require.Positive(t, initialCount)
	require.Never(t, func() bool { return lookupCount.Load() > initialCount }, 3*time.Second, 100*time.Millisecond, "Vault Agent logged in again")
}

func (f *fixture) testVaultAgentWithCertificate(t *testing.T) {
	f.requireTemplateUpdates(t, f.tlsURL, "org1/default/template/certificate", "org1/default/template/certificate",
		fmt.Sprintf("ca_cert = %q\nclient_cert = %q\nclient_key = %q", f.serverCertificatePath, f.certificatePath, f.keyPath), `method "cert" {}`)
}

// requireTemplateUpdates requires that Vault Agent renders vaultPath, and follows a native write to its key.
func (f *fixture) requireTemplateUpdates(t *testing.T, address, vaultPath, key, tlsSettings, authMethod string) {
	directory := t.TempDir()
	configPath, outputPath := filepath.Join(directory, "agent.hcl"), filepath.Join(directory, "output")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, `
vault {
  address = %q
  %s
}
auto_auth { %s }
template_config { static_secret_render_interval = "1s" }
template {
  destination = %q
  contents = "{{ with secret \"%s\" }}{{ .Data.data.value }}@{{ .Data.metadata.version }}{{ end }}"
}
`, address, tlsSettings, authMethod, outputPath, vaultPath), 0o600))
	waitForOutput := func(expected string) {
		endtoend.WaitUntil(t, func() error {
			output, err := os.ReadFile(outputPath)
			if err == nil && string(output) != expected {
				err = fmt.Errorf("output=%q, expected %q", output, expected)
			}
			return err
		})
	}
	endtoend.PutValue(t, f.session, key, []byte("first"))
	startBackgroundCommand(t, newCommand(t, agenttest.Caller{URL: address}, "vault", "agent", "-config="+configPath))
	waitForOutput("first@1")
	endtoend.PutValue(t, f.session, key, []byte("second"))
	waitForOutput("second@2")
}
