package agent_test

import (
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
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// startCommand runs heptad until the test ends, and returns the path of its output.
func startCommand(t *testing.T, configPath string, arguments ...string) (command *exec.Cmd, outputPath string) {
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	command = exec.CommandContext(t.Context(), "heptad", arguments...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), "HEPTAD_CONFIG="+configPath), output, output
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Wait(), output.Close() }) // The end of the test's context has killed it.
	return command, output.Name()
}

func startAgentCommand(t *testing.T, configPath, timeout string) (command *exec.Cmd, outputPath string, caller agenttest.Caller) {
	address, tokenPath := porttest.ReserveAddress(t), filepath.Join(t.TempDir(), "token")
	command, outputPath = startCommand(t, configPath, "agent", "--listen", address, "--token-file", tokenPath, "--timeout", timeout)
	return command, outputPath, agenttest.Caller{URL: "http://" + address, Token: waitForToken(t, tokenPath, ""), Transport: &http.Transport{DisableKeepAlives: true}}
}

func waitForText(t *testing.T, path, text string) {
	t.Helper()
	endtoend.WaitUntil(t, func() error {
		if content, _ := os.ReadFile(path); !strings.Contains(string(content), text) { // A missing file has no text.
			return fmt.Errorf("expected %q in %q", text, content)
		}
		return nil
	})
}

func (f *fixture) testShutdownAnswersEveryRequest(t *testing.T) {
	command, _, caller := startAgentCommand(t, f.config.ClientConfigPath, endtoend.OperationTimeout.String())
	const writerCount = 16
	var writers errgroup.Group
	for index := range writerCount {
		writers.Go(func() error {
			for {
				response, err := caller.Send(t.Context(), "PUT", fmt.Sprint(dataPath, "shutdown/", index), smallWrite)
				if err != nil || response.Status == http.StatusFailedDependency || response.Status == http.StatusServiceUnavailable {
					return err
				}
				if strings.Contains(string(response.Body), "metadata could not be read") { // The shutdown ended the read that follows a saved write.
					return nil
				}
				if response.Status != http.StatusOK {
					return fmt.Errorf("status=%d body=%s", response.Status, response.Body)
				}
			}
		})
	}
	waitForStatus(t, f.Caller, 200, fmt.Sprint(dataPath, "shutdown/", writerCount-1))
	f.cluster.PauseReplicas(4, 5, 6)
	defer f.cluster.WaitUntilServing(endtoend.AllMembers...)
	defer f.cluster.ResumeReplicas(4, 5, 6)
	waitForStatus(t, caller, 503, "sys/health") // By then every writer waits for a quorum.
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, writers.Wait())
	require.NoError(t, command.Wait())
}

// testLoginAfterNewClusterID changes the cluster ID and back, which to the commands is two restores.
func (f *fixture) testLoginAfterNewClusterID(t *testing.T) {
	const timeout = "5s"
	_, err := f.session.CreateNamespace(endtoend.NewContext(t), "org1/successor", client.Grant{Grantee: idPrefix + "lasting/successor", Permission: client.PermissionRead})
	require.NoError(t, err)
	endtoend.PutValue(t, f.session, "org1/successor/key", []byte("one"))
	file, err := config.LoadClient(f.config.ClientConfigPath)
	require.NoError(t, err)
	trust, err := config.LoadTrust(file.TrustFile)
	require.NoError(t, err)
	directory := t.TempDir()
	configPath, filesPath := filepath.Join(directory, "client.toml"), filepath.Join(directory, "files")
	file.TrustFile, file.JWTFile, file.CredentialFile = filepath.Join(directory, "trust.toml"), filepath.Join(directory, "jwt"), ""
	require.NoError(t, config.Save(configPath, file))
	require.NoError(t, config.SaveTrust(file.TrustFile, trust))
	require.NoError(t, os.WriteFile(file.JWTFile, []byte(f.provider.SignToken(map[string]any{"aud": "lasting", "lasting": "successor"})), 0o600))
	_, agentOutput, caller := startAgentCommand(t, configPath, timeout)
	_, syncOutput := startCommand(t, configPath, "sync", "org1/successor", filesPath, "--timeout", timeout)
	_, watchOutput := startCommand(t, configPath, "kv", "watch", "org1/successor/", "--timeout", timeout)
	waitForText(t, syncOutput, "written key")
	waitForText(t, watchOutput, "Watching")

	f.cluster.KillIssuers(0)
	other := *trust
	other.ClusterID[0]++
	require.NoError(t, config.SaveTrust(file.TrustFile, &other))
	for _, output := range []string{agentOutput, syncOutput, watchOutput} {
		waitForText(t, output, "retrying")
	}
	caller.Require(t, 503, "GET", "org1/data/successor/key", "")
	caller.Require(t, 503, "GET", "sys/health", "")
	caller.WithToken("other").Require(t, 403, "GET", "org1/data/successor/key", "")
	require.NoError(t, config.SaveTrust(file.TrustFile, trust))
	for _, output := range []string{agentOutput, syncOutput, watchOutput} {
		endtoend.WaitUntil(t, func() error {
			if count := strings.Count(agenttest.ReadFile(t, output), "new cluster ID; reconnecting"); count != 2 {
				return fmt.Errorf("%d reconnections, expected 2", count)
			}
			return nil
		})
	}

	jwt := agenttest.ReadFile(t, file.JWTFile)
	require.NoError(t, os.Truncate(file.JWTFile, 0))
	f.cluster.StartIssuers(0)
	for _, output := range []string{syncOutput, watchOutput} {
		waitForText(t, output, "the JWT is empty")
	}
	require.NoError(t, config.WriteFile(file.JWTFile, []byte(jwt), config.PrivateFileMode))
	waitForText(t, watchOutput, "The cluster was restored")
	endtoend.PutValue(t, f.session, "org1/successor/key", []byte("two"))
	waitForText(t, filepath.Join(filesPath, "key"), "two")
	waitForText(t, watchOutput, " put 2 ")
	waitForStatus(t, caller, 200, "org1/data/successor/key")
}

func (f *fixture) testReplacedDirectory(t *testing.T) {
	h := f.startWorkloadHost(t)
	getPath := func(name string) string { return filepath.Join(h.config.CredentialsDirectory, name) }
	publishVersion := func(version string) { // As a Kubernetes volume does.
		agenttest.SaveCertificate(t, getPath(version), h.authority.IssueCertificate(t, time.Now().Add(-time.Hour), time.Now().Add(time.Hour), idPrefix+"volume"))
	}
	publishVersion(".one")
	publishVersion(".two")
	require.NoError(t, os.Symlink(".one", getPath("volume")))
	callers := map[string]agenttest.Caller{"volume": h.waitForWorkload(t, "volume")}
	for _, name := range []string{"emptied", "recreated", "cleared"} {
		h.installCertificate(t, name, time.Hour)
		callers[name] = h.waitForWorkload(t, name)
	}

	require.NoError(t, os.Symlink(".two", getPath(".link")))
	require.NoError(t, os.Rename(getPath(".link"), getPath("volume")))
	require.NoError(t, os.RemoveAll(getPath("emptied")))
	require.NoError(t, os.Mkdir(getPath("emptied"), 0o700))
	require.NoError(t, os.RemoveAll(getPath("recreated")))
	h.installCertificate(t, "recreated", time.Hour)
	require.NoError(t, os.Remove(getPath("cleared/tls.crt")))
	for _, name := range []string{"emptied", "recreated", "cleared"} {
		waitForStatus(t, callers[name], 403, lookupPath)
	}
	h.WithToken(waitForToken(t, filepath.Join(h.config.TokenDirectory, "recreated"), callers["recreated"].Token)).Require(t, 200, "GET", lookupPath, "")
	callers["volume"].Require(t, 200, "GET", lookupPath, "")
}

func (f *fixture) testExcludeDeleted(t *testing.T) {
	f.Require(t, 200, "PUT", dataPath+"excluded/live", smallWrite)
	f.Require(t, 200, "PUT", dataPath+"excluded/deleted", smallWrite)
	f.Require(t, 204, "DELETE", dataPath+"excluded/deleted", "")
	for query, expected := range map[string]string{"true": `["live"]`, "false": `["deleted","live"]`} {
		require.Equal(t, expected, f.Require(t, 200, "LIST", metadataPath+"excluded?exclude_deleted="+query, "").GetJSON(t, "data.keys"))
	}
}

// testLargePatchBacklog stops the patches between their reads and their writes, for lack of the next data key.
func (f *fixture) testLargePatchBacklog(t *testing.T) {
	const patchCount = 60
	caller := agenttest.StartAgent(t, f.config)
	getKey := func(index int) string { return fmt.Sprint("patched/", index) }
	for index := range patchCount {
		endtoend.PutValue(t, f.session, nativePrefix+getKey(index), []byte(`{"padding":"`+strings.Repeat("x", 1_000_000)+`"}`))
	}
	caller.Require(t, 200, "PUT", dataPath+"small", smallWrite)
	_, err := f.session.RevokeWorkload(endtoend.NewContext(t), idPrefix+"retired")
	require.NoError(t, err)
	endtoend.PutValue(t, f.session, nativePrefix+"installed", nil)
	f.cluster.KillIssuers(0)

	initialHeapBytes := agent.MeasureLiveHeapBytes()
	var patches errgroup.Group
	patches.Go(func() error {
		return sendConcurrently(patchCount, func(index int) (agenttest.Response, error) {
			return caller.Send(t.Context(), "PATCH", dataPath+getKey(index), smallWrite)
		})
	})
	for range 100 {
		caller.Require(t, 200, "GET", metadataPath+"small", "")
	}
	endtoend.WaitUntil(t, func() error {
		if growth := agent.MeasureLiveHeapBytes() - initialHeapBytes; growth > 48<<20 {
			return fmt.Errorf("the live heap grew by %d bytes, expected at most 48 MiB", growth)
		}
		return nil
	})
	f.cluster.StartIssuers(0)
	require.NoError(t, patches.Wait())
}

func (f *fixture) testCertificateHistory(t *testing.T) {
	h := f.startWorkloadHost(t)
	directory := filepath.Join(h.config.CredentialsDirectory, "history")
	first := h.authority.IssueCertificate(t, time.Now().Add(-time.Hour), time.Now().Add(time.Hour), idPrefix+"history")
	withoutAuthority := first
	withoutAuthority.Certificate = first.Certificate[:1]
	agenttest.SaveCertificate(t, directory, withoutAuthority)
	h.waitForWorkload(t, "history")
	h.WithCertificate(first).Require(t, 403, "POST", loginPath, "")
	agenttest.SaveCertificate(t, directory, first)
	caller := h.logIn(t, first)

	for range 10 { // Each login loads the files, and its token is then revoked.
		h.logIn(t, h.installCertificate(t, "history", time.Hour)).Require(t, 204, "PUT", "auth/token/revoke-self", "")
	}
	caller.Require(t, 200, "GET", lookupPath, "")
}
