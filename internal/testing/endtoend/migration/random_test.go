package migration

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/vaultpolicy"
	"github.com/rivenmoor/heptad/internal/cli/vaultpolicy/policytest"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

var (
	seed     = flag.Uint64("seed", 1, "the seed of the random installations")
	aclCount = flag.Int("acl-count", 150, "the number of random ACLs that are compared with Vault's")
)

// fetchCapabilities returns the capabilities of caller on each of paths.
func fetchCapabilities(t *testing.T, caller agenttest.Caller, paths []string) map[string]vaultpolicy.Capabilities {
	capabilities := map[string]vaultpolicy.Capabilities{}
	for batch := range slices.Chunk(paths, 64) {
		var response struct{ Data map[string][]string }
		body := caller.Require(t, 200, "POST", "sys/capabilities-self", encodeJSON(t, object{"paths": batch})).Body
		require.NoError(t, json.Unmarshal(body, &response))
		for _, path := range batch {
			capabilities[path] = vaultpolicy.ParseCapabilities(response.Data[path])
		}
	}
	return capabilities
}

func TestRandomPoliciesEvaluateAsInVault(t *testing.T) {
	t.Parallel()
	vault, generator, mounts := startVault(t), policytest.NewGenerator(*seed), policytest.NewMounts()
	allowedCount := 0
	for range *aclCount {
		var policies []*vaultpolicy.Policy
		var texts []string
		for _, name := range []string{"first", "second"} {
			texts = append(texts, generator.GeneratePolicy(""))
			vault.writePolicy(name, texts[len(texts)-1])
			policy, err := vaultpolicy.Parse(name, texts[len(texts)-1])
			require.NoError(t, err)
			policies = append(policies, policy)
		}
		var paths []string
		for _, name := range generator.GenerateNames(12) {
			for _, mount := range mounts {
				paths = append(append(paths, mount.ListPaths(name)[:1]...), mount.BuildListPath(name))
			}
		}
		token := vault.write("auth/token/create", object{"policies": []string{"first", "second"}})
		acl := vaultpolicy.NewACL(policies, nil, mounts)
		for path, expected := range fetchCapabilities(t, vault.WithToken(token.GetString(t, "auth.client_token")), paths) {
			require.Equal(t, expected.String(), acl.GetCapabilities(path).String(), "%s under\n%s", path,
				strings.Join(texts, "\n"))
			if expected != 0 {
				allowedCount++
			}
		}
	}
	require.Greater(t, allowedCount, *aclCount)
}

// TestRandomInstallationIsNeverWider logs in to both systems with each role, and tries existing and later keys.
func TestRandomInstallationIsNeverWider(t *testing.T) {
	t.Parallel()
	const policyCount, roleCount = 14, 16
	vault, provider, generator := startVault(t), jwtlogintest.NewProvider(t), policytest.NewGenerator(*seed)
	template := "{{identity.entity.aliases." + vault.enableJWTAuth(provider) + ".metadata.team}}"
	for index := range policyCount {
		vault.writePolicy(fmt.Sprint("p", index), generator.GeneratePolicy([]string{template, "", "", "", ""}[index%5]))
	}
	for index := range roleCount {
		settings := object{"claim_mappings": object{"team": "team"}, "token_policies": fmt.Sprintf("p%d,p%d,p%d",
			index%policyCount, generator.IntN(policyCount), generator.IntN(policyCount))}
		if index%2 == 0 {
			settings["bound_claims"] = object{"team": []string{"a", "b"}}
		}
		vault.writeJWTRole(fmt.Sprint("r", index), settings)
	}
	names := generator.GenerateNames(36)
	existingNames, laterNames := names[:24], names[24:]
	for _, name := range existingNames {
		putSecret(t, vault.Caller, "secret/"+name)
		putSecret(t, vault.Caller, "legacy/"+name)
	}

	cluster := endtoend.StartCluster(t, endtoend.Options{})
	m := newMigration(t, vault, cluster)
	m.requireStatus(0, "heptad access import-vault --output access.toml --login-rules rules.toml"+mountFlags+`
		heptad access apply access.toml
		heptad kv import-vault org1/secret --mount secret
		heptad kv import-vault org1/legacy --mount legacy
		cp vault-* "$ISSUER_DIR"; cat rules.toml >> "$ISSUER_DIR/issuer.toml"; kill -HUP "$(cat "$ISSUER_DIR/issuer.pid")"`)
	output, _ := m.runScript("heptad access verify-vault" + mountFlags)
	require.Regexp(t, `Differences: 0 wider, \d+ narrower, 0 missing`, output)
	operator := agenttest.StartAgent(t, agent.Config{
		ClientConfigPath: cluster.Companies[0].ClientConfigPath, Timeout: endtoend.OperationTimeout,
		Mounts: []string{"secret=org1/secret"}, KV1Mounts: []string{"legacy=org1/legacy"},
	})
	for _, name := range laterNames {
		for _, server := range []agenttest.Caller{vault.Caller, operator} {
			putSecret(t, server, "secret/"+name)
			putSecret(t, server, "legacy/"+name)
		}
	}

	var readCount atomic.Int64
	t.Cleanup(func() { require.Greater(t, readCount.Load(), int64(roleCount)) })
	for index := range roleCount {
		team := []string{"a", "ab", "b", "a/b"}[index%4]
		role := fmt.Sprint("r", index)
		token := provider.SignToken(object{"sub": fmt.Sprint("job", index), "team": team, "nbf": time.Now().Unix()})
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			expected, actual := logIn(t, vault.Caller, "jwt", role, token), logIn(t, operator, "jwt", role, token)
			for nameIndex, name := range names {
				// A value that the role does not bind may lack what its template could override.
				isExact := nameIndex < len(existingNames) && index%2 == 0
				readCount.Add(compareKey(t, expected, actual, name, isExact))
			}
		})
	}
}

// compareKey returns the number of mounts in which actual reads name.
func compareKey(t *testing.T, expected, actual agenttest.Caller, name string, isExact bool) (readCount int64) {
	for _, mount := range policytest.NewMounts() {
		paths := mount.ListPaths(name)
		vaultResponse, err := expected.Send(t.Context(), "GET", paths[0], "")
		require.NoError(t, err)
		response, err := actual.Send(t.Context(), "GET", paths[0], "")
		require.NoError(t, err)
		if isExact || response.Status != http.StatusForbidden {
			require.Equal(t, vaultResponse.Status, response.Status, "%s: %s", paths[0], response.Body)
		}
		if response.Status == http.StatusOK {
			readCount++
		}
		paths = paths[:min(len(paths), 2)] // The agent makes a verified read for each. verify-vault compares all.
		allowed := fetchCapabilities(t, expected, paths)
		for path, capabilities := range fetchCapabilities(t, actual, paths) {
			changes := vaultpolicy.CapabilityUpdate | vaultpolicy.CapabilityDelete
			require.Empty(t, (capabilities & changes &^ allowed[path]).String(), path)
		}
	}
	return readCount
}
