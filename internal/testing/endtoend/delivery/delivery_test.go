package delivery

import (
	"crypto"
	"crypto/x509"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// serverScript prints its variable, and exits with 42 on SIGTERM.
const serverScript = `trap 'echo stopped; exit 42' TERM; trap 'echo reloaded' USR2; echo "started $TOKEN."; while :; do sleep 0.1; done`

func (f *fixture) testExec(t *testing.T) {
	const prefix = "org1/default/exec"
	f.requireStatus(t, 3, "exec", "--trust-writers", prefix, "--", "true")
	f.putValue(t, prefix+"/db/user-name", "it's $(id)\n")
	f.putValue(t, prefix+"/TOKEN", "one")
	f.putValue(t, prefix+"2/TOKEN", "another prefix")
	for _, mode := range []string{"--restart=false", "--restart"} {
		require.Equal(t, "it's $(id)\n", f.requireStatus(t, 7, "exec", "--trust-writers", prefix, mode, "--", "sh", "-c", `printf %s "$DB_USER_NAME"; exit 7`))
		server := f.startProcess(t, "exec", "--trust-writers", prefix, mode, "--", "sh", "-c", serverScript)
		server.waitForOutput(t, "started one.", 1)
		require.NoError(t, server.command.Process.Signal(syscall.SIGUSR2))
		server.waitForOutput(t, "reloaded", 1)
		server.requireExitAfterSignal(t, syscall.SIGTERM, 42)
		f.requireStatus(t, 127, "exec", "--trust-writers", prefix, mode, "--", "./missing")
	}
	f.requireStatus(t, 128+9, "exec", "--trust-writers", prefix, "--restart", "--", "sh", "-c", "kill -9 $$")
	f.requireStatus(t, 2, "exec", "--trust-writers", prefix, "true")

	for name, expected := range map[string]string{
		"DB_USER_NAME": "both map to the variable DB_USER_NAME", "nul": "NUL byte", "large": "limit 131071",
		"HEPTAD_CONFIG": "interprets it", "GORACE": "inherited variable GORACE", "ld-preload": "variable LD_PRELOAD: a shell, loader or runtime interprets it",
	} {
		f.putValue(t, prefix+"/"+name, "hunter2"+map[string]string{"nul": "\x00", "large": strings.Repeat("x", 128<<10)}[name])
		output := f.requireStatus(t, 2, "exec", "--trust-writers", prefix, "--", "true")
		require.Contains(t, output, expected)
		require.NotContains(t, output, "hunter2")
		f.requireStatus(t, 0, "kv", "delete", prefix+"/"+name)
	}
	f.putValue(t, prefix+"/PATH", "/replaced")
	require.Equal(t, "/replaced\n", f.requireStatus(t, 0, "exec", "--trust-writers", prefix, "--override", "--", "printenv", "PATH"))
	require.Equal(t, "/replaced\n", f.requireStatus(t, 0, "exec", prefix, "--env-prefix", "APP_", "--", "printenv", "APP_PATH"))
}

func (f *fixture) testFields(t *testing.T) {
	const prefix = "org1/default/fields"
	f.putValue(t, prefix+"/db", `{"password": "a\"b", "port": 5432}`)
	f.putValue(t, prefix+"/ENV", "production")
	require.Equal(t, `a"b`, f.requireStatus(t, 0, "kv", "get", prefix+"/db", "--field", "password"))
	require.Equal(t, "production", f.requireStatus(t, 0, "kv", "get", prefix+"/ENV", "--field", "value"))
	f.requireStatus(t, 3, "kv", "get", prefix+"/db", "--field", "user")
	require.NotContains(t, f.requireStatus(t, 2, "kv", "export", "--trust-writers", prefix), "production")
	require.Equal(t, "a\"b\n5432\nproduction\n", f.requireStatus(t, 0, "exec", "--trust-writers", prefix, "--fields", "--allow-variable", "ENV", "--", "printenv", "DB_PASSWORD", "DB_PORT", "ENV"))
}

func (f *fixture) testTerminalOutput(t *testing.T) {
	const prefix, sequence = "org1/default/terminal", "\x1b[2J\u009b2J"
	f.putValue(t, prefix+"/A", sequence)
	require.Equal(t, sequence, f.requireStatus(t, 0, "kv", "get", prefix+"/A"))
	for _, arguments := range [][]string{{"kv", "get", prefix + "/A"}, {"kv", "get", prefix + "/A", "--json"}, {"kv", "export", "--trust-writers", prefix}, {"kv", "import", prefix, sequence}} {
		command := exec.Command("heptad", append(addTimeout(arguments), "--config", f.Companies[0].ClientConfigPath)...)
		terminal, err := pty.Start(command)
		require.NoError(t, err)
		output, _ := io.ReadAll(terminal) // Linux reports the command's exit as EIO.
		_, _ = command.Wait(), terminal.Close()
		require.Contains(t, string(output), `\u001b[2J\u009b2J`, arguments)
	}
}

func (f *fixture) testExecRestart(t *testing.T) {
	const prefix = "org1/default/restart"
	f.putValue(t, prefix+"/TOKEN", "one")
	server := f.startProcess(t, "exec", "--trust-writers", prefix, "--restart", "--restart-jitter", "10ms", "--", "sh", "-c", serverScript)
	ignoringServer := f.startProcess(t, "exec", "--trust-writers", prefix, "--restart", "--restart-jitter", "0", "--stop-timeout", "100ms", "--", "sh", "-c", `trap '' TERM; echo "started $TOKEN."; exec sleep 600`)
	server.waitForOutput(t, "started one.", 1)
	ignoringServer.waitForOutput(t, "started one.", 1)
	require.NoError(t, ignoringServer.command.Process.Signal(syscall.SIGTERM)) // The watch must survive it too.
	f.putValue(t, prefix+"/TOKEN", "one")
	f.putValue(t, prefix+"/TOKEN", "\x00")
	server.waitForOutput(t, "keeps its environment", 1)
	f.putValue(t, prefix+"/TOKEN", "two")
	server.waitForOutput(t, "started two.", 1)
	require.Equal(t, 1, strings.Count(server.getOutput(), "stopped"), "an equal or invalid value must cause no restart")
	ignoringServer.waitForOutput(t, "started two.", 1)
	ignoringServer.requireExitAfterSignal(t, syscall.SIGUSR1, 128+int(syscall.SIGUSR1))
}

func (f *fixture) testCertificateReplacement(t *testing.T) {
	const prefix, workloadID = "org1/renewed/", "spiffe://org1.example/renewed"
	_, err := f.session.CreateNamespace(endtoend.NewContext(t), "org1/renewed", client.Grant{Grantee: workloadID, Permission: client.PermissionRead})
	require.NoError(t, err)
	file, err := config.LoadClient(f.Companies[0].ClientConfigPath)
	require.NoError(t, err)
	directory := t.TempDir()
	configPath := filepath.Join(directory, "client.toml")
	file.CredentialFile = filepath.Join(directory, "credential.pem")
	require.NoError(t, config.Save(configPath, file))
	authority := agenttest.NewExternalAuthority(t, f.Companies[0].Directory)
	replaceCredential := func() client.Credential {
		certificate := authority.IssueCertificate(t, time.Now().Add(-time.Minute), time.Now().Add(time.Hour), workloadID)
		credential := client.Credential{PrivateKey: certificate.PrivateKey.(crypto.Signer), Chain: certificate.Certificate}
		require.NoError(t, credential.Save(file.CredentialFile))
		return credential
	}
	current := replaceCredential()
	watch, sync := f.startProcess(t, "kv", "watch", prefix, "--config", configPath), f.startProcess(t, "sync", prefix, t.TempDir(), "--config", configPath)
	writeCount := 0
	putNextValue := func() {
		writeCount++
		f.putValue(t, fmt.Sprintf("%skey%d", prefix, writeCount), "value")
	}
	watch.waitForOutput(t, "Watching", 1)
	putNextValue()
	sync.waitForOutput(t, "written", 1)
	for replacementCount := 1; replacementCount <= 3; replacementCount++ {
		previous, err := x509.ParseCertificate(current.Chain[0])
		require.NoError(t, err)
		putNextValue()
		current = replaceCredential()
		putNextValue()
		watch.waitForOutput(t, "Reloaded", replacementCount)
		sync.waitForOutput(t, "Reloaded", replacementCount)
		// The revocation shows that later changes arrive under the new certificate.
		_, err = f.session.RevokeCertificate(endtoend.NewContext(t), previous)
		require.NoError(t, err)
		putNextValue()
	}
	watch.waitForOutput(t, " put ", writeCount)
	sync.waitForOutput(t, "written", writeCount)
	for index, line := range regexp.MustCompile(` put .*`).FindAllString(watch.getOutput(), -1) {
		require.Equal(t, fmt.Sprintf(" put 1 %skey%d", prefix, index+1), line)
	}
	watch.requireExitAfterSignal(t, syscall.SIGTERM, 0)
	sync.requireExitAfterSignal(t, syscall.SIGTERM, 0)
}

func (f *fixture) testOutage(t *testing.T) {
	const prefix = "org1/default/outage"
	f.putValue(t, prefix+"/TOKEN", "one")
	f.putValue(t, prefix+"/old/file", "old")
	directory := t.TempDir()
	sync := f.startProcess(t, "sync", prefix, directory, "--timeout", "2s")
	server := f.startProcess(t, "exec", "--trust-writers", prefix, "--restart", "--restart-jitter", "0", "--", "sh", "-c", serverScript)
	sync.waitForOutput(t, "written", 2)
	server.waitForOutput(t, "started one.", 1)

	f.PauseReplicas(4, 5, 6)
	sync.waitForOutput(t, "The files stay unchanged", 1)
	sync.requireExitAfterSignal(t, syscall.SIGTERM, 0)
	f.requireStatus(t, 6, "sync", prefix, directory, "--once", "--timeout", "200ms")
	sync = f.startProcess(t, "sync", prefix, directory, "--timeout", "1s")
	sync.waitForOutput(t, "The files stay unchanged", 1)
	server.waitForOutput(t, "keeps its environment", 1)
	require.Equal(t, "one", agenttest.ReadFile(t, filepath.Join(directory, "TOKEN")))
	require.FileExists(t, filepath.Join(directory, "old/file"))
	require.NotContains(t, server.getOutput(), "stopped")

	f.ResumeReplicas(4, 5, 6)
	_, err := f.session.Commit(endtoend.NewContext(t), client.NewPut(prefix+"/TOKEN", []byte("two")), client.NewDelete(prefix+"/old/file"))
	require.NoError(t, err)
	sync.waitForOutput(t, "written TOKEN", 1)
	sync.waitForOutput(t, "removed old/file", 1)
	server.waitForOutput(t, "started two.", 1)
	require.Equal(t, "two", agenttest.ReadFile(t, filepath.Join(directory, "TOKEN")))
	_, err = os.Stat(filepath.Join(directory, "old"))
	require.ErrorIs(t, err, os.ErrNotExist)
}
