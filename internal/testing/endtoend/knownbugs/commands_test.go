package knownbugs

import (
	"fmt"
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

func (f *fixture) testRefusedGrantSavesNoVersion(t *testing.T) {
	const prefix, key = "org1/default/refused/", "org1/default/refused/key"
	f.requireSuccess(t, "kv", "put", key, "value")
	f.requireSuccess(t, "workload", "token", "retired")
	f.requireSuccess(t, "workload", "revoke", "org1/retired")
	result := f.RunCommand(0, "namespace", "grant", prefix, "org1/retired", timeoutFlag)
	require.Equal(t, exitDenied, result.ExitStatus, result.Stderr)
	version := f.getMetadata(t, key).CurrentVersion
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, uint64(1), version) })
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

func (f *fixture) testRefusedNamespaceDeletionKeepsGrants(t *testing.T) {
	const namespace, batchCount, batchSize = "org1/purged", 124, 250
	f.requireSuccess(t, "namespace", "create", namespace)
	f.requireSuccess(t, "namespace", "grant", namespace, "org1/grantee")
	for batch := range batchCount {
		var puts, purges []client.Operation
		for index := range batchSize {
			key := fmt.Sprintf("%s/%d-%d", namespace, batch, index)
			puts, purges = append(puts, client.NewPut(key, nil)), append(purges, client.NewPurge(key))
		}
		f.commitOperations(t, puts...)
		f.commitOperations(t, purges...)
	}
	result := f.RunCommand(0, "namespace", "delete", namespace, timeoutFlag)
	require.Equal(t, exitUsage, result.ExitStatus, result.Stderr)
	output := f.requireSuccess(t, "namespace", "show", namespace)
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, output, "/grantee", result.Stderr) })
}
