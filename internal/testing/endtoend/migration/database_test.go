package migration

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
)

const creationStatement = `CREATE ROLE "{{name}}" LOGIN PASSWORD '{{password}}' VALID UNTIL '{{expiration}}';`

// provisionDatabase gives Vault roles for a server at address that does not run. The package databases tests the SQL.
func provisionDatabase(vault *vaultServer, address string) {
	vault.write("sys/mounts/database", object{"type": "database", "config": object{"max_lease_ttl": "2h"}})
	vault.write("database/config/postgres", object{
		"plugin_name": "postgresql-database-plugin", "verify_connection": false, "allowed_roles": "b*g,payroll,custom-*",
		"connection_url": "postgresql://admin:admin-password@" + address + "/postgres",
	})
	vault.write("database/roles/billing", object{
		"db_name": "postgres", "creation_statements": creationStatement, "default_ttl": "10m", "max_ttl": "1h",
		"renew_statements": `ALTER ROLE "{{name}}" VALID UNTIL '{{expiration}}';`,
	})
	vault.write("database/roles/payroll", object{"db_name": "postgres", "creation_statements": creationStatement})
}

// checkUnsupportedDatabaseRoles adds roles that the import must refuse, and removes them again.
func checkUnsupportedDatabaseRoles(t *testing.T, m migration, vault *vaultServer) {
	const command = "heptad lease import-vault org1/database --mount database"
	m.t = t
	roles := map[string]object{
		"not-allowed":     {"creation_statements": creationStatement},
		"custom-renewal":  {"creation_statements": creationStatement, "renew_statements": "SELECT 1"},
		"custom-creation": {"creation_statements": "SELECT create_user('{{name}}', '{{password}}')"},
	}
	for name, role := range roles {
		role["db_name"] = "postgres"
		vault.write("database/roles/"+name, role)
		defer vault.Require(t, 204, "DELETE", "database/roles/"+name, "")
	}
	// Vault checks allowed_roles before it connects.
	for name, isAllowed := range map[string]bool{"billing": true, "not-allowed": false} {
		answer := vault.Require(t, 500, "GET", "database/creds/"+name, "")
		require.Equal(t, !isAllowed, strings.Contains(string(answer.Body), "not an allowed role"), "%s", answer.Body)
	}
	output := m.requireStatus(2, command)
	for _, expected := range []string{
		`"not-allowed": it is not among the allowed_roles`, `"custom-renewal": renew_statements`,
		`"custom-creation": creation_statements`,
	} {
		require.Contains(t, output, expected)
	}
	require.Contains(t, m.requireStatus(0, command+" --skip-unsupported"), "Imported roles: 2")
	require.NotContains(t, output, "admin-password")

	for name, expected := range map[string][2]string{"billing": {"10m0s", "1h0m0s"}, "payroll": {"2h0m0s", "2h0m0s"}} {
		var role object
		require.NoError(t, json.Unmarshal([]byte(m.requireStatus(0, "heptad kv get org1/database-keys/roles/"+name)), &role))
		require.Equal(t, object{
			"connection": "postgres", "creation_statements": []any{creationStatement},
			"default_ttl": expected[0], "max_ttl": expected[1],
		}, role)
	}
}

// checkDatabaseGrants takes a caller whose policy allows only the role billing.
func checkDatabaseGrants(t *testing.T, billing agenttest.Caller) {
	answer := billing.Require(t, 503, "GET", "database/creds/billing", "")
	require.Contains(t, string(answer.Body), "failed to connect")
	require.NotContains(t, string(answer.Body), "admin-password")
	billing.Require(t, 403, "GET", "database/creds/payroll", "")
	billing.Require(t, 403, "GET", "org1/data/database-keys/connections/postgres", "")
}
