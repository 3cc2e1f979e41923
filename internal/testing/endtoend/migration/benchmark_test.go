package migration

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// provisionTeams gives each team 200 keys, a policy and a role. Every fifth policy has a deny, and every fiftieth a
// wildcard over all teams.
func provisionTeams(b *testing.B, vault *vaultServer, teamCount int) {
	vault.enableAuth("approle", "approle")
	vault.enableJWTAuth(jwtlogintest.NewProvider(b))
	vault.writePolicy("common", `path "secret/data/team-0/app-0/*" { capabilities = ["read"] }`)
	var writes errgroup.Group
	writes.SetLimit(32)
	for team := range teamCount {
		name := fmt.Sprint("team-", team)
		policy := `path "secret/+/TEAM/*" { capabilities = ["create", "read", "update", "delete", "list"] }`
		if team%5 == 0 {
			policy += "\n" + `path "secret/+/TEAM/app-1/key-0" { capabilities = ["deny"] }`
		}
		if team%50 == 0 {
			policy += "\n" + `path "secret/data/+/app-2/key-1" { capabilities = ["read"] }`
		}
		vault.writePolicy(name, strings.ReplaceAll(policy, "TEAM", name))
		if settings := (object{"token_policies": name + ",common"}); team%2 == 0 {
			vault.write("auth/approle/role/"+name, settings)
		} else {
			settings["bound_claims"] = object{"team": name}
			vault.writeJWTRole(name, settings)
		}
		for index := range 200 {
			writes.Go(func() error {
				path := fmt.Sprintf("secret/data/%s/app-%d/key-%d", name, index/20, index%20)
				_, err := vault.Send(b.Context(), "POST", path, fmt.Sprintf(`{"data":{"user":"app","password":"%064d"}}`, index))
				return err
			})
		}
	}
	require.NoError(b, writes.Wait())
}

// BenchmarkMigration reports the seconds of each step for 500 policies and 100,000 keys. Run it with -benchtime 1x.
func BenchmarkMigration(b *testing.B) {
	const importKeys = "heptad kv import-vault org1/secret --mount secret"
	vault := startVault(b)
	provisionTeams(b, vault, 500)
	m := newMigration(b, vault, endtoend.StartCluster(b, endtoend.Options{}))
	for _, step := range []struct{ name, script, expected string }{
		{"translate", "heptad access import-vault --output access.toml --login-rules rules.toml" + mountFlags,
			"AppRoles: 250"},
		{"apply", "heptad access apply access.toml", "Applied the plan"},
		{"apply-roles", "heptad workload role apply approles.toml", "applied: 250"},
		{"killed-import", "timeout -s KILL 40 " + importKeys + " --progress && exit 1 || true", "/100000"},
		{"resumed-import", importKeys, " unchanged, 0 skipped"},
		{"repeated-import", importKeys, "100000 unchanged"},
		{"verify", "heptad access verify-vault" + mountFlags + " || true", "Keys: 100000. Differences: 0 wider"},
		{"repeated-apply", "heptad access apply access.toml", "No changes"},
	} {
		startTime := time.Now()
		output := m.requireStatus(0, step.script)
		b.ReportMetric(time.Since(startTime).Seconds(), step.name+"-s")
		lastLines := output[max(0, len(output)-120):]
		b.Logf("%s: %.1f s: %q", step.name, time.Since(startTime).Seconds(), lastLines)
		require.True(b, strings.Contains(output, step.expected), lastLines)
	}
}
