// Package migration migrates installations of a real Vault server.
package migration

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

var vaultBinary = flag.String("vault", "", "the `FILE` of Vault's program; without it, the tests are skipped")

func TestMain(m *testing.M) { endtoend.RunTests(m) }

type object = map[string]any

// vaultServer is a development server with a KV version 2 engine at secret, and one of version 1 at legacy.
type vaultServer struct {
	agenttest.Caller
	t    testing.TB
	pid  int
	stop func()
}

func startVault(t testing.TB) *vaultServer {
	if *vaultBinary == "" {
		t.Skip("run `make test-migration`, or pass -vault")
	}
	address := porttest.ReserveAddress(t)
	ctx, cancel := context.WithCancel(context.Background())
	command := exec.CommandContext(ctx, *vaultBinary, "server", "-dev", "-dev-no-store-token", "-dev-root-token-id=root",
		"-dev-listen-address="+address)
	command.Env = []string{"HOME=" + t.TempDir()}
	require.NoError(t, command.Start())
	v := &vaultServer{t: t, pid: command.Process.Pid, stop: func() {
		cancel()
		_ = command.Wait() // It was killed.
	}}
	v.Caller = agenttest.Caller{URL: "http://" + address, Token: "root",
		Transport: &http.Transport{MaxIdleConnsPerHost: 64}}
	t.Cleanup(v.stop)
	endtoend.WaitUntil(t, func() error {
		response, err := v.Send(t.Context(), "POST", "secret/config", `{"max_versions":0}`)
		if err == nil && response.Status >= http.StatusMultipleChoices {
			err = fmt.Errorf("status %d: %s", response.Status, response.Body)
		}
		return err
	})
	v.write("sys/mounts/legacy", object{"type": "kv"})
	return v
}

func encodeJSON(t testing.TB, body any) string {
	encoded, err := json.Marshal(body)
	require.NoError(t, err)
	return string(encoded)
}

func (v *vaultServer) write(path string, body object) agenttest.Response {
	v.t.Helper()
	response, err := v.Send(v.t.Context(), "POST", path, encodeJSON(v.t, body))
	require.NoError(v.t, err)
	require.Less(v.t, response.Status, http.StatusMultipleChoices, "%s: %s", path, response.Body)
	return response
}

func (v *vaultServer) writePolicy(name, text string) {
	v.t.Helper()
	v.write("sys/policies/acl/"+name, object{"policy": text})
}

// putSecret saves name as its own value, in the mount that it starts with.
func putSecret(t testing.TB, server agenttest.Caller, name string) {
	t.Helper()
	if key, isVersion2 := strings.CutPrefix(name, "secret/"); isVersion2 {
		server.Require(t, 200, "POST", "secret/data/"+key, encodeJSON(t, object{"data": object{"value": name}}))
	} else {
		server.Require(t, 204, "POST", name, encodeJSON(t, object{"value": name}))
	}
}

// enableAuth returns the accessor of a new auth method.
func (v *vaultServer) enableAuth(path, methodType string) string {
	v.write("sys/auth/"+path, object{"type": methodType})
	return v.Require(v.t, 200, "GET", "sys/auth/"+path, "").GetString(v.t, "data.accessor")
}

// enableJWTAuth makes auth/jwt accept the provider's tokens by its public key, and returns its accessor.
func (v *vaultServer) enableJWTAuth(provider *jwtlogintest.Provider) string {
	var keySet jose.JSONWebKeySet
	require.NoError(v.t, json.Unmarshal(provider.EncodeKeySet(), &keySet))
	key, err := x509.MarshalPKIXPublicKey(keySet.Keys[0].Key)
	require.NoError(v.t, err)
	accessor := v.enableAuth("jwt", "jwt")
	v.write("auth/jwt/config", object{
		"jwt_validation_pubkeys": string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: key})),
		"bound_issuer":           provider.BuildRule("").Issuer, "jwt_supported_algs": "RS256,ES256,EdDSA",
	})
	return accessor
}

// writeJWTRole adds settings to a role that accepts the tokens of jwtlogintest.
func (v *vaultServer) writeJWTRole(name string, settings object) {
	v.t.Helper()
	settings["role_type"], settings["user_claim"], settings["bound_audiences"] = "jwt", "sub", jwtlogintest.Audience
	v.write("auth/jwt/role/"+name, settings)
}

// logIn returns a caller with the token of a login, once server accepts that.
func logIn(t testing.TB, server agenttest.Caller, authPath, role, token string) (caller agenttest.Caller) {
	t.Helper()
	endtoend.WaitUntil(t, func() error {
		body := encodeJSON(t, object{"role": role, "jwt": token})
		response, err := server.WithToken("").Send(t.Context(), "POST", "auth/"+authPath+"/login", body)
		if err == nil && response.Status != http.StatusOK {
			return fmt.Errorf("login with role %s: status %d: %s", role, response.Status, response.Body)
		}
		if err == nil {
			caller = server.WithToken(response.GetString(t, "auth.client_token"))
		}
		return err
	})
	return caller
}

// migration runs commands in one directory, as the operator of org1.
type migration struct {
	t         testing.TB
	directory string
	variables []string
}

const mountFlags = " --mount secret=org1/secret --mount legacy=org1/legacy"

// newMigration takes a cluster that is nil for a test that only translates.
func newMigration(t testing.TB, vault *vaultServer, cluster *endtoend.Cluster) *migration {
	m := &migration{t: t, directory: t.TempDir(), variables: []string{
		"PATH=" + os.Getenv("PATH"), "VAULT_ADDR=" + vault.URL, "VAULT_TOKEN=" + vault.Token,
	}}
	if cluster != nil {
		company := cluster.Companies[0]
		m.variables = append(m.variables, "HEPTAD_CONFIG="+company.ClientConfigPath, "ISSUER_DIR="+company.Directory,
			"ISSUER_ADDRESS="+company.IssuerAddress)
	}
	return m
}

// buildShell gives each heptad command the tests' timeout, which the load of other tests does not exceed.
func (m *migration) buildShell(script string) *exec.Cmd {
	shell := exec.Command("sh", "-euc", fmt.Sprintf(`heptad() { command heptad "$@" --timeout %s; }`+"\n%s",
		endtoend.OperationTimeout, script))
	shell.Dir, shell.Env = m.directory, m.variables
	return shell
}

// runScript returns the combined output.
func (m *migration) runScript(script string) (output string, exitStatus int) {
	shell := m.buildShell(script)
	combined, _ := shell.CombinedOutput() // The exit status shows a failure.
	return string(combined), shell.ProcessState.ExitCode()
}

func (m *migration) requireStatus(expected int, script string) string {
	m.t.Helper()
	output, exitStatus := m.runScript(script)
	require.Equal(m.t, expected, exitStatus, "%s\n%.5000s", script, output)
	return output
}

func (m *migration) readFile(name string) string {
	return agenttest.ReadFile(m.t, filepath.Join(m.directory, name))
}
