package databases

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/server/rotator"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func getStateKey(rotation config.Rotation) string { return "org1/admin/rotator-state/" + rotation.Key }

func (f *fixture) commitOperations(t *testing.T, operations ...client.Operation) {
	t.Helper()
	_, err := f.session.Commit(endtoend.NewContext(t), operations...)
	require.NoError(t, err)
}

func (f *fixture) readSecret(t *testing.T, key string) client.Secret {
	t.Helper()
	secret, err := f.session.Get(endtoend.NewContext(t), key)
	require.NoError(t, err)
	return secret
}

func (f *fixture) readStatus(t *testing.T, rotation config.Rotation) rotator.Status {
	statuses, err := rotator.ReadStatuses(t.Context(), []*rotator.Credential{f.openCredential(t, rotation)})
	require.NoError(t, err)
	return statuses[0]
}

func (f *fixture) waitForStatus(t *testing.T, rotation config.Rotation, state string, generation uint64) {
	t.Helper()
	endtoend.WaitUntil(t, func() error {
		time.Sleep(200 * time.Millisecond)
		if status := f.readStatus(t, rotation); status.State != state || status.Generation != generation {
			return fmt.Errorf("status is %+v, expected state=%s generation=%d", status, state, generation)
		}
		return nil
	})
}

// requireRefusal requires that `rotator rotate` reports a wrong configuration. expectedStatus is 2 if it has written
// nothing, and 1 otherwise.
func (f *fixture) requireRefusal(t *testing.T, rotation config.Rotation, expectedStatus int, expectedError string) {
	t.Helper()
	readRecordVersion := func() uint64 {
		results, err := f.session.GetMany(endtoend.NewContext(t), getStateKey(rotation))
		require.NoError(t, err)
		return results[0].CurrentVersion
	}
	initialVersion := readRecordVersion()
	result := f.runRotator("rotate", f.writeConfig(t, "", rotation), "--all")
	require.Contains(t, result.Stderr, expectedError)
	require.Contains(t, result.Stderr, "Check the configuration file")
	require.Equal(t, expectedStatus == 1, readRecordVersion() != initialVersion)
	require.Equal(t, expectedStatus, result.ExitStatus)
}

func (f *fixture) testOtherFieldsAreKept(t *testing.T) {
	const otherFields = `"host":"a&b","port":12345678901234567890,"tls":{"mode":null}`
	rotation := buildCommandRotation("fields", "", "")
	initial := "\ufeff{" + otherFields + `, "username": "a", "password": "in-use"}` + "\r\n"
	for _, change := range []client.Operation{
		client.NewPut(rotation.Key, []byte(initial)), client.NewDelete(rotation.Key),
		client.NewPut(rotation.Key, []byte("mistake")),
	} {
		f.commitOperations(t, change)
		expected := fmt.Sprintf(`{"username":"b","password":%q,%s}`, f.rotateOnce(t, rotation).Password, otherFields)
		require.Equal(t, expected, string(f.readSecret(t, rotation.Key).Value))
	}
}

func (f *fixture) testUnknownValueIsRefused(t *testing.T) {
	directory := t.TempDir()
	rotation := buildCommandRotation("unknown", providerScript, directory)
	for _, value := range []string{
		`{"user":"a","password":"in-use"}`, "postgresql://a:in-use@db", `{"username":"b","username":"a"}`,
		`{"username":"a","password":"in-use","url":"postgresql://a:in-use@db"}`,
	} {
		endtoend.PutValue(t, f.session, rotation.Key, []byte(value))
		f.requireRefusal(t, rotation, 2, "rotation[0].key: its value")
		require.Contains(t, f.readStatus(t, rotation).LastError, "rotation[0].key: its value")
	}
	changedFiles, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, changedFiles)
}

func (f *fixture) testPublishedValueNeverExpires(t *testing.T) {
	rotation, lifetime := buildCommandRotation("expiry", "", ""), 30*time.Minute
	f.commitOperations(t, client.NewUpdateMetadata(rotation.Key, client.MetadataUpdate{DeleteVersionAfter: &lifetime}))
	f.rotateOnce(t, rotation)
	require.Zero(t, f.readSecret(t, rotation.Key).DeletionTime)
}

// testRevocationIsSavedDuringLock interrupts a revocation while another attempt, stopped after step, holds the lock.
func (f *fixture) testRevocationIsSavedDuringLock(t *testing.T) {
	for _, step := range []credrotation.Step{credrotation.StepLock, credrotation.StepLogin} {
		rotation := buildCommandRotation("revocation-"+step.String(), "", "")
		rotation.Timeout = &config.Duration{Duration: time.Hour}
		holder := f.runUntilStep(t, rotation, step)
		credentials, results := []*rotator.Credential{f.openCredential(t, rotation)}, make(chan rotator.Result, 1)
		ctx, cancel := context.WithCancel(t.Context())
		go rotator.RotateNow(ctx, credentials, true, func(result rotator.Result) { results <- result })
		endtoend.WaitUntil(t, func() error {
			var record credrotation.Record
			require.NoError(t, json.Unmarshal(f.readSecret(t, getStateKey(rotation)).Value, &record))
			if record.RequiredGeneration == 0 {
				return errors.New("the request is not saved")
			}
			return nil
		})
		cancel()
		require.Error(t, (<-results).Err)
		require.NoError(t, finishAttempt(t, holder))
		startProcess(t, "heptad", "rotator", "--config", f.writeConfig(t, "", rotation))
		f.waitForStatus(t, rotation, "current", 3)
	}
}

// testProgramLosesPassword makes the action test run failureScript until the next action set.
func (f *fixture) testProgramLosesPassword(t *testing.T, failureScript, expectedState string, generation uint64) {
	script := `if [ "$(jq -r .action)" = set ]; then touch "$1"; elif [ ! -e "$1" ]; then ` + failureScript + "; fi"
	markerPath := filepath.Join(t.TempDir(), "is-set")
	rotation := buildCommandRotation("lost-"+expectedState, script, markerPath)
	f.rotateOnce(t, rotation)
	require.NoError(t, os.Remove(markerPath))
	startProcess(t, "heptad", "rotator", "--config", f.writeConfig(t, "", rotation))
	f.waitForStatus(t, rotation, expectedState, generation)
}

func (f engineFixture) testRollbackEndsNoPassword(t *testing.T) {
	rotation := f.server.createRotation(t, "rollback")
	previous := f.rotateOnce(t, rotation)
	previousValue, previousRecord := f.readSecret(t, rotation.Key), f.readSecret(t, getStateKey(rotation))
	current := f.rotateOnce(t, rotation)
	for _, change := range []client.Operation{
		client.NewPut(rotation.Key, previousValue.Value), client.NewDelete(rotation.Key),
		client.NewDelete(getStateKey(rotation)), client.NewPut(getStateKey(rotation), previousRecord.Value),
	} {
		f.commitOperations(t, change)
		require.Equal(t, "due", f.readStatus(t, rotation).State)
		require.Contains(t, []credrotation.Value{previous, current}, f.rotateOnce(t, rotation))
		require.Equal(t, "current", f.readStatus(t, rotation).State)
		require.NoError(t, f.server.logIn(t.Context(), previous))
		require.NoError(t, f.server.logIn(t.Context(), current))
	}
}

func (f engineFixture) testRestoredRecordRevivesNoPassword(t *testing.T) {
	rotation := f.server.createRotation(t, "revived")
	f.rotateOnce(t, rotation)
	attempt := f.runUntilStep(t, rotation, credrotation.StepLogin)
	backup := f.readSecret(t, getStateKey(rotation))
	require.NoError(t, finishAttempt(t, attempt))
	leaked := f.readPublished(t, rotation.Key)
	for range 3 {
		f.rotateOnce(t, rotation)
	}
	endtoend.PutValue(t, f.session, getStateKey(rotation), backup.Value)
	for range 2 {
		require.NoError(t, f.server.logIn(t.Context(), f.rotateOnce(t, rotation)))
		require.Error(t, f.server.logIn(t.Context(), leaked))
	}
}

func (f engineFixture) testDeletedURLKeepsPendingPassword(t *testing.T) {
	rotation := f.createAdministratorRotation(t, "deleted")
	f.runUntilStep(t, rotation, credrotation.StepApply)
	f.commitOperations(t, client.NewDelete(rotation.Key))
	_, err := f.openCredential(t, rotation).StartAttempt(t.Context())
	require.ErrorIs(t, err, client.ErrNotFound)
	require.Equal(t, "failing", f.readStatus(t, rotation).State)
	f.commitOperations(t, client.NewUndelete(rotation.Key))
	require.NoError(t, f.server.logIn(t.Context(), f.rotateOnce(t, rotation)))
}

func (f engineFixture) testRolledBackAdministrators(t *testing.T) {
	rotation := f.createAdministratorRotation(t, "undone_a")
	f.server.createAdministrator(t, credrotation.Value{Username: "undone_b", Password: "unused"})
	rotation.Usernames = []string{"undone_a", "undone_b"}
	initial := f.readSecret(t, rotation.Key)
	for range 3 {
		f.rotateOnce(t, rotation)
	}
	endtoend.PutValue(t, f.session, rotation.Key, initial.Value)
	f.requireRotation(t, f.writeConfig(t, "", rotation), "--all")
	require.NoError(t, f.server.logIn(t.Context(), f.readPublished(t, rotation.Key)))
}

func (f engineFixture) testAdministratorIsNotPublished(t *testing.T) {
	rotation := f.server.createRotation(t, "exposed")
	rotation.ConnectionKey, rotation.Usernames[0] = f.createAdministratorRotation(t, "app_owner").Key, "app_owner"
	f.requireRefusal(t, rotation, 2, `rotation[0].usernames: "app_owner" is the administrator`)
	require.NoError(t, f.server.logIn(t.Context(), f.readPublished(t, rotation.ConnectionKey)))
}

func (f engineFixture) testWrongDatabaseKeepsURL(t *testing.T) {
	rotation := f.createAdministratorRotation(t, "wrong_database")
	rotation.Database = "missing"
	expectedStatus := 1
	if rotation.Engine == "redis" { // The configuration itself is refused.
		expectedStatus = 2
	}
	f.requireRefusal(t, rotation, expectedStatus, "rotation[0].database: ")
	f.requireConfigError(t, rotation, "rotation[0].database: ")
	require.NoError(t, f.server.logIn(t.Context(), f.readPublished(t, rotation.Key)))
}

func (f engineFixture) testSharedUserIsRefused(t *testing.T) {
	rotation, owner := f.server.createRotation(t, "shared"), f.createAdministratorRotation(t, "shared_owner")
	sameUsers, sameAdministrator := rotation, rotation
	sameUsers.Key, sameUsers.ConnectionKey = rotation.Key+"-second", owner.Key
	sameAdministrator.Usernames = []string{"shared_owner", "shared_b"}
	for _, rotations := range [][]config.Rotation{{rotation, sameUsers}, {sameAdministrator, owner}} {
		configPath, expectedError := f.writeConfig(t, "", rotations...), "is also a user of the connection_key "+owner.Key
		result := f.runRotator("rotate", configPath, rotation.Key)
		require.Contains(t, result.Stderr, expectedError)
		require.Equal(t, 2, result.ExitStatus)
		requireStartError(t, configPath, expectedError)
	}
}

func (f engineFixture) testRefusedAdministratorIsReported(t *testing.T) {
	f.startRefusedAdministrator(t)
}

// startRefusedAdministrator starts a rotator, replaces the published password, and requires the state "failing".
func (f engineFixture) startRefusedAdministrator(t *testing.T) (config.Rotation, credrotation.Value) {
	rotation := f.createAdministratorRotation(t, "changed")
	published := f.rotateOnce(t, rotation)
	metricsAddress := porttest.ReserveAddress(t)
	startProcess(t, "heptad", "rotator", "--config", f.writeConfig(t, metricsAddress, rotation))
	waitForPage(t, metricsAddress+"/readyz", "^ok")
	outside := rotation
	outside.Key, outside.ConnectionKey = rotation.Key+"-outside", rotation.Key+"-outside"
	endtoend.PutValue(t, f.session, outside.Key, f.readSecret(t, rotation.Key).Value)
	f.rotateOnce(t, outside)
	f.waitForStatus(t, rotation, "failing", 1)
	return rotation, published
}

// testFullQuota lowers the quota below the usage while the URL is invalid. It uses org2, which no other test does.
func (f *fixture) testFullQuota(t *testing.T) {
	s, owner := startServer(t, "redis", false), &fixture{Cluster: f.Cluster, session: f.OpenSession(1)}
	rotation := s.buildRotation("")
	rotation.Key, rotation.ConnectionKey, rotation.Usernames = "org2/default/redis", "org2/default/redis", nil
	endtoend.PutValue(t, owner.session, rotation.Key, []byte(s.buildURL(s.address, administrator)))
	owner.runUntilStep(t, rotation, credrotation.StepApply)
	for member := range 5 {
		f.RequireCommand(member, "proposal", "quota", "org2", "--max-bytes=1",
			"--timeout", endtoend.OperationTimeout.String())
	}
	for range 15 { // More interruptions than the record has versions.
		owner.runUntilStep(t, rotation, credrotation.StepLock)
	}
	published := owner.rotateOnce(t, rotation)
	attempt, err := owner.openCredential(t, rotation).StartAttempt(t.Context())
	require.NoError(t, err)
	require.ErrorIs(t, finishAttempt(t, attempt), client.ErrQuotaExceeded)
	require.NoError(t, s.logIn(t.Context(), published))
}
