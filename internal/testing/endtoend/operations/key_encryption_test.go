package operations_test

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/config/keyfile"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const createArguments = "company create org1 --dir org1 --trust-domain org1.example " +
	"--client-address a.example:1 --peer-address a.example:2 --issuer-address a.example:3"

// requireEncryption checks the root, CA and wrapping key files of a company's directory.
func requireEncryption(t *testing.T, directory string, isExpected bool) {
	t.Helper()
	for _, pattern := range []string{"offline/*", "keys/issuer-*"} {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(t, err)
		require.Len(t, paths, 2)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, isExpected, keyfile.IsEncrypted(content), path)
			require.Equal(t, !isExpected, privateKeyPattern.Match(content), path)
		}
	}
}

func TestEncryptedKeysServeAndStayEncryptedThroughReplacements(t *testing.T) {
	cluster := endtoend.StartCluster(t, endtoend.Options{})
	company := cluster.Companies[0]
	t.Chdir(company.Directory)
	run := func(line string) string { return cluster.RequireCommand(0, strings.Fields(line)...) }
	requireRefusal := func(line, expected string) {
		result := cluster.RunCommand(0, strings.Fields(line)...)
		require.Equal(t, 2, result.ExitStatus, result.Stderr)
		require.Contains(t, result.Stderr, expected)
	}
	restartIssuer := func(edit func(*config.Issuer)) {
		company.Issuer.Stop()
		require.NoError(t, company.EditIssuerConfig(edit))
		cluster.StartIssuers(0)
		require.Equal(t, "hunter2", run("kv get org1/default/password"))
	}
	for name, content := range map[string]string{
		"root.txt": "offline passphrase", "issuer.txt": "issuer passphrase", "both.txt": "offline passphrase\nissuer passphrase",
	} {
		require.NoError(t, os.WriteFile(name, []byte(content), config.PrivateFileMode))
	}
	const issuerFiles = provisioning.IssuerAuthorityFile + " " + provisioning.IssuerWrappingKeyFile
	run("kv put org1/default/password hunter2")
	run("company encrypt-keys --passphrase-file root.txt offline/root.pem offline/recovery-wrapping-key.pem")
	requireRefusal("company encrypt-keys --passphrase-file issuer.txt "+issuerFiles+" keys/operator.pem", "operator.pem is not")
	run("company encrypt-keys --passphrase-file issuer.txt " + issuerFiles)
	requireEncryption(t, ".", true)
	requireRefusal("issuer --config issuer.toml", "set key_passphrase_file")
	restartIssuer(func(settings *config.Issuer) { settings.KeyPassphraseFile = "issuer.txt" })

	const reissue = "company reissue --dir . --root offline/root.pem"
	requireRefusal(reissue, "set "+provisioning.PassphraseFileVariable)
	t.Setenv(provisioning.PassphraseFileVariable, "root.txt")
	requireRefusal(reissue, "issuer-wrapping-key.pem: the passphrase is wrong")
	description, err := provisioning.LoadDescription(provisioning.DescriptionFile)
	require.NoError(t, err)
	require.Empty(t, description.PendingRevocations)
	t.Setenv(provisioning.PassphraseFileVariable, "both.txt")
	require.NotContains(t, run(reissue), "unreadable")
	requireEncryption(t, ".", true)
	restartIssuer(func(*config.Issuer) {})
	run("company publish-keys company.json")
	run("company rewrap --recovery-key offline/recovery-wrapping-key.pem")

	const cipher = "openssl enc -aes-256-cbc -pbkdf2 -pass file:root.txt"
	requireRefusal("company encrypt-keys --encrypt-command rev "+issuerFiles, provisioning.DecryptCommandVariable)
	t.Setenv(provisioning.DecryptCommandVariable, cipher+" -d")
	cluster.RequireCommand(0, append(strings.Fields("company encrypt-keys "+issuerFiles), "--encrypt-command", cipher)...)
	run("company replace-wrapping-key --dir . --root offline/root.pem")
	requireEncryption(t, ".", true)
	restartIssuer(func(settings *config.Issuer) {
		settings.KeyPassphraseFile, settings.KeyDecryptCommand = "", strings.Fields(cipher+" -d")
	})

	requireRefusal("company create-root --dir . --output new", "the new ones need")
	run("company create-root --dir . --output new --passphrase-file root.txt")
	requireEncryption(t, "new", true)
	run("company decrypt-keys offline/root.pem offline/recovery-wrapping-key.pem " + issuerFiles)
	requireEncryption(t, ".", false)
}

// runOnTerminal types each answer after the next colon, and returns the remaining output.
func runOnTerminal(t *testing.T, line string, answers ...string) (output string, exitStatus int) {
	command := exec.CommandContext(endtoend.NewContext(t), "heptad", strings.Fields(line)...)
	terminal, err := pty.Start(command)
	require.NoError(t, err)
	defer terminal.Close()
	reader := bufio.NewReader(terminal)
	for _, answer := range answers {
		_, err := reader.ReadString(':')
		require.NoError(t, err)
		_, err = terminal.WriteString(answer)
		require.NoError(t, err)
	}
	remainder, _ := io.ReadAll(reader) // It ends with EIO.
	_ = command.Wait()                 // The status is returned.
	return string(remainder), command.ProcessState.ExitCode()
}

func TestPassphrasePrompts(t *testing.T) {
	t.Chdir(t.TempDir())
	const answer, decrypt = "correct horse\r", "company decrypt-keys org1/offline/root.pem org1/offline/recovery-wrapping-key.pem"
	for _, step := range []struct {
		line           string
		answers        []string
		expectedStatus int
		expectedOutput string
	}{
		{createArguments + " --passphrase-file=", nil, 2, "--passphrase-file"},
		{createArguments + " --ask-passphrase", []string{answer, "correct house\r"}, 2, "differ"},
		{createArguments + " --ask-passphrase", []string{answer, answer}, 0, "Created"},
		{decrypt, []string{"\x03"}, 2, "canceled"},
		{decrypt, []string{"wrong\r"}, 2, "passphrase is wrong"},
		{decrypt, []string{answer}, 0, "no longer encrypted"},
	} {
		if step.line == decrypt {
			requireEncryption(t, "org1", true)
		}
		output, status := runOnTerminal(t, step.line, step.answers...)
		require.Equal(t, step.expectedStatus, status, output)
		require.Contains(t, output, step.expectedOutput)
		require.NotContains(t, output, "correct ho")
	}
}
