package databases

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// newOtherRefusalTest returns a test in which statements make the server refuse app_b, whose password is correct.
func (f *fixture) newOtherRefusalTest(serverName, expectedError string, statements ...string) func(*testing.T) {
	return func(t *testing.T) {
		s := f.attachServer(t, startServer(t, serverName, false), serverName+"-"+filepath.Base(t.Name())).server
		rotation := s.createRotation(t, "app")
		f.rotateOnce(t, rotation)
		published := f.rotateOnce(t, rotation)
		s.runStatements(t, statements...)
		startProcess(t, "heptad", "rotator", "--config", f.writeConfig(t, "", rotation))
		f.waitForStatus(t, rotation, "failing", 2)
		require.Contains(t, f.readStatus(t, rotation).LastError, expectedError)
		require.Equal(t, published, f.readPublished(t, rotation.Key))
	}
}

func (f *fixture) testSubnetAccountIsRepaired(t *testing.T) {
	s := f.attachServer(t, startServer(t, "mysql", false), "subnet").server
	rotation := s.createRotation(t, "app")
	f.rotateOnce(t, rotation)
	s.runStatements(t, "RENAME USER app_a@'127.%' TO app_a@'127.0.0.0/255.0.0.0'",
		"ALTER USER app_a@'127.0.0.0/255.0.0.0' IDENTIFIED BY 'other'")
	startProcess(t, "heptad", "rotator", "--config", f.writeConfig(t, "", rotation))
	f.waitForStatus(t, rotation, "current", 2)
}

// testMovedAddress leaves the previous server writable, and the pool's connection to it open.
func (f *fixture) testMovedAddress(t *testing.T) {
	previous, next := startServer(t, "postgresql", false), startServer(t, "postgresql", false)
	previous.name = "moved"
	rotation, proxy := previous.createRotation(t, "app"), startProxy(t, previous.address)
	next.createUsers(t, rotation.Usernames...)
	f.saveConnection(t, previous, proxy.address)
	startProcess(t, "heptad", "rotator", "--config", f.writeConfig(t, "", rotation))
	f.waitForStatus(t, rotation, "current", 1)
	proxy.serverAddress.Store(&next.address)
	f.waitForStatus(t, rotation, "current", 2)
	require.NoError(t, next.logIn(t.Context(), f.readPublished(t, rotation.Key)))
}

func (f *fixture) testArchiverDelaysNoPublication(t *testing.T) {
	s := f.attachServer(t, startServer(t, "postgresql", false), "archived").server
	s.runStatements(t, "GRANT pg_read_all_stats TO "+administrator.Username)
	startProcess(t, "pg_receivewal", "--directory", t.TempDir(), "--dbname", s.buildURL(s.address, superuser))
	endtoend.WaitUntil(t, func() error {
		return s.logIn(t.Context(), superuser, "SELECT 1 / count(*) FROM pg_stat_replication WHERE state = 'streaming'")
	})
	rotation := s.createRotation(t, "app")
	rotation.Timeout = &config.Duration{Duration: time.Hour}
	attempt, err := f.openCredential(t, rotation).StartAttempt(t.Context())
	require.NoError(t, err)
	require.NoError(t, finishAttempt(t, attempt))
}

// testStaleLoginCache needs MySQL 9.6, which clears its login cache only if it finds its components.
func (f *fixture) testStaleLoginCache(t *testing.T) {
	s := f.attachServer(t, startServer(t, "mysql", false), "cache").server
	rotation, command := s.createRotation(t, "app"), slices.Clip(s.process.Command)
	s.runStatements(t, "CREATE USER app_b@'10.%'")
	program, err := exec.LookPath("mysqld")
	require.NoError(t, err)
	program, err = filepath.EvalSymlinks(program)
	require.NoError(t, err)
	s.restartProcess(t, append(command, "--plugin-dir="+filepath.Join(program, "../../lib/plugin"))...)
	f.requireRotation(t, f.writeConfig(t, "", rotation), "--all", "--revoke-previous")

	emptyDirectory := filepath.Join(s.directory, "plugins")
	require.NoError(t, os.Mkdir(emptyDirectory, 0o700))
	s.restartProcess(t, append(command, "--plugin-dir="+emptyDirectory)...)
	result := f.runRotator("rotate", f.writeConfig(t, "", rotation), "--all", "--revoke-previous")
	require.Equal(t, 1, result.ExitStatus)
	require.Contains(t, result.Stderr, "keeps replaced passwords in the cache")
	require.EqualValues(t, 4, f.readStatus(t, rotation).Generation)
	require.NoError(t, s.logIn(t.Context(), f.readPublished(t, rotation.Key)))
}
