package migration

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
)

const translateCommand = "heptad access import-vault --output access.toml --login-rules rules.toml" + mountFlags

// logInWithClaims adds the claim iat, without which Vault derives a later start of the validity from exp.
func (v *vaultServer) logInWithClaims(provider *jwtlogintest.Provider, role string, claims object) agenttest.Caller {
	claims["iat"] = time.Now().Unix()
	return logIn(v.t, v.Caller, "jwt", role, provider.SignToken(claims))
}

// TestIdentityStoreIgnoresCase has Vault apply a deny through a policy's name and an alias in another case.
func TestIdentityStoreIgnoresCase(t *testing.T) {
	t.Parallel()
	vault, provider := startVault(t), jwtlogintest.NewProvider(t)
	putSecret(t, vault.Caller, "secret/open/key")
	putSecret(t, vault.Caller, "secret/closed/key")
	jwtAccessor, appRoleAccessor := vault.enableJWTAuth(provider), vault.enableAuth("approle", "approle")
	vault.writePolicy("all", `path "secret/data/*" { capabilities = ["read"] }`)
	vault.writePolicy("Restriction", `path "secret/data/closed/*" { capabilities = ["deny"] }`)

	vault.writeJWTRole("people", object{"token_policies": "all", "groups_claim": "groups"})
	group := vault.write("identity/group", object{"name": "guests", "type": "external", "policies": "Restriction"})
	vault.write("identity/group-alias", object{
		"name": "guests", "canonical_id": group.GetString(t, "data.id"), "mount_accessor": jwtAccessor,
	})
	guest := vault.logInWithClaims(provider, "people", object{"sub": "ann", "groups": []string{"guests"}})
	guest.Require(t, 403, "GET", "secret/data/closed/key", "")

	vault.write("auth/approle/role/billing", object{"token_policies": "all", "role_id": "Billing"})
	entity := vault.write("identity/entity", object{"name": "billing", "policies": "Restriction"})
	vault.write("identity/entity-alias", object{
		"name": "billing", "canonical_id": entity.GetString(t, "data.id"), "mount_accessor": appRoleAccessor,
	})
	vault.createSecretID("billing", nil).logIn(t, vault.Caller).Require(t, 403, "GET", "secret/data/closed/key", "")

	m := newMigration(t, vault, nil)
	output := m.requireStatus(0, translateCommand+" --skip-unsupported")
	require.Contains(t, output, `role auth/jwt/role/people: unsupported: the policy "restriction" of `)
	require.Contains(t, output, `also accepts a JWT without the groups_claim "groups"`)
	require.NotContains(t, m.readFile("rules.toml"), "[[jwt_login]]")
	require.Equal(t, []string{"org1/secret/open/"}, m.listAppRoleScopes("billing"))
	require.NotRegexp(t, `scope = 'org1/secret(/closed.*)?'\ngrantee = 'org1/vault/`, m.readFile("access.toml"))
}

func TestClaimsAreNeitherWildcardsNorTemplates(t *testing.T) {
	t.Parallel()
	vault, provider := startVault(t), jwtlogintest.NewProvider(t)
	putSecret(t, vault.Caller, "secret/users/ann/key")
	putSecret(t, vault.Caller, "secret/users/a+b/key")
	vault.writePolicy("own", fmt.Sprintf(
		`path "secret/data/users/{{identity.entity.aliases.%s.name}}/*" { capabilities = ["read"] }`,
		vault.enableJWTAuth(provider)))
	vault.writeJWTRole("own", object{"token_policies": "own", "bound_claims": object{"sub": []string{"ann", "+", "a+b"}}})
	for subject, name := range map[string]string{"+": "ann", "a+b": "a+b"} {
		caller := vault.logInWithClaims(provider, "own", object{"sub": subject})
		caller.Require(t, 403, "GET", "secret/data/users/"+name+"/key", "")
	}
	m := newMigration(t, vault, nil)
	m.requireStatus(0, translateCommand)
	require.Contains(t, m.readFile("access.toml"), "grantee = 'org1/vault/jwt/own/ann'")
	require.NotRegexp(t, `grantee = '.*\+`, m.readFile("access.toml"))

	for claimName, expected := range map[string]string{"a}/{b": "the braces in", "/sub": "user_claim_json_pointer"} {
		vault.write("auth/jwt/role/own", object{"role_type": "jwt", "user_claim": claimName})
		require.Contains(t, m.requireStatus(2, translateCommand), expected)
	}
}
