package approle_test

import (
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func collectNames(t *testing.T, sequence iter.Seq2[string, error]) (names []string) {
	for name, err := range sequence {
		require.NoError(t, err)
		names = append(names, name)
	}
	return names
}

func (f *fixture) testNoRoleYet(t *testing.T) {
	require.ErrorIs(t, f.tryLogin(t, f.buildLogin(0, client.AppRole{RoleID: "a"}, "b")), client.ErrDenied)
	require.Empty(t, collectNames(t, f.operator.ListAppRoles(endtoend.NewContext(t), "")))
	require.ErrorIs(t, f.operator.DeleteAppRole(endtoend.NewContext(t), "a"), client.ErrRoleNotFound)
	require.ErrorIs(t, f.operator.StopAdoption(endtoend.NewContext(t)), client.ErrNotFound)
}

func (f *fixture) testRoles(t *testing.T) {
	role := f.createRole(t, client.AppRole{Name: "Web", RoleID: "shared-id", Workload: "web"})
	require.Equal(t, "web", role.Name)
	require.Equal(t, role, f.createRole(t, client.AppRole{Name: "approle/web", Workload: "web"}))
	for _, conflicting := range []client.AppRole{
		{Name: "web", Workload: "other"}, {Name: "second", RoleID: role.RoleID, Workload: "web"},
	} {
		_, err := f.operator.CreateAppRole(endtoend.NewContext(t), conflicting)
		require.ErrorIs(t, err, client.ErrConflict)
	}
	_, err := f.operator.PutAppRole(endtoend.NewContext(t), client.AppRole{Name: "web", RoleID: "new", Workload: "web"})
	require.ErrorIs(t, err, client.ErrConflict)

	// Another mount has its own role IDs and secret IDs.
	staging := f.createRole(t, client.AppRole{Name: "ci/staging/web", RoleID: role.RoleID})
	require.Equal(
		t,
		[]string{"web", "ci/staging/web"},
		collectNames(t, f.operator.ListAppRoles(endtoend.NewContext(t), "")),
	)
	login := f.buildLogin(0, staging, f.createSecretID(t, staging, client.SecretIDOptions{}).Value)
	require.ErrorIs(t, f.tryLogin(t, login), client.ErrDenied)
	login.AppRole.Mount = "ci/staging"
	require.NoError(t, f.tryLogin(t, login))

	// No secret ID outlasts its role, and no record of it remains.
	login = f.buildLogin(1, role, f.createSecretID(t, role, client.SecretIDOptions{}).Value)
	require.NoError(t, f.tryLogin(t, login))
	for _, name := range []string{"web", staging.Name} {
		require.NoError(t, f.operator.DeleteAppRole(endtoend.NewContext(t), name))
	}
	require.ErrorIs(t, f.tryLogin(t, login), client.ErrDenied)
	options := client.ListOptions{IncludesDeleted: true}
	require.Equal(t, []string{"org1/heptad-approle-records/hash-key", "org1/heptad-approle-records/requests/"},
		collectNames(t, f.operator.List(endtoend.NewContext(t), "org1/heptad-approle-records", options)))
	f.createRole(t, role)
	require.ErrorIs(t, f.tryLogin(t, login), client.ErrDenied)
}

func (f *fixture) testLimits(t *testing.T) {
	role := f.createRole(t, client.AppRole{Name: "limited", SecretIDTTL: time.Hour, SecretIDUseCount: 2})
	for _, options := range []client.SecretIDOptions{
		{TTL: new(2 * time.Hour)}, {TTL: new(time.Duration(0))}, {UseCount: new(int64(3))}, {UseCount: new(int64(0))},
		{UseCount: new(int64(-1))}, {Metadata: map[string]string{"name": ""}}, {CustomValue: " padded"},
	} {
		_, err := f.operator.CreateSecretID(endtoend.NewContext(t), role.Name, options)
		require.ErrorIs(t, err, client.ErrInvalid)
	}
	secretID := f.createSecretID(t, role, client.SecretIDOptions{})
	require.Equal(t, time.Hour, secretID.Info.ExpiresAt.Sub(secretID.Info.CreatedAt))
	require.NotContains(t, fmt.Sprintf("%v %+v", secretID, &secretID), secretID.Value)
	require.NoError(t, f.tryLogin(t, f.buildLogin(0, role, secretID.Value)))
	info, err := f.operator.LookUpAccessor(endtoend.NewContext(t), role.Name, secretID.Info.Accessor)
	require.NoError(t, err)
	require.Equal(t, int64(1), info.RemainingUseCount)
	require.Equal(t, secretID.Info.ExpiresAt, info.ExpiresAt)
	require.NoError(t, f.tryLogin(t, f.buildLogin(1, role, secretID.Value)))
	require.ErrorIs(t, f.tryLogin(t, f.buildLogin(0, role, secretID.Value)), client.ErrDenied)
	require.Empty(t, collectNames(t, f.operator.ListAccessors(endtoend.NewContext(t), role.Name)))

	expiring := f.createSecretID(t, role, client.SecretIDOptions{TTL: new(time.Second)})
	time.Sleep(time.Until(expiring.Info.ExpiresAt))
	require.ErrorIs(t, f.tryLogin(t, f.buildLogin(0, role, expiring.Value)), client.ErrDenied)

	custom := client.SecretIDOptions{CustomValue: "a custom secret ID of the test"}
	for range 2 { // A destroyed value can be registered again.
		f.createSecretID(t, role, custom)
		_, err = f.operator.CreateSecretID(endtoend.NewContext(t), role.Name, custom)
		require.ErrorIs(t, err, client.ErrConflict)
		require.NoError(t, f.tryLogin(t, f.buildLogin(0, role, custom.CustomValue)))
		_, err = f.operator.DestroySecretID(endtoend.NewContext(t), role.Name, custom.CustomValue)
		require.NoError(t, err)
		require.ErrorIs(t, f.tryLogin(t, f.buildLogin(1, role, custom.CustomValue)), client.ErrDenied)
	}
}

func (f *fixture) testRevocation(t *testing.T) {
	role := f.createRole(t, client.AppRole{Name: "revoked"})
	limited := f.createSecretID(t, role, client.SecretIDOptions{UseCount: new(int64(1))})
	unlimited := f.createSecretID(t, role, client.SecretIDOptions{})
	token := logIn(t, f.agent, role.RoleID, unlimited.Value)
	_, err := f.operator.RevokeWorkload(endtoend.NewContext(t), "spiffe://org1.example/revoked")
	require.NoError(t, err)
	token.Require(t, 403, "GET", "auth/token/lookup-self", "")
	for _, secretID := range []string{unlimited.Value, limited.Value} {
		require.Contains(t, string(sendLogin(t, f.agent, 400, role.RoleID, secretID).Body), "revoked")
	}

	// The refused login has spent nothing, and a new workload applies to the next login.
	role.Workload = "successor"
	_, err = f.operator.PutAppRole(endtoend.NewContext(t), role)
	require.NoError(t, err)
	for _, secretID := range []string{limited.Value, unlimited.Value} {
		response := sendLogin(t, f.agent, 200, role.RoleID, secretID)
		require.Equal(t, "spiffe://org1.example/successor", response.GetString(t, "auth.metadata.spiffe_id"))
	}
}

// testSessions checks that a session has its role's groups, and logs in again before its certificate expires.
func (f *fixture) testSessions(t *testing.T) {
	role := f.createRole(t, client.AppRole{Name: "short", Groups: []string{"readers"}, TokenMaxTTL: 5 * time.Second})
	f.grant(t, "org1/default/grouped", "heptad/group/readers", client.PermissionRead)
	endtoend.PutValue(t, f.operator, "org1/default/grouped", []byte("value"))
	login := f.buildLogin(0, role, f.createSecretID(t, role, client.SecretIDOptions{}).Value)
	var session *client.Session
	endtoend.WaitUntil(t, func() (err error) { // On a starved machine, a certificate can expire on its way.
		session, err = f.operator.GetClient().LogIn(endtoend.NewContext(t), login)
		return err
	})
	defer session.Close()
	firstExpiryTime := session.GetExpiryTime()
	require.LessOrEqual(t, time.Until(firstExpiryTime), role.TokenMaxTTL+time.Second) // X.509 rounds to seconds.
	endtoend.WaitUntil(t, func() error {
		_, err := session.Get(endtoend.NewContext(t), "org1/default/grouped")
		if err == nil && session.GetExpiryTime().Equal(firstExpiryTime) {
			err = fmt.Errorf("the certificate still expires at %s", firstExpiryTime)
		}
		return err
	})
}

func (f *fixture) testCommands(t *testing.T) {
	directory := t.TempDir()
	writeFile := func(name, content string) string {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		return filepath.Join(directory, name)
	}
	run := func(expectedStatus int, line string) string {
		t.Helper()
		result := f.RunCommand(0, strings.Fields(line)...)
		require.Equal(t, expectedStatus, result.ExitStatus, "%s: %s", line, result.Stderr)
		return result.Stdout
	}
	require.Contains(t, run(0, "workload role create job --workload jobs/nightly --role-id job-id"), "job-id")
	run(4, "workload role create job --workload other")
	run(2, "workload role create bad:name --workload other")
	run(2, "workload role create operator --workload heptad/operator/admin")
	run(3, "workload secret-id create absent")
	require.Regexp(t, `(?s)jobs/nightly.*batch`, run(0, "workload role update job --group batch"))
	require.Equal(t, "job-id\n", run(0, "workload role show job --role-id"))

	// A client with no identity unwraps its secret ID, and logs in with it.
	file, err := config.LoadClient(f.Companies[0].ClientConfigPath)
	require.NoError(t, err)
	file.CredentialFile, file.Company, file.RoleID = "", "org1", "job-id"
	file.SecretIDFile = filepath.Join(directory, "secret-id")
	configPath := filepath.Join(directory, "client.toml")
	require.NoError(t, config.Save(configPath, file))
	tokenPath := writeFile("token", run(0, "workload secret-id create job --uses 2 --ttl 1h --wrap-ttl 1h"))
	secretID := run(0, "workload secret-id unwrap "+tokenPath+" --config "+configPath)
	require.Regexp(t, `^hps1\.\w+\n$`, secretID)
	run(3, "workload secret-id unwrap "+tokenPath)
	writeFile("secret-id", "\ufeff"+strings.TrimSpace(secretID)+"\r\n")
	require.Contains(t, run(0, "whoami --config "+configPath), "spiffe://org1.example/jobs/nightly")
	accessor := strings.TrimSpace(run(0, "workload secret-id list job"))
	require.Regexp(
		t,
		accessor+`(?s).*uses: +1\n`,
		run(0, "workload secret-id show job --secret-id-file "+file.SecretIDFile),
	)
	run(0, "workload secret-id destroy job "+accessor)
	run(3, "workload secret-id destroy job "+accessor)
	run(5, "whoami --config "+configPath)

	run(2, "workload role apply "+writeFile("invalid.toml", "[[role]]\nname = 'a'\nworkload = 'a'\ncidrs = []\n"))
	run(0, "workload role apply "+writeFile("roles.toml", "[[role]]\nname = 'job'\nworkload = 'jobs/weekly'\n"))
	require.Regexp(t, `(?s)job-id.*jobs/weekly.*none`, run(0, "workload role show job"))
	run(0, "workload role delete job")
	run(3, "workload role show job")
}
