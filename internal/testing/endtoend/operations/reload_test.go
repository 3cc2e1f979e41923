package operations_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

var enrollmentFieldPattern = regexp.MustCompile(`(?m)^enrollment_credential_file = .*`)

// sendHangup waits until the process has logged expectedMessages in this order.
func sendHangup(t *testing.T, processID int, logPath string, expectedMessages ...string) {
	previousLog, err := os.ReadFile(logPath)
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(processID, syscall.SIGHUP))
	waitForLog(t, logPath, len(previousLog), expectedMessages...)
}

func waitForLog(t *testing.T, logPath string, offset int, expectedMessages ...string) {
	pattern := regexp.MustCompile("(?s)" + strings.Join(expectedMessages, ".*"))
	endtoend.WaitUntil(t, func() error {
		log, err := os.ReadFile(logPath)
		if err == nil && !pattern.Match(log[offset:]) {
			return fmt.Errorf("%s lacks %q: %s", logPath, expectedMessages, log[offset:])
		}
		return err
	})
}

func TestHangupReloadsEachServerAndKeepsItRunningAfterAnError(t *testing.T) {
	cluster := endtoend.StartCluster(t, endtoend.Options{GatewayCount: 1})
	company := cluster.Companies[0]
	for _, process := range []*devcluster.Process{company.Replica, company.Issuer, company.Gateways[0]} {
		configPath := process.Command[len(process.Command)-1]
		original, err := os.ReadFile(configPath)
		require.NoError(t, err)
		reloadAndWait := func(content string, expectedMessages ...string) {
			require.NoError(t, config.WriteFile(configPath, []byte(content), config.PublicFileMode))
			sendHangup(t, process.GetPID(), process.LogPath, expectedMessages...)
		}
		reloadAndWait("unknown_field = 1", "cannot reload", "unknown field")
		reloadAndWait(string(original)+"\n[dial_addresses]\nabsent = '127.0.0.1:1'\n",
			"cannot reload", "not in the member list")
		addressPattern := regexp.MustCompile(`(?m)^((?:client_)?listen_address) = .*`)
		withUsedAddress := addressPattern.ReplaceAllString(string(original), "$1 = '"+cluster.Companies[1].IssuerAddress+"'")
		reloadAndWait(withUsedAddress, "restarting", "cannot reload", "address already in use", "is listening")
		reloadAndWait(string(original), "reloaded the configuration")
		cluster.WaitUntilServing(0)
		cluster.RequireCommand(0, "kv", "put", "org1/default/reloaded", process.Name)
	}
}

func TestReloadWithUnusableFilesEndsNoServer(t *testing.T) {
	t.Parallel()
	cluster := endtoend.StartCluster(t, endtoend.Options{GatewayCount: 1})
	company := cluster.Companies[0]
	t.Run("missing key", func(t *testing.T) {
		keyFieldPattern := regexp.MustCompile(`(?m)^(?:authority|enrollment_credential|credential)_file = ["'](.*)["']`)
		for _, process := range []*devcluster.Process{company.Replica, company.Issuer, company.Gateways[0]} {
			original, err := os.ReadFile(process.ConfigPath)
			require.NoError(t, err)
			keyPath := string(keyFieldPattern.FindSubmatch(original)[1])
			if !filepath.IsAbs(keyPath) {
				keyPath = filepath.Join(filepath.Dir(process.ConfigPath), keyPath)
			}
			require.NoError(t, os.Rename(keyPath, keyPath+".moved"))
			changed := string(original) + "\n[dial_addresses]\norg7 = '127.0.0.1:1'\n"
			require.NoError(t, config.WriteFile(process.ConfigPath, []byte(changed), config.PublicFileMode))
			sendHangup(t, process.GetPID(), process.LogPath, "cannot reload", filepath.Base(keyPath))
			require.NoError(t, config.WriteFile(process.ConfigPath, original, config.PublicFileMode))
			sendHangup(t, process.GetPID(), process.LogPath, "reloaded the configuration")
			require.NoError(t, os.Rename(keyPath+".moved", keyPath))
		}
	})
	t.Run("foreign enrollment credential", func(t *testing.T) {
		process := company.Replica
		original, err := os.ReadFile(process.ConfigPath)
		require.NoError(t, err)
		foreignPath := filepath.Join(cluster.Companies[1].Directory, provisioning.EnrollmentFile)
		for _, path := range []string{company.OperatorPath, foreignPath} {
			changed := enrollmentFieldPattern.ReplaceAllLiteral(original,
				fmt.Appendf(nil, "enrollment_credential_file = %q", path))
			require.NoError(t, config.WriteFile(process.ConfigPath, changed, config.PublicFileMode))
			testReloadWithInvalidLoadedFileStopsNoServer(t, process.GetPID(), process.LogPath)
		}
		require.NoError(t, config.WriteFile(process.ConfigPath, original, config.PublicFileMode))
	})
	t.Run("rotator", func(t *testing.T) {
		directory := t.TempDir()
		writeFile := func(name, format string, arguments ...any) string {
			path := filepath.Join(directory, name)
			require.NoError(t, config.WriteFile(path, fmt.Appendf(nil, format, arguments...), config.PublicFileMode))
			return path
		}
		selectCredential := func(path string) {
			writeFile("client.toml", "trust_file = %q\ncredential_file = %q\nissuer_address = %q\n",
				company.TrustPath, path, company.IssuerAddress)
		}
		selectCredential(company.OperatorPath)
		configPath := writeFile("rotator.toml", `client_config = "client.toml"
state_prefix = "org1/default/state"
[[rotation]]
key = "org1/default/password"
engine = "command"
command = ["true"]
usernames = ["a", "b"]
period = "24h"
`)
		processID, logPath := startServer(t, "rotator is running", "rotator", "--config", configPath)

		selectCredential(filepath.Join(directory, "missing.pem"))
		sendHangup(t, processID, logPath, "cannot reload", "missing.pem")
		selectCredential(cluster.Companies[1].OperatorPath) // Only the cluster refuses this one.
		sendHangup(t, processID, logPath, "restarting", "cannot reload", "rotator is running")

		credentialPath := filepath.Join(directory, "credential.pem")
		installCredential := func(sourcePath string) {
			content, err := os.ReadFile(sourcePath)
			require.NoError(t, err)
			require.NoError(t, config.WriteFile(credentialPath, content, config.PrivateFileMode))
		}
		installCredential(company.OperatorPath)
		selectCredential(credentialPath)
		sendHangup(t, processID, logPath, "restarting", "rotator is running")
		installCredential(cluster.Companies[1].OperatorPath) // The fallback must not load this one.
		sendHangup(t, processID, logPath, "restarting", "cannot reload", "rotator is running")
		installCredential(filepath.Join(company.Directory, provisioning.EnrollmentFile))
		testReloadWithInvalidLoadedFileStopsNoServer(t, processID, logPath)
	})
	t.Run("agent", func(t *testing.T) { testAgentReloadWithInvalidFiles(t, company) })
	t.Run("unknown enrollment credential", func(t *testing.T) {
		testReloadWithUnknownEnrollmentCredentialFallsBack(t, cluster)
	})
}

func testReloadWithUnknownEnrollmentCredentialFallsBack(t *testing.T, cluster *endtoend.Cluster) {
	company := cluster.Companies[0]
	rootPath := filepath.Join(company.Directory, provisioning.RootFile)
	root, err := provisioning.GetKeyDecrypter().LoadAuthority(rootPath)
	require.NoError(t, err)
	validity := pki.NewValidity(time.Now(), time.Hour, time.Minute)
	unknown, err := root.IssueKeyPair(pki.RoleReplicaEnrollment, "", signature.GenerateKey(rand.Reader), validity)
	require.NoError(t, err)
	unknownPath, process := filepath.Join(t.TempDir(), "enrollment.pem"), company.Replica
	require.NoError(t, config.SaveKeyPair(unknownPath, unknown))
	original, err := os.ReadFile(process.ConfigPath)
	require.NoError(t, err)
	previousLog, err := os.ReadFile(process.LogPath)
	require.NoError(t, err)
	changed := enrollmentFieldPattern.ReplaceAllLiteral(original,
		fmt.Appendf(nil, "enrollment_credential_file = %q", unknownPath))
	require.NoError(t, config.WriteFile(process.ConfigPath, changed, config.PublicFileMode))
	sendHangup(t, process.GetPID(), process.LogPath, "restarting", "denied by the issuer")
	time.Sleep(time.Second) // A fallback would follow the denial.
	log, err := os.ReadFile(process.LogPath)
	require.NoError(t, err)
	hasFallback := strings.Contains(string(log[len(previousLog):]), "cannot reload")
	require.NoError(t, config.WriteFile(process.ConfigPath, original, config.PublicFileMode))
	sendHangup(t, process.GetPID(), process.LogPath, "is listening")
	cluster.WaitUntilServing(0)
	knownbugtest.ExpectFailure(t, `^Should be true`, func(t require.TestingT) { require.True(t, hasFallback) })
}

func testReloadWithInvalidLoadedFileStopsNoServer(t *testing.T, processID int, logPath string) {
	previousLog, err := os.ReadFile(logPath)
	require.NoError(t, err)
	sendHangup(t, processID, logPath, "cannot reload")
	log, err := os.ReadFile(logPath)
	require.NoError(t, err)
	require.NotContains(t, string(log[len(previousLog):]), "restarting")
}

// startServer runs heptad until t ends, and returns once it has logged readyMessage.
func startServer(t *testing.T, readyMessage string, arguments ...string) (processID int, logPath string) {
	log, err := os.Create(filepath.Join(t.TempDir(), "server.log"))
	require.NoError(t, err)
	defer log.Close()
	server := exec.CommandContext(t.Context(), "heptad", arguments...)
	server.Stderr = log
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The context has killed it.
	waitForLog(t, log.Name(), 0, readyMessage)
	return server.Process.Pid, log.Name()
}

func testAgentReloadWithInvalidFiles(t *testing.T, company *devcluster.Company) {
	directory := t.TempDir()
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(directory, name)
		require.NoError(t, config.WriteFile(path, content, config.PrivateFileMode))
		return path
	}
	credential, err := os.ReadFile(company.OperatorPath)
	require.NoError(t, err)
	validFiles := map[string][]byte{"tls.pem": credential, "token.keys": []byte(strings.Repeat("k", 32))}
	tlsPath, workloadsPath := writeFile("tls.pem", credential), t.TempDir()
	settings := fmt.Appendf(nil, "trust_file = %q\nissuer_address = %q\n", company.TrustPath, company.IssuerAddress)
	processID, logPath := startServer(t, "agent is listening", "agent", "--config", writeFile("client.toml", settings),
		"--listen", "127.0.0.1:0", "--tls-cert", tlsPath, "--tls-key", tlsPath, "--credentials-dir", workloadsPath,
		"--token-key-file", writeFile("token.keys", validFiles["token.keys"]))
	writeFile("client.toml", append(settings, "[dial_addresses]\norg7 = '127.0.0.1:1'\n"...))
	for name, content := range validFiles {
		writeFile(name, []byte("invalid"))
		testReloadWithInvalidLoadedFileStopsNoServer(t, processID, logPath)
		writeFile(name, content)
	}
	require.NoError(t, os.Remove(workloadsPath))
	testReloadWithInvalidLoadedFileStopsNoServer(t, processID, logPath)
	require.NoError(t, os.Mkdir(workloadsPath, config.PrivateDirectoryMode))
	sendHangup(t, processID, logPath, "restarting", "agent is listening")
}
