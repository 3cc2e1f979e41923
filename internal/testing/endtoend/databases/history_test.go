package databases

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/server/rotator"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// prepareRollback returns the operations that return the key and the record of rotation to their current values.
func (f *fixture) prepareRollback(t *testing.T, rotation config.Rotation) (operations []client.Operation) {
	for _, key := range []string{rotation.Key, getStateKey(rotation)} {
		operations = append(operations, client.NewPut(key, f.readSecret(t, key).Value))
	}
	return operations
}

func (f *fixture) testRolledBackPendingPassword(t *testing.T) {
	rotation := buildCommandRotation("rolled-back", providerScript, t.TempDir())
	f.rotateOnce(t, rotation)
	f.runUntilStep(t, rotation, credrotation.StepLock)
	rollback := f.prepareRollback(t, rotation)
	current := f.rotateOnce(t, rotation)
	f.commitOperations(t, rollback...)
	require.Equal(t, current, f.rotateOnce(t, rotation))
	require.Equal(t, "current", f.readStatus(t, rotation).State)
}

func (f *fixture) testOutageEndsNoPassword(t *testing.T) {
	directory := t.TempDir()
	rotation := buildCommandRotation("inconclusive", providerScript, directory)
	outagePath := filepath.Join(directory, "outage")
	current := f.rotateOnce(t, rotation)
	f.commitOperations(t, client.NewDelete(rotation.Key))
	require.NoError(t, os.WriteFile(outagePath, nil, 0o600))
	_, err := f.openCredential(t, rotation).StartAttempt(t.Context())
	require.ErrorContains(t, err, "action test: outage for (redacted)")
	require.NoError(t, os.Remove(outagePath))
	require.Equal(t, current, f.rotateOnce(t, rotation))
}

func (f *fixture) testDeleteKeepsEditedFields(t *testing.T) {
	rotation := buildCommandRotation("edited", "", "")
	endtoend.PutValue(t, f.session, rotation.Key, []byte(`{"username":"a","password":"in-use","host":"old.example"}`))
	f.rotateOnce(t, rotation)
	edited := strings.Replace(string(f.readSecret(t, rotation.Key).Value), "old.example", "new.example", 1)
	endtoend.PutValue(t, f.session, rotation.Key, []byte(edited))
	deletedVersion := f.readSecret(t, rotation.Key).Version
	f.commitOperations(t, client.NewDelete(rotation.Key))
	f.rotateOnce(t, rotation)
	require.Equal(t, edited, string(f.readSecret(t, rotation.Key).Value))
	_, err := f.session.GetVersion(endtoend.NewContext(t), rotation.Key, deletedVersion)
	require.ErrorIs(t, err, client.ErrNotFound)
}

func (f *fixture) testDeletedValueStaysUnreadable(t *testing.T) {
	require.False(t, f.isUndeletedBeforePublication(t))
}

// isUndeletedBeforePublication deletes a rotated key, and has a rotator publish it again.
func (f *fixture) isUndeletedBeforePublication(t *testing.T) bool {
	rotation := buildCommandRotation("stays-deleted", "", "")
	f.rotateOnce(t, rotation)
	f.commitOperations(t, client.NewDelete(rotation.Key))
	watcher, err := f.session.Watch(endtoend.NewContext(t), rotation.Key, client.WatchOptions{})
	require.NoError(t, err)
	defer watcher.Close()
	f.rotateOnce(t, rotation)
	// The deleted value is readable if a write before the publication undeletes it.
	var changes []client.Change
	isPut := func(change client.Change) bool { return change.Kind == client.ChangePut }
	for !slices.ContainsFunc(changes, isPut) {
		batch, err := watcher.Next(endtoend.NewContext(t))
		require.NoError(t, err)
		changes = append(changes, batch...)
	}
	publication := changes[slices.IndexFunc(changes, isPut)]
	return slices.ContainsFunc(changes, func(change client.Change) bool {
		return change.Kind == client.ChangeUndelete && change.Sequence < publication.Sequence
	})
}

func (f *fixture) testDeletedRecordIsRecovered(t *testing.T) {
	rotation := buildCommandRotation("deleted-record", providerScript, t.TempDir())
	stateKey := getStateKey(rotation)
	endtoend.PutValue(t, f.session, stateKey, []byte("no record"))
	f.commitOperations(t, client.NewDelete(stateKey))
	current := f.rotateOnce(t, rotation)
	f.commitOperations(t, client.NewDelete(rotation.Key), client.NewDelete(stateKey))
	require.Equal(t, current, f.rotateOnce(t, rotation))

	f.editRecord(t, rotation, func(record *credrotation.Record) {
		record.Version++
		record.AddRequest(3, true)
	})
	f.commitOperations(t, client.NewDelete(stateKey))
	f.rotateOnce(t, rotation)
	f.rotateOnce(t, rotation)
	require.EqualValues(t, 3, f.readStatus(t, rotation).Generation)
}

// testChangedRecordKeepsRevocation changes a record that has a saved revocation, before any rotator reads it.
func (f *fixture) testChangedRecordKeepsRevocation(t *testing.T) {
	tests := map[string]func(*testing.T){}
	for _, changes := range []string{
		"delete,rollback", "overwrite,rollback", "overwrite,delete", "rollback,delete,rollback",
		"delete,overwrite,delete", "delete,rollback,delete", "object,object", "object,object,delete", "object,null,rollback",
	} {
		tests[changes] = func(t *testing.T) {
			rotation := buildCommandRotation(strings.ReplaceAll(changes, ",", "-"), "", "")
			f.rotateOnce(t, rotation)
			stateKey := getStateKey(rotation)
			operations := map[string]client.Operation{
				"delete": client.NewDelete(stateKey), "overwrite": client.NewPut(stateKey, []byte("no record")),
				"rollback": client.NewPut(stateKey, f.readSecret(t, stateKey).Value),
				"object":   client.NewPut(stateKey, []byte(`{"note":"no record"}`)),
				"null":     client.NewPut(stateKey, []byte("null")),
			}
			f.editRecord(t, rotation, func(record *credrotation.Record) {
				record.Version++
				record.AddRequest(3, true)
			})
			for change := range strings.SplitSeq(changes, ",") {
				f.commitOperations(t, operations[change])
			}
			record := f.runUntilStep(t, rotation, credrotation.StepPublish).LockedRecord
			require.True(t, record.IsRevoking)
			require.EqualValues(t, 3, record.RequiredGeneration)
		}
	}
	runSubtests(t, tests)
}

func (f *fixture) testEarlierReleasesLockAfterDelete(t *testing.T) {
	rotation := buildCommandRotation("earlier-lock", "", "")
	f.rotateOnce(t, rotation)
	f.commitOperations(t, client.NewDelete(getStateKey(rotation)))
	lock := `{"generation":0,"pending_username":"b","pending_password":"applied","is_locked":true}`
	endtoend.PutValue(t, f.session, getStateKey(rotation), []byte(lock))
	attempt, err := f.openCredential(t, rotation).StartAttempt(t.Context())
	require.NoError(t, err)
	require.Zero(t, attempt.LockedRecord.Generation)
}

func (f *fixture) testRollbackToEarlierReleasesFirstLock(t *testing.T) {
	rotation := buildCommandRotation("first-lock", "", "")
	stateKey := getStateKey(rotation)
	lock := []byte(`{"generation":0,"pending_username":"b","pending_password":"first","is_locked":true}`)
	endtoend.PutValue(t, f.session, stateKey, lock)
	f.rotateOnce(t, rotation)
	f.editRecord(t, rotation, func(record *credrotation.Record) {
		record.Version++
		record.AddRequest(3, true)
	})
	f.commitOperations(t, client.NewDelete(stateKey))
	endtoend.PutValue(t, f.session, stateKey, lock)
	record := f.runUntilStep(t, rotation, credrotation.StepPublish).LockedRecord
	require.True(t, record.IsRevoking)
	require.EqualValues(t, 3, record.RequiredGeneration)
}

// testDiscardedRecordRepeatsNoRotation purges the record during a command's login test, before its first write.
func (f *fixture) testDiscardedRecordRepeatsNoRotation(t *testing.T) {
	directory := t.TempDir()
	script := `cd "$1"; if [ -e pause ]; then touch paused; while [ -e pause ]; do sleep 0.05; done; fi`
	rotation, pausePath := buildCommandRotation("discarded", script, directory), filepath.Join(directory, "pause")
	for range 3 {
		f.rotateOnce(t, rotation)
	}
	f.commitOperations(t, client.NewPut(getStateKey(rotation), f.readSecret(t, getStateKey(rotation)).Value))
	require.NoError(t, os.WriteFile(pausePath, nil, 0o600))
	credentials, results := []*rotator.Credential{f.openCredential(t, rotation)}, make(chan rotator.Result, 1)
	go rotator.RotateNow(t.Context(), credentials, false, func(result rotator.Result) { results <- result })
	endtoend.WaitUntil(t, func() error { _, err := os.Stat(pausePath + "d"); return err })
	f.commitOperations(t, client.NewPurge(getStateKey(rotation)))
	require.NoError(t, os.Remove(pausePath))
	require.NoError(t, (<-results).Err)
	require.EqualValues(t, 4, f.readSecret(t, rotation.Key).Version)
}

// testRolledBackRecordIsRotated rolls a destroyed record back during a command's login test, before its first write.
func (f *fixture) testRolledBackRecordIsRotated(t *testing.T) {
	directory := t.TempDir()
	script := `cd "$1"; if [ -e pause ]; then touch paused; while [ -e pause ]; do sleep 0.05; done; fi`
	rotation, pausePath := buildCommandRotation("old-record", script, directory), filepath.Join(directory, "pause")
	f.rotateOnce(t, rotation)
	earlier := f.readSecret(t, getStateKey(rotation))
	previous := f.rotateOnce(t, rotation)
	f.commitOperations(t, client.NewDestroy(getStateKey(rotation), f.readSecret(t, getStateKey(rotation)).Version))
	require.NoError(t, os.WriteFile(pausePath, nil, 0o600))
	credentials, results := []*rotator.Credential{f.openCredential(t, rotation)}, make(chan rotator.Result, 1)
	go rotator.RotateNow(t.Context(), credentials, false, func(result rotator.Result) { results <- result })
	endtoend.WaitUntil(t, func() error { _, err := os.Stat(pausePath + "d"); return err })
	f.commitOperations(t, client.NewPut(getStateKey(rotation), earlier.Value))
	require.NoError(t, os.Remove(pausePath))
	require.NoError(t, (<-results).Err)
	published := f.readSecret(t, rotation.Key)
	require.EqualValues(t, 3, published.Version)
	require.NotContains(t, string(published.Value), previous.Password)
	require.NotContains(t, string(published.Value), readPublishedPassword(t, earlier.Value))
}

func readPublishedPassword(t *testing.T, encodedRecord []byte) string {
	var record credrotation.Record
	require.NoError(t, json.Unmarshal(encodedRecord, &record))
	return record.PublishedPassword
}

// editRecord saves the record of rotation after edit has changed it.
func (f *fixture) editRecord(t *testing.T, rotation config.Rotation, edit func(*credrotation.Record)) {
	var record credrotation.Record
	require.NoError(t, json.Unmarshal(f.readSecret(t, getStateKey(rotation)).Value, &record))
	edit(&record)
	value, err := json.Marshal(record)
	require.NoError(t, err)
	endtoend.PutValue(t, f.session, getStateKey(rotation), value)
}

func (f *fixture) testDeleteWithEarlierReleasesRecord(t *testing.T) {
	directory := t.TempDir()
	rotation, outagePath := buildCommandRotation("earlier-record", providerScript, directory), directory+"/outage"
	current := f.rotateOnce(t, rotation)
	f.editRecord(t, rotation, func(record *credrotation.Record) { record.Version, record.PublishedPassword = 0, "" })
	f.commitOperations(t, client.NewDelete(rotation.Key))
	require.NoError(t, os.WriteFile(outagePath, nil, 0o600))
	_, err := f.openCredential(t, rotation).StartAttempt(t.Context())
	require.ErrorContains(t, err, "action test: outage for (redacted)")
	_, err = f.session.Get(endtoend.NewContext(t), rotation.Key)
	require.ErrorIs(t, err, client.ErrNotFound)
	require.NoError(t, os.Remove(outagePath))
	require.Equal(t, current, f.rotateOnce(t, rotation))
}

func (f *fixture) testDestroyedValueIsRotated(t *testing.T) {
	rotation := buildCommandRotation("destroyed", providerScript, t.TempDir())
	leaked := f.rotateOnce(t, rotation)
	for _, removal := range []client.Operation{client.NewDestroy(rotation.Key, 1), client.NewPurge(rotation.Key)} {
		f.commitOperations(t, removal)
		require.Equal(t, "due", f.readStatus(t, rotation).State)
		current := f.rotateOnce(t, rotation)
		require.NotEqual(t, leaked.Username, current.Username)
		require.Equal(t, "current", f.readStatus(t, rotation).State)
		leaked = current
	}
}

// testRolledBackNamespace rolls an administrator's URL and record back, also to a time without a record.
func (f engineFixture) testRolledBackNamespace(t *testing.T) {
	for userCount := 1; userCount <= 2; userCount++ {
		name := fmt.Sprint("namespace", userCount)
		rotation := f.createAdministratorRotation(t, name)
		if userCount == 2 {
			rotation.Usernames = []string{name, name + "_b"}
			f.server.createAdministrator(t, credrotation.Value{Username: name + "_b", Password: "unused"})
		}
		initial := client.NewPut(rotation.Key, f.readSecret(t, rotation.Key).Value)
		f.rotateOnce(t, rotation)
		for _, rollback := range [][]client.Operation{
			f.prepareRollback(t, rotation), {initial, client.NewDelete(getStateKey(rotation))},
		} {
			for range userCount {
				f.rotateOnce(t, rotation)
			}
			f.commitOperations(t, rollback...)
			require.Equal(t, "due", f.readStatus(t, rotation).State)
			require.NoError(t, f.server.logIn(t.Context(), f.rotateOnce(t, rotation)))
		}
	}
}
