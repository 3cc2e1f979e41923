package knownbugs

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func (f *fixture) testSyncOfOneKeyKeepsOtherFiles(t *testing.T) {
	const prefix = "org1/default/sync"
	directory := t.TempDir()
	f.commitOperations(t, client.NewPut(prefix+"/user", []byte("ann")), client.NewPut(prefix+"/password", []byte("value")))
	f.requireSuccess(t, "sync", prefix, directory, "--once", "--key", "user")
	path := filepath.Join(directory, "user")
	require.FileExists(t, path)
	// A refusal is correct too.
	result := f.RunCommand(0, "sync", prefix, directory, "--once", "--key", "password", timeoutFlag)
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.FileExists(t, path, "%+v", result) })
}

func (f *fixture) testSyncKeepsFilesAfterRenameOfWorkload(t *testing.T) {
	const prefix = "org1/default/renamed/"
	f.requireSuccess(t, "namespace", "grant", prefix, "org1/pod/")
	f.requireSuccess(t, "kv", "put", prefix+"password", "value")
	directory, configDirectory, company := t.TempDir(), t.TempDir(), f.Companies[0]
	configPath, jwtPath := filepath.Join(configDirectory, "client.toml"), filepath.Join(configDirectory, "token")
	settings := &config.Client{TrustFile: company.TrustPath, JWTFile: jwtPath, IssuerAddress: company.IssuerAddresses}
	require.NoError(t, config.Save(configPath, settings))
	writeToken := func(subject string) {
		token := f.provider.SignToken(map[string]any{"sub": subject, "aud": podAudience})
		require.NoError(t, config.WriteFile(jwtPath, []byte(token), config.PrivateFileMode))
	}
	writeToken("first")
	command := exec.CommandContext(t.Context(), "heptad", "sync", prefix, directory, "--config", configPath, timeoutFlag)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	path := filepath.Join(directory, "password")
	endtoend.WaitUntil(t, func() error {
		_, err := os.Stat(path)
		return err
	})

	writeToken("second") // Like a changed rule, this gives the next login another name under the same grant.
	timer := time.AfterFunc(2*endtoend.OperationTimeout, func() { _ = command.Process.Kill() })
	defer timer.Stop()
	exitErr := command.Wait()
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.FileExists(t, path, "sync: %v", exitErr) })
}
