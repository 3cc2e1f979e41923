package login

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/providerhttp"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// person runs `heptad login` with a configuration of org1.
type person struct {
	t          *testing.T
	provider   *jwtlogintest.Provider
	configPath string
}

func newPerson(t *testing.T, cluster *endtoend.Cluster, provider *jwtlogintest.Provider, credentialPath string) person {
	p := person{t: t, provider: provider, configPath: filepath.Join(t.TempDir(), "client.toml")}
	require.NoError(t, config.Save(p.configPath, &config.Client{
		TrustFile: cluster.Companies[0].TrustPath, IssuerAddress: cluster.Companies[0].IssuerAddresses, CredentialFile: credentialPath,
		OIDC: &config.OIDC{Issuer: provider.URL, ClientID: jwtlogintest.Audience, CAFile: provider.CAFile},
	}))
	return p
}

// logIn opens the URL that the command prints, as a browser does.
func (p person) logIn(flags ...string) endtoend.CommandResult {
	browser, err := providerhttp.NewClient(p.provider.CAFile)
	require.NoError(p.t, err)
	ctx := endtoend.NewContext(p.t)
	var stdout, stderr strings.Builder
	command := exec.CommandContext(ctx, "heptad", append([]string{"login", "--no-browser", "--config", p.configPath}, flags...)...)
	command.Stdout = &stdout
	pipe, err := command.StderrPipe()
	require.NoError(p.t, err)
	require.NoError(p.t, command.Start())
	for lines := bufio.NewScanner(pipe); lines.Scan(); {
		fmt.Fprintln(&stderr, lines.Text())
		if location := strings.TrimSpace(lines.Text()); strings.HasPrefix(location, p.provider.URL) {
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
			require.NoError(p.t, err)
			response, err := browser.Do(request)
			require.NoError(p.t, err)
			require.NoError(p.t, response.Body.Close())
		}
	}
	_ = command.Wait() // The result has the exit status.
	return endtoend.CommandResult{ExitStatus: command.ProcessState.ExitCode(), Stdout: stdout.String(), Stderr: stderr.String()}
}

func requireResult(t *testing.T, result endtoend.CommandResult, expectedStatus int, expectedText string) {
	t.Helper()
	require.Equal(t, expectedStatus, result.ExitStatus, result.Stderr)
	require.Contains(t, result.Stdout+result.Stderr, expectedText)
}

func TestPersonLogsInWithBrowserOrDeviceAndRole(t *testing.T) {
	provider := jwtlogintest.NewTLSProvider(t)
	rule := provider.BuildRule("people/{email}")
	rule.BoundClaims, rule.Groups = claimMap{"groups": []any{"sre", "payments"}}, []string{"{groups}"}
	onCallRule := rule
	onCallRule.Role, onCallRule.Groups = "on-call", []string{"on-call"}
	briefRule := rule
	briefRule.Role, briefRule.CertificateLifetime = "brief", &config.Duration{Duration: 5 * time.Second}
	cluster := startCluster(t, endtoend.Options{JWTLogins: []config.JWTLogin{rule, onCallRule, briefRule}})
	credentialPath := filepath.Join(t.TempDir(), "new", "credential.pem")
	ann := newPerson(t, cluster, provider, credentialPath)
	readSecret := func() endtoend.CommandResult {
		return cluster.RunCommand(0, "kv", "get", secretKey, "--config", ann.configPath)
	}
	requireResult(t, readSecret(), exitDenied, "Run `heptad login`")
	requireResult(t, ann.logIn(), exitDenied, "access_denied")
	provider.SetPerson(claimMap{"email": "ann@org1.example", "groups": []string{"sales"}})
	requireResult(t, ann.logIn(), exitDenied, `bound claim "groups"`)

	provider.SetPerson(claimMap{"email": "ann@org1.example", "groups": []string{"sre", "all"}})
	requireResult(t, ann.logIn("--role", "unknown"), exitDenied, "role")
	requireResult(t, ann.logIn(), 0, "Groups: all, sre")
	info, err := os.Stat(credentialPath)
	require.NoError(t, err)
	require.Equal(t, config.PrivateFileMode, info.Mode())
	requireResult(t, readSecret(), exitDenied, "")
	requireResult(t, ann.logIn("--device", "--role", "on-call"), 0, "Groups: on-call")
	cluster.RequireCommand(0, "namespace", "grant", "org1/default", "org1/people/ann@org1.example")
	requireResult(t, readSecret(), 0, secretValue)
	cluster.RequireCommand(0, "namespace", "block", "org1/default", "org1/heptad/group/sre")
	requireResult(t, readSecret(), exitDenied, "")
	cluster.RequireCommand(0, "namespace", "unblock", "org1/default", "org1/heptad/group/sre")
	requireResult(t, readSecret(), 0, secretValue)

	requireResult(t, ann.logIn("--role", "brief", "--json"), 0, `"id": "spiffe://org1.example/people/ann._at_.org1.example"`)
	endtoend.WaitUntil(t, func() error {
		if result := readSecret(); result.ExitStatus != exitDenied || !strings.Contains(result.Stderr, "the login has expired") {
			return fmt.Errorf("got %+v, expected an expired login", result)
		}
		return nil
	})
	cluster.RequireCommand(0, "logout", "--config", ann.configPath)
	require.NoFileExists(t, credentialPath)

	operator := newPerson(t, cluster, provider, cluster.Companies[0].OperatorPath)
	requireResult(t, operator.logIn(), exitUsage, "is not from `heptad login`")
	requireResult(t, cluster.RunCommand(0, "logout", "--config", operator.configPath), exitUsage, "is not from `heptad login`")
	requireResult(t, cluster.RunCommand(0, "login"), exitUsage, "no table [oidc]")
	require.Equal(t, secretValue, cluster.RequireCommand(0, "kv", "get", secretKey))
}

func TestIssuerReloadsRulesWithTokenReviewWithoutRestart(t *testing.T) {
	provider, apiServer := jwtlogintest.NewProvider(t), jwtlogintest.NewAPIServer(t)
	cluster := startCluster(t, endtoend.Options{})
	issuer := cluster.Companies[0].Issuer
	configPath, jwtPath := writeLoginConfig(t, cluster, "")
	writeFile(t, configPath, "jwt_role = 'pod'\n"+agenttest.ReadFile(t, configPath))
	token := provider.SignToken(nil)
	writeFile(t, jwtPath, token)
	readSecret := func() endtoend.CommandResult {
		return cluster.RunCommand(0, "kv", "get", secretKey, "--config", configPath)
	}
	settings, err := config.LoadIssuer(issuer.ConfigPath)
	require.NoError(t, err)
	countLogged := func(message string) int { return strings.Count(agenttest.ReadFile(t, issuer.LogPath), message) }
	reloadRules := func(expectedMessage string, rules ...config.JWTLogin) {
		initialCount := countLogged(expectedMessage)
		settings.JWTLogins = rules
		require.NoError(t, config.Save(issuer.ConfigPath, settings))
		require.NoError(t, syscall.Kill(issuer.GetPID(), syscall.SIGHUP))
		endtoend.WaitUntil(t, func() error {
			if countLogged(expectedMessage) == initialCount {
				return fmt.Errorf("the issuer has not logged %q", expectedMessage)
			}
			return nil
		})
	}
	requireResult(t, readSecret(), exitDenied, "no jwt_login rule")

	rule := provider.BuildRule("ci/{sub}")
	rule.Role, rule.TokenReview = "pod", apiServer.Settings
	reloadRules("reloaded the configuration", provider.BuildRule("without-role"), rule)
	requireResult(t, readSecret(), 0, secretValue)
	reloadRules("cannot reload", provider.BuildRule("heptad/operator/{sub}"))
	requireResult(t, readSecret(), 0, secretValue)
	apiServer.DeletedTokens.Store(token, nil)
	requireResult(t, readSecret(), exitDenied, "TokenReview refuses")
	reloadRules("reloaded the configuration")
	requireResult(t, readSecret(), exitDenied, "no jwt_login rule")
	require.Equal(t, 1, countLogged("issuer is listening"))
}
