package migration

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
)

func TestUnsupportedConstructsAreNamedAndGiveNoAccess(t *testing.T) {
	t.Parallel()
	const translate = "heptad access import-vault --output access.toml --login-rules rules.toml" + mountFlags
	vault := startVault(t)
	putSecret(t, vault.Caller, "secret/open/key")
	putSecret(t, vault.Caller, "secret/closed/key")
	jwtAccessor := vault.enableJWTAuth(jwtlogintest.NewProvider(t))
	appRoleAccessor := vault.enableAuth("approle", "approle")
	vault.enableAuth("userpass", "userpass")
	vault.writePolicy("all", `path "secret/data/*" { capabilities = ["read"] }`)
	vault.writePolicy("restriction", `path "secret/data/closed/*" { capabilities = ["deny"] }`)
	vault.writePolicy("wrapped", "\n"+`path "secret/data/closed/*" { capabilities = ["read"], min_wrapping_ttl = "1s" }`)
	vault.writePolicy("personal", `path "secret/data/closed/{{identity.entity.name}}" { capabilities = ["deny"] }`)
	vault.writePolicy("other-engine", `path "pki/issue/a" { capabilities = ["update"], required_parameters = ["ttl"] }`)
	for role, policies := range map[string]string{"wrapped": "all,wrapped", "personal": "all,personal", "linked": "all"} {
		vault.write("auth/approle/role/"+role, object{"token_policies": policies, "role_id": role})
	}
	vault.write("auth/approle/role/local", object{"token_policies": "all", "token_bound_cidrs": "127.0.0.1/32"})
	vault.write("auth/approle/role/bound", object{"bind_secret_id": false, "secret_id_bound_cidrs": "127.0.0.1/32"})
	entityID := vault.write("identity/entity", object{"name": "linked"}).GetString(t, "data.id")
	vault.write("identity/entity-alias",
		object{"name": "linked", "canonical_id": entityID, "mount_accessor": appRoleAccessor})
	vault.write("identity/group", object{"name": "internal", "policies": "restriction", "member_entity_ids": entityID})
	vault.writeJWTRole("people", object{"token_policies": "all", "groups_claim": "groups"})
	group := vault.write("identity/group", object{"name": "guests", "type": "external", "policies": "restriction"})
	vault.write("identity/group-alias", object{
		"name": "guests", "canonical_id": group.GetString(t, "data.id"), "mount_accessor": jwtAccessor,
	})

	m := newMigration(t, vault, nil)
	output := m.requireStatus(2, translate)
	for _, expected := range []string{
		`policy "wrapped", line 2: path "secret/data/closed/*": unsupported: min_wrapping_ttl`,
		`unsupported for auth/approle: the templates ["identity.entity.name"]`,
		"role auth/approle/role/local: unsupported: token_bound_cidrs",
		"role auth/approle/role/bound: unsupported: bind_secret_id=false; secret_id_bound_cidrs",
		`role auth/jwt/role/people: unsupported: the policy "restriction" of identity group "guests"`,
	} {
		require.Contains(t, output, expected)
	}
	require.NotContains(t, output, "other-engine")
	require.NoFileExists(t, filepath.Join(m.directory, "access.toml"))

	require.Contains(t, m.requireStatus(0, translate+" --skip-unsupported"), `"auth/userpass/", of type userpass`)
	access := m.readFile("access.toml")
	for _, role := range []string{"wrapped", "personal", "linked"} {
		require.Equal(t, []string{"org1/secret/open/"}, m.listAppRoleScopes(role), role)
	}
	require.NotRegexp(t, "local|bound", m.readFile("approles.toml"))
	require.NotRegexp(t, `scope = 'org1/secret(/closed.*)?'\ngrantee = 'org1/vault/`, access)
	require.NotContains(t, m.readFile("rules.toml"), "[[jwt_login]]")

	for flags, expected := range map[string]string{
		" --mount sys=org1/sys": `the type "system"`, " --mount absent=org1/absent": `no mount "absent"`,
		" --mount other=org1/secret/inner": "overlaps", " --mount other": "expected PATH=",
		" --sample-jwt jwt=access.toml": "expected a JWT",
	} {
		require.Contains(t, m.requireStatus(2, translate+flags), expected)
	}
	require.Contains(t, m.requireStatus(1, "export VAULT_TOKEN=wrong; "+translate), "Check the Vault token")
}
