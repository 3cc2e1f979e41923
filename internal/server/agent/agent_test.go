package agent_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const (
	dataPath     = "org1/data/default/"
	metadataPath = "org1/metadata/default/"
	nativePrefix = "org1/default/"
	smallWrite   = `{"data":{"a":"b"}}`

	workloadCertificateLifetime = 8 * time.Second
)

func TestMain(m *testing.M) { endtoend.RunTests(m) }

// fixture is one cluster, with an agent and a native session for org1's operator.
type fixture struct {
	agenttest.Caller
	cluster  *endtoend.Cluster
	session  *client.Session
	config   agent.Config
	provider *jwtlogintest.Provider
}

func TestAgent(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	lastingRule := provider.BuildRule("lasting/{lasting}")
	lastingRule.CertificateLifetime, lastingRule.Audience = &config.Duration{Duration: time.Hour}, "lasting"
	cluster := endtoend.StartCluster(t, endtoend.Options{
		WorkloadCertificateLifetime: workloadCertificateLifetime, JWTLogins: []config.JWTLogin{provider.BuildRule("ci/{repository}"), lastingRule},
	})
	f := &fixture{cluster: cluster, session: cluster.OpenSession(0), provider: provider}
	f.config = agent.Config{ClientConfigPath: cluster.Companies[0].ClientConfigPath, Timeout: endtoend.OperationTimeout}
	f.Caller = agenttest.StartAgent(t, f.config)
	t.Run("Healthy", func(t *testing.T) {
		for name, test := range map[string]func(*testing.T){
			"Command": f.testCommand, "Configuration": f.testConfiguration, "UnixSocket": f.testUnixSocket, "Browsers": f.testBrowsers,
			"SystemRoutes": f.testSystemRoutes, "Versions": f.testVersions, "CompareAndSwap": f.testCompareAndSwap, "Purge": f.testPurge,
			"Metadata": f.testMetadata, "Expiry": f.testExpiry, "Patch": f.testPatch,
			"Values": f.testValues, "InvalidInput": f.testInvalidInput, "Names": f.testNames, "Lists": f.testLists,
			"PagingDuringWrites": f.testPagingDuringWrites, "Tokens": f.testTokens, "TokenLimit": f.testTokenLimit,
			"Workloads": f.testWorkloads, "IssuerRenewal": f.testIssuerRenewal, "CertificateLogin": f.testCertificateLogin,
			"CertificateExpiry": f.testCertificateExpiry, "CertificateReload": f.testCertificateReload, "ClockSkew": f.testClockSkew,
			"AmbiguousParameters": f.testAmbiguousParameters, "CredentialLinks": f.testCredentialLinks, "Mounts": f.testMounts,
			"ChunkedBodies": f.testChunkedBodies, "JWTLogin": f.testJWTLogin, "JWTFile": f.testJWTFile,
			"ReplacedDirectory": f.testReplacedDirectory, "ExcludeDeleted": f.testExcludeDeleted, "CertificateHistory": f.testCertificateHistory,
			"RevokedCertificateEndsFileTokens": f.testRevokedCertificateEndsFileTokens, "LateRevocationEndsFileTokens": f.testLateRevocationEndsFileTokens,
			"RevocationAfterReplacementEndsFileTokens": f.testRevocationAfterReplacementEndsFileTokens,
			"WrittenVersionNeedsNoRead":                f.testWrittenVersionNeedsNoRead,
			"Events":                                   f.testEvents, "EventsFollowAccess": f.testEventsFollowAccess, "StaticCredentials": f.testStaticCredentials,
			"EventsAcrossWiderGrant":         f.testEventsAcrossWiderGrant,
			"EventsOfReplacedVersions":       f.testEventsOfReplacedVersions,
			"ScanIncludesGrantedScopes":      f.testScanIncludesGrantedScopes,
			"GrantKeepsLastRotationTime":     f.testGrantKeepsLastRotationTime,
			"ListAboveGrants":                f.testListAboveGrants,
			"EngineAuthorization":            f.testEngineAuthorization,
			"KV1Mount":                       f.testKV1Mount,
			"AbsentFeaturesAreNamed":         f.testAbsentFeaturesAreNamed,
			"ReaderCannotPatch":              f.testReaderCannotPatch,
			"EventsOfGrantedPrefixes":        f.testEventsOfGrantedPrefixes,
			"IdleTokenFileFollowsRevocation": f.testIdleTokenFileFollowsRevocation,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				test(t)
			})
		}
	})
	t.Run("NamespaceDeletionEndsSubscription", f.testNamespaceDeletionEndsSubscription)
	t.Run("BatchTokens", f.testBatchTokens)
	t.Run("BatchSessionEviction", f.testBatchSessionEviction)
	t.Run("RemoteListener", f.testRemoteListener)
	t.Run("Hangup", f.testHangup)
	t.Run("VaultHeaders", f.testVaultHeaders)
	t.Run("ConditionalWrites", f.testConditionalWrites)
	// These saturate a small machine, which would expire the short certificates above.
	t.Run("Transit", f.testTransit)
	t.Run("Certificates", f.testCertificates)
	t.Run("ConcurrentPatches", f.testConcurrentPatches)
	t.Run("JWTLoginLimit", f.testJWTLoginLimit)
	t.Run("RefusedSubscriptions", f.testRefusedSubscriptions)
	t.Run("WatchesAreShared", f.testWatchesAreShared)
	t.Run("LargeReadBacklog", f.testLargeReadBacklog)
	t.Run("PausedPrimaries", f.testPausedPrimaries)
	t.Run("NoQuorum", f.testNoQuorum)
	t.Run("LargePatchBacklog", f.testLargePatchBacklog)
	t.Run("LoginAfterNewClusterID", f.testLoginAfterNewClusterID)
	t.Run("ShutdownAnswersEveryRequest", f.testShutdownAnswersEveryRequest)
}

// waitForStatus polls a GET until it has expectedStatus.
func waitForStatus(t *testing.T, caller agenttest.Caller, expectedStatus int, path string) {
	t.Helper()
	endtoend.WaitUntil(t, func() error {
		response, err := caller.Send(t.Context(), "GET", path, "")
		if err == nil && response.Status != expectedStatus {
			err = fmt.Errorf("status=%d body=%s, expected status %d", response.Status, response.Body, expectedStatus)
		}
		return err
	})
}

func waitForToken(t *testing.T, path, previous string) (token string) {
	t.Helper()
	endtoend.WaitUntil(t, func() error {
		content, err := os.ReadFile(path)
		if token = string(content); err == nil && token == previous {
			err = fmt.Errorf("%s is unchanged", path)
		}
		return err
	})
	return token
}

func (f *fixture) testCommand(t *testing.T) {
	address := porttest.ReserveAddress(t)
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte("previous"), 0o644))
	command := exec.CommandContext(t.Context(), "heptad", "agent", "--listen", address, "--token-file", tokenPath)
	command.Env, command.Stderr = append(os.Environ(), "HEPTAD_CONFIG="+f.config.ClientConfigPath), t.Output()
	require.NoError(t, command.Start())
	caller := f.WithToken(waitForToken(t, tokenPath, "previous"))
	caller.URL = "http://" + address
	info, err := os.Stat(tokenPath)
	require.NoError(t, err)
	require.Equal(t, config.PrivateFileMode, info.Mode())
	caller.Require(t, 200, "PUT", dataPath+"command", smallWrite)
	caller.WithToken(f.Token).Require(t, 403, "GET", dataPath+"command", "")
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
	require.Equal(t, 2, f.cluster.RunCommand(0, "agent", "--listen", "127.0.0.1:0", "--mount", "secret").ExitStatus)
}

func (f *fixture) testConfiguration(t *testing.T) {
	tokenPath := filepath.Join(t.TempDir(), "token")
	listen := func(address string) error {
		agentConfig := f.config
		agentConfig.ListenAddress, agentConfig.TokenPath = address, tokenPath
		_, err := agent.Listen(agentConfig, slog.New(slog.DiscardHandler))
		return err
	}
	for _, address := range []string{"0.0.0.0:0", ":0", "[::]:0", "127.0.0.1", "unix:"} {
		require.ErrorIs(t, listen(address), config.ErrInvalid, "address=%s", address)
	}
	require.ErrorIs(t, listen(strings.TrimPrefix(f.URL, "http://")), syscall.EADDRINUSE)
	for address, expected := range map[string]error{"127.0.0.1": config.ErrInvalid, strings.TrimPrefix(f.URL, "http://"): syscall.EADDRINUSE} {
		agentConfig := f.config
		agentConfig.ListenAddress, agentConfig.MetricsAddress, agentConfig.TokenPath = "127.0.0.1:0", address, tokenPath
		_, err := agent.Listen(agentConfig, slog.New(slog.DiscardHandler))
		require.ErrorIs(t, err, expected, "metrics_address=%s", address)
	}
	require.NoFileExists(t, tokenPath, "an agent that cannot listen must not replace a running agent's token")
}

func (f *fixture) testUnixSocket(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s")
	stale, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	require.NoError(t, err)
	stale.SetUnlinkOnClose(false)
	require.NoError(t, stale.Close())
	agentConfig := f.config
	agentConfig.ListenAddress, agentConfig.TokenPath = "unix:"+path, filepath.Join(t.TempDir(), "token")
	caller := agenttest.StartAgent(t, agentConfig)
	_, err = agent.Listen(agentConfig, slog.New(slog.DiscardHandler))
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	caller.Require(t, 200, "PUT", dataPath+"socket", smallWrite)
	caller.WithToken("").Require(t, 403, "GET", dataPath+"socket", "")
}

func (f *fixture) testBrowsers(t *testing.T) {
	for _, path := range []string{"sys/health", "org1/config"} {
		f.WithHeader("Host", "localhost:8200").Require(t, 200, "GET", path, "")
		f.WithHeader("Host", "rebound.example:8200").Require(t, 403, "GET", path, "")
		f.WithHeader("Host", "127.0.0.1.example").Require(t, 403, "GET", path, "")
		f.WithHeader("Origin", "https://page.example").Require(t, 403, "GET", path, "")
		f.WithHeader("Sec-Fetch-Site", "cross-site").Require(t, 403, "GET", path, "")
	}
}

func (f *fixture) testSystemRoutes(t *testing.T) {
	anonymous := f.WithToken("")
	require.Equal(t, "false", anonymous.Require(t, 200, "GET", "sys/health", "").GetJSON(t, "sealed"))
	require.Empty(t, anonymous.Require(t, 200, "HEAD", "sys/health", "").Body)
	require.Regexp(t, `^\d+\.\d+\.\d+$`, anonymous.Require(t, 200, "GET", "sys/seal-status", "").GetString(t, "version"))
	require.Equal(t, "false", anonymous.Require(t, 200, "GET", "sys/leader", "").GetJSON(t, "ha_enabled"))
	require.Equal(t, "true", anonymous.Require(t, 200, "GET", "sys/init", "").GetJSON(t, "initialized"))
	require.Equal(t, "kv", f.Require(t, 200, "GET", "sys/mounts", "").GetString(t, "data.org7/.type"))
	preflight := f.Require(t, 200, "GET", "sys/internal/ui/mounts/org1/default/key", "")
	require.Equal(t, "org1/", preflight.GetString(t, "data.path"))
	require.Equal(t, "kv", preflight.GetString(t, "data.type"))
	require.Equal(t, "2", preflight.GetString(t, "data.options.version"))
	for _, name := range []string{"request_id", "lease_id", "renewable", "lease_duration", "wrap_info", "warnings", "auth"} {
		require.NotEmpty(t, preflight.GetJSON(t, name))
	}
	f.Require(t, 403, "GET", "sys/internal/ui/mounts/secret/key", "")
	require.Equal(t, "0s", f.Require(t, 200, "GET", "org1/config", "").GetString(t, "data.delete_version_after"))
	f.Require(t, 204, "POST", "org1/config", `{"max_versions":10,"cas_required":false}`)
	f.Require(t, 400, "POST", "org1/config", `{"cas_required":true}`)
}

// testPausedPrimaries pauses two successive primaries, so a write waits for two view changes.
func (f *fixture) testPausedPrimaries(t *testing.T) {
	f.Require(t, 200, "PUT", dataPath+"settled", smallWrite)
	primaries := f.cluster.SelectFromPrimary(0, 1)
	f.cluster.PauseReplicas(primaries...)
	require.Equal(t, "2", f.Require(t, 200, "PUT", dataPath+"settled", smallWrite).GetJSON(t, "data.version"))
	f.cluster.ResumeReplicas(primaries...)
	f.cluster.WaitUntilServing(endtoend.AllMembers...)
}

func (f *fixture) testNoQuorum(t *testing.T) {
	agentConfig := f.config
	agentConfig.Timeout = 500 * time.Millisecond
	agentConfig.EngineConfigPath = f.config.ClientConfigPath
	caller := agenttest.StartAgent(t, agentConfig)
	f.Require(t, 200, "PUT", dataPath+"outage", smallWrite)
	waitForStatus(t, caller, 200, dataPath+"outage")
	agentConfig.CredentialsDirectory, agentConfig.TokenDirectory = t.TempDir(), t.TempDir()
	withoutCredential := agenttest.StartConfiguredAgent(t, agentConfig)
	waitForStatus(t, caller, 200, "sys/health")
	waitForStatus(t, withoutCredential, 200, "sys/health")

	f.cluster.PauseReplicas(4, 5, 6)
	waitForStatus(t, withoutCredential, 503, "sys/health")
	waitForStatus(t, caller, 503, "sys/health")
	require.Equal(t, "true", caller.Require(t, 299, "GET", "sys/health?sealedcode=299", "").GetJSON(t, "sealed"))
	require.Equal(t, "true", caller.Require(t, 200, "GET", "sys/seal-status", "").GetJSON(t, "sealed"))
	caller.Require(t, 503, "GET", dataPath+"outage", "")
	caller.Require(t, 503, "PUT", dataPath+"outage", smallWrite)
	caller.Require(t, 503, "DELETE", dataPath+"outage", "")
	caller.Require(t, 503, "PUT", "database/material/outage", "")
	caller.Require(t, 200, "GET", "sys/internal/ui/mounts/org1/default/outage", "")

	// A gateway drops its link to a silent replica after 3 s, and a host without a quorum of channels sends nothing.
	f.cluster.ResumeReplicas(4, 5, 6)
	require.Eventually(t, func() bool {
		status, err := f.session.GetStatus(t.Context())
		return err == nil && !slices.ContainsFunc(status.Members, func(member client.MemberStatus) bool { return !member.IsReachable })
	}, endtoend.OperationTimeout, 10*time.Millisecond)
	f.cluster.PauseReplicas(4, 5, 6)

	// A write that was sent outlasts its context, and then reports its real outcome.
	credential, err := client.LoadCredential(f.cluster.Companies[0].OperatorPath)
	require.NoError(t, err)
	session, err := f.session.GetClient().NewSession(client.SessionConfig{
		Credential: credential, IssuerAddress: f.cluster.Companies[0].IssuerAddress, SettleTimeout: endtoend.OperationTimeout,
	})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), agentConfig.Timeout)
	defer cancel()
	writeErrors := make(chan error, 1)
	go func() {
		_, err := session.Delete(ctx, nativePrefix+"outage")
		writeErrors <- err
	}()
	<-ctx.Done()
	f.cluster.ResumeReplicas(4, 5, 6)
	require.NoError(t, <-writeErrors)
	require.Equal(t, "1", f.Require(t, 404, "GET", dataPath+"outage", "").GetJSON(t, "data.metadata.version"), "a write that got 503 was applied")
	waitForStatus(t, caller, 200, "sys/health")
	waitForStatus(t, withoutCredential, 200, "sys/health")
}
