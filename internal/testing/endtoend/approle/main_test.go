// Package approle_test tests AppRoles on one cluster, whose companies have two issuers each.
package approle_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/harness/command"
)

// byzantineArgument makes the test binary run as `heptad-harness replica`.
const byzantineArgument = "byzantine-replica"

// byzantineMembers run replicas whose mode a test can switch.
var byzantineMembers = []int{3, 5}

func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != byzantineArgument {
		endtoend.RunTests(m)
		return
	}
	replica := command.NewReplicaCommand()
	replica.SetArgs(os.Args[2:])
	if replica.Execute() != nil {
		os.Exit(1)
	}
}

type object = map[string]any

type fixture struct {
	*endtoend.Cluster
	operator *client.Session
	// agent has the operator's token.
	agent agenttest.Caller
	// credentials holds each secret ID and wrapping token that a test has seen, for testSecrecy.
	credentials []string
}

func TestAppRoles(t *testing.T) {
	f := &fixture{Cluster: endtoend.StartCluster(t, endtoend.Options{IssuerCount: 2})}
	binary, err := os.Executable()
	require.NoError(t, err)
	f.KillReplicas(byzantineMembers...)
	for _, member := range byzantineMembers {
		replica := f.Companies[member].Replica
		replica.Command = []string{
			binary, byzantineArgument, "--config", replica.ConfigPath, "--control-file", f.getControlPath(member),
		}
	}
	f.StartReplicas(byzantineMembers...)
	f.WaitUntilServing(endtoend.AllMembers...)
	f.operator, f.agent = f.OpenSession(0), agenttest.StartAgent(t, f.buildAgentConfig())

	t.Run("NoRoleYet", f.testNoRoleYet)
	t.Run("Roles", f.testRoles)
	t.Run("Limits", f.testLimits)
	t.Run("Revocation", f.testRevocation)
	t.Run("SharedSessions", f.testSharedSessions)
	t.Run("LoginBatches", f.testLoginBatches)
	t.Run("Sessions", f.testSessions)
	t.Run("Commands", f.testCommands)
	t.Run("Routes", f.testRoutes)
	t.Run("UnsupportedRequests", f.testUnsupportedRequests)
	t.Run("Grants", f.testGrants)
	t.Run("Wrapping", f.testWrapping)
	t.Run("BatchTokens", f.testBatchTokens)
	t.Run("RepeatedRequests", f.testRepeatedRequests)
	t.Run("UndoCommands", f.testUndoCommands)
	t.Run("ConcurrentUpdates", f.testConcurrentUpdates)
	t.Run("SecretIDAsAccessor", f.testSecretIDAsAccessor)
	t.Run("AdoptionAfterRoleDeletion", f.testAdoptionAfterRoleDeletion)
	t.Run("ByzantineReplicas", f.testByzantineReplicas)
	t.Run("RoleDeletionAtFullQuota", f.testRoleDeletionAtFullQuota)
	t.Run("Secrecy", f.testSecrecy)
}

func (f *fixture) getControlPath(member int) string {
	return filepath.Join(f.Companies[member].Directory, "replica.control")
}

func (f *fixture) buildAgentConfig() agent.Config {
	return agent.Config{ClientConfigPath: f.Companies[0].ClientConfigPath, Timeout: endtoend.OperationTimeout}
}

// createRole names the workload after the role, unless role has one.
func (f *fixture) createRole(t *testing.T, role client.AppRole) client.AppRole {
	if role.Workload == "" {
		role.Workload = role.Name
	}
	role, err := f.operator.CreateAppRole(endtoend.NewContext(t), role)
	require.NoError(t, err)
	return role
}

func (f *fixture) createSecretID(t *testing.T, role client.AppRole, options client.SecretIDOptions) client.SecretID {
	secretID, err := f.operator.CreateSecretID(endtoend.NewContext(t), role.Name, options)
	require.NoError(t, err)
	f.credentials = append(f.credentials, secretID.Value)
	return secretID
}

// buildLogin selects one of the two issuers.
func (f *fixture) buildLogin(issuerIndex int, role client.AppRole, secretID string) client.LoginConfig {
	return client.LoginConfig{
		Company: "org1", IssuerAddress: f.Companies[0].IssuerAddresses[issuerIndex%2],
		AppRole: &client.AppRoleLogin{RoleID: role.RoleID, GetSecretID: func() (string, error) { return secretID, nil }},
	}
}

func (f *fixture) tryLogin(t *testing.T, login client.LoginConfig) error {
	_, err := f.operator.GetClient().ObtainCredential(endtoend.NewContext(t), login)
	return err
}

func encodeJSON(t *testing.T, body object) string {
	encoded, err := json.Marshal(body)
	require.NoError(t, err)
	return string(encoded)
}

// sendLogin requires status from a login at server.
func sendLogin(t *testing.T, server agenttest.Caller, status int, roleID, secretID string) agenttest.Response {
	t.Helper()
	body := encodeJSON(t, object{"role_id": roleID, "secret_id": secretID})
	return server.WithToken("").Require(t, status, "POST", "auth/approle/login", body)
}

func logIn(t *testing.T, server agenttest.Caller, roleID, secretID string) agenttest.Caller {
	t.Helper()
	return server.WithToken(sendLogin(t, server, 200, roleID, secretID).GetString(t, "auth.client_token"))
}

func (f *fixture) grant(t *testing.T, scope, grantee string, permission client.Permission) {
	_, err := f.operator.Grant(endtoend.NewContext(t), scope,
		client.Grant{Grantee: "spiffe://org1.example/" + grantee, Permission: permission})
	require.NoError(t, err)
}
