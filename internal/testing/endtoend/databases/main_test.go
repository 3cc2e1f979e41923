// Package databases tests `heptad rotator` on a running cluster and on real database servers.
package databases

import (
	"encoding/json"
	"errors"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/server/rotator"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestMain(m *testing.M) { endtoend.RunTests(m) }

type fixture struct {
	*endtoend.Cluster
	session *client.Session
}

func startFixture(t testing.TB) *fixture {
	cluster := endtoend.StartCluster(t, endtoend.Options{})
	f := &fixture{Cluster: cluster, session: cluster.OpenSession(0)}
	_, err := f.session.CreateNamespace(endtoend.NewContext(t), "org1/admin")
	require.NoError(t, err)
	return f
}

// buildRotation returns a rotation of the users NAME_a and NAME_b.
func (s *server) buildRotation(name string) config.Rotation {
	return config.Rotation{
		Key: "org1/default/" + s.name + "/" + name, Engine: s.engine, ConnectionKey: "org1/admin/" + s.name,
		Usernames: []string{name + "_a", name + "_b"}, Period: config.Duration{Duration: time.Hour},
	}
}

// createRotation is buildRotation, and creates the users.
func (s *server) createRotation(t testing.TB, name string) config.Rotation {
	rotation := s.buildRotation(name)
	s.createUsers(t, rotation.Usernames...)
	return rotation
}

// saveConnection makes the rotations of buildRotation reach s at address.
func (f *fixture) saveConnection(t testing.TB, s *server, address string) {
	endtoend.PutValue(t, f.session, "org1/admin/"+s.name, []byte(s.buildURL(address, administrator)+"\n"))
}

func (f *fixture) writeConfig(t testing.TB, metricsAddress string, rotations ...config.Rotation) string {
	path := filepath.Join(t.TempDir(), "rotator.toml")
	settings := config.Rotator{ClientConfig: f.Companies[0].ClientConfigPath, Rotations: rotations}
	settings.MetricsAddress = metricsAddress
	require.NoError(t, config.Save(path, settings))
	return path
}

// openCredential returns the credential of a new rotator in this process.
func (f *fixture) openCredential(t testing.TB, rotation config.Rotation) *rotator.Credential {
	settings, err := config.LoadRotator(f.writeConfig(t, "", rotation))
	require.NoError(t, err)
	instance := rotator.New(settings, f.session, endtoend.OperationTimeout, slog.New(slog.DiscardHandler))
	t.Cleanup(instance.Close)
	credentials, err := instance.SelectCredentials()
	require.NoError(t, err)
	return credentials[0]
}

// runRotator runs a subcommand of `heptad rotator`.
func (f *fixture) runRotator(subcommand, configPath string, arguments ...string) endtoend.CommandResult {
	return f.RunCommand(0, append([]string{"rotator", subcommand, "--config", configPath, "--timeout", endtoend.OperationTimeout.String()}, arguments...)...)
}

func (f *fixture) requireRotation(t testing.TB, configPath string, arguments ...string) {
	t.Helper()
	result := f.runRotator("rotate", configPath, arguments...)
	require.Zero(t, result.ExitStatus, result.Stderr)
}

// readPublished returns the credential in key, which holds JSON or a URL.
func (f *fixture) readPublished(t testing.TB, key string) (value credrotation.Value) {
	t.Helper()
	secret, err := f.session.Get(endtoend.NewContext(t), key)
	require.NoError(t, err)
	if strings.HasPrefix(string(secret.Value), "{") {
		require.NoError(t, json.Unmarshal(secret.Value, &value))
		return value
	}
	connection, err := url.Parse(string(secret.Value))
	require.NoError(t, err)
	value.Username = connection.User.Username()
	value.Password, _ = connection.User.Password()
	return value
}

func startProcess(t testing.TB, command ...string) *devcluster.Process {
	directory := t.TempDir()
	process := &devcluster.Process{Name: command[0], Command: command, LogPath: filepath.Join(directory, "log"), PIDPath: filepath.Join(directory, "pid")}
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		if process.Stop(); t.Failed() {
			t.Logf("%v:\n%s", command, process.ReadLogTail())
		}
	})
	return process
}

func waitForExit(t testing.TB, process *devcluster.Process) {
	endtoend.WaitUntil(t, func() error {
		if process.IsRunning() {
			return errors.New(process.Name + " is still running")
		}
		return nil
	})
}

func readFile(t testing.TB, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}
