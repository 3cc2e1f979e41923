package compatibility

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	heptadconfig "github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const (
	mount      = "org1"
	workloadID = "spiffe://org1.example/billing"
)

func TestMain(m *testing.M) { endtoend.RunTests(m) }

// fixture is a cluster with two agents. The embedded one serves the operator over HTTP.
type fixture struct {
	agenttest.Caller
	session    *client.Session
	configPath string
	provider   *jwtlogintest.Provider
	// tlsURL serves the workload, which logs in with its certificate.
	tlsURL, serverCertificatePath, certificatePath, keyPath string
}

func TestCompatibility(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	rule := provider.BuildRule("ci/{repository}")
	rule.Role = "api"
	cluster := endtoend.StartCluster(t, endtoend.Options{JWTLogins: []heptadconfig.JWTLogin{rule}})
	config := agent.Config{ClientConfigPath: cluster.Companies[0].ClientConfigPath, Timeout: endtoend.OperationTimeout}
	f := &fixture{Caller: agenttest.StartAgent(t, config), session: cluster.OpenSession(0), configPath: config.ClientConfigPath, provider: provider}

	_, err := f.session.Grant(endtoend.NewContext(t), "org1/default", client.Grant{Grantee: workloadID, Permission: client.PermissionReadWrite})
	require.NoError(t, err)
	certificate := agenttest.NewExternalAuthority(t, cluster.Companies[0].Directory).IssueCertificate(t, time.Now().Add(-time.Minute), time.Now().Add(time.Hour), workloadID)
	config.CredentialsDirectory = t.TempDir()
	f.certificatePath, f.keyPath = agenttest.SaveCertificate(t, filepath.Join(config.CredentialsDirectory, "billing"), certificate)
	config.TLSCertificatePath, config.TLSKeyPath = agenttest.CreateServerCertificate(t)
	f.tlsURL, f.serverCertificatePath = agenttest.StartAgent(t, config).URL, config.TLSCertificatePath

	for name, test := range map[string]func(*testing.T){
		"CLI": f.testCLI, "VaultAgentWithToken": f.testVaultAgentWithToken, "VaultAgentWithCertificate": f.testVaultAgentWithCertificate,
		"VaultAgentFollowsRotation": f.testVaultAgentFollowsRotation, "EventsCommand": f.testEventsCommand,
		"Go": f.testGoClient, "Node": f.testNodeVault, "Python": f.testHvac, "Differential": f.testDifferential, "Import": f.testVaultImport,
		"JWTLogin": f.testJWTLogin,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

// newCommand passes on no VAULT_ variable and no home directory, either of which could name a real server.
func newCommand(t *testing.T, server agenttest.Caller, name string, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, name, arguments...)
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "NODE_PATH=" + os.Getenv("NODE_PATH"), "HOME=" + t.TempDir(),
		"VAULT_ADDR=" + server.URL, "VAULT_TOKEN=" + server.Token,
	}
	return command
}

// requireOutput runs a command that must succeed, and returns its standard output.
func requireOutput(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(t, err, "%v: %s%s", command.Args, output, stderr.String())
	return string(output)
}

// startBackgroundCommand runs command until the test ends, and logs its output if the test fails.
func startBackgroundCommand(t *testing.T, command *exec.Cmd) {
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // The end of the test's context has killed it.
		if t.Failed() {
			t.Logf("%v: %s", command.Args, output.String())
		}
	})
}

// startVault starts a development server with a KV version 2 engine at the agent's mount.
func (f *fixture) startVault(t *testing.T) agenttest.Caller {
	address := porttest.ReserveAddress(t)
	vault := f.WithToken("root")
	vault.URL = "http://" + address
	startBackgroundCommand(t, newCommand(t, vault, "vault", "server", "-dev", "-dev-no-store-token", "-dev-root-token-id=root", "-dev-listen-address="+address))
	waitForSuccess := func(method, path, body string) {
		endtoend.WaitUntil(t, func() error {
			response, err := vault.Send(t.Context(), method, path, body)
			if err == nil && response.Status >= 300 {
				err = fmt.Errorf("%s %s: status=%d body=%s", method, path, response.Status, response.Body)
			}
			return err
		})
	}
	waitForSuccess("POST", "sys/mounts/"+mount, `{"type":"kv","options":{"version":"2"}}`)
	waitForSuccess("GET", mount+"/config", "") // The engine refuses requests while it initializes.
	return vault
}

func (f *fixture) testNodeVault(t *testing.T) {
	requireOutput(t, newCommand(t, f.Caller, "node", "testdata/node_vault.js"))
	endtoend.RequireValue(t, f.session, "org1/default/node/result", []byte("passed"))
}

func (f *fixture) testHvac(t *testing.T) {
	python := cmp.Or(os.Getenv("HVAC_PYTHON"), "python3")
	requireOutput(t, newCommand(t, f.Caller, python, "testdata/hvac_client.py", f.tlsURL, f.serverCertificatePath, f.certificatePath, f.keyPath))
	endtoend.RequireValue(t, f.session, "org1/default/hvac/result", []byte("passed"))
}
