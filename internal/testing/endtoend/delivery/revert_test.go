package delivery

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func (f *fixture) commitOperations(t *testing.T, operations ...client.Operation) {
	t.Helper()
	_, err := f.session.Commit(endtoend.NewContext(t), operations...)
	require.NoError(t, err)
}

func (f *fixture) requireValues(t *testing.T, prefix string, expected map[string]string) {
	t.Helper()
	snapshot, err := f.session.ReadSnapshot(endtoend.NewContext(t), prefix, client.SnapshotOptions{})
	require.NoError(t, err)
	actual := map[string]string{}
	for key, secret := range snapshot.Secrets {
		actual[strings.TrimPrefix(key, prefix)] = string(secret.Value)
	}
	require.Equal(t, expected, actual)
}

func (f *fixture) testRestoreFromBackup(t *testing.T) {
	const name, prefix = "org1/default/restore", "org1/default/restore/"
	buildPut := func(name, value string) client.Operation { return client.NewPut(prefix+name, []byte(value)) }
	expected := map[string]string{"same": "1", "changed": "2", "deleted": "", "purged": "\x00\xff"}
	for _, name := range []string{"large/1", "large/2", "large/3", "large/4", "large/5"} {
		expected[name] = strings.Repeat(name[len(name)-1:], client.MaxValueBytes)
	}
	for name, value := range expected {
		f.putValue(t, prefix+name, value)
	}
	expiryTime, tags := time.Now().Add(time.Hour).UTC().Round(0), map[string]string{"owner": "ann"}
	f.commitOperations(t, client.NewPut(name, []byte("old")), client.NewPut(name+"2/sibling", []byte("old")),
		buildPut("purged", expected["purged"]).WithExpiry(expiryTime), buildPut("hidden", "x"), client.NewDelete(prefix+"hidden"),
		client.NewUpdateMetadata(prefix+"purged", client.MetadataUpdate{CASRequired: new(true), SetCustomMetadata: tags}))
	backupPath := filepath.Join(t.TempDir(), "backup")
	f.createBackup(t, backupPath)
	f.commitOperations(t, client.NewPut(name, []byte("new")), client.NewPut(name+"2/sibling", []byte("new")),
		buildPut("changed", "wrong"), buildPut("new", "3"), client.NewDelete(prefix+"deleted"), client.NewPurge(prefix+"purged"))
	f.requireStatus(t, 0, "kv", "purge", "--recursive", prefix+"large/")
	restoreKeys := func(expectedStatus int, arguments ...string) string {
		return f.requireStatus(t, expectedStatus, append([]string{"kv", "restore", "--from-backup", backupPath}, arguments...)...)
	}

	output := restoreKeys(0, prefix, "--dry-run", "--delete-new")
	require.Contains(t, output, "delete "+prefix+"new\ncreate "+prefix+"purged\n")
	f.requireValues(t, prefix, map[string]string{"same": "1", "changed": "wrong", "new": "3"})
	require.Contains(t, restoreKeys(0, prefix), "7 created, 1 updated, 2 unchanged, 0 skipped, 0 deleted, 1 kept. Versions: 8")
	endtoend.RequireValue(t, f.session, prefix+"new", []byte("3"))
	endtoend.RequireValue(t, f.session, name, []byte("new"))
	require.Contains(t, restoreKeys(0, name, "--delete-new"), "1 deleted, 0 kept. Versions: 1")
	f.requireValues(t, prefix, expected)
	endtoend.RequireValue(t, f.session, name, []byte("old"))
	endtoend.RequireValue(t, f.session, name+"2/sibling", []byte("new"))
	metadata, err := f.session.GetMetadata(endtoend.NewContext(t), prefix+"purged")
	require.NoError(t, err)
	require.Equal(t, []any{true, tags, expiryTime, uint64(3)},
		[]any{metadata.CASRequired, metadata.CustomMetadata, metadata.Versions[0].ExplicitExpiry, metadata.CurrentVersion})

	restoreKeys(3, prefix+"misspelled/", "--delete-new")
	restoreKeys(5, "org2/default")
	content, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	backupPath = writeFile(t, strings.ReplaceAll(string(content), prefix+"purged", prefix+"purgee"))
	restoreKeys(1, prefix)
	f.requireValues(t, prefix, expected)
}

func (f *fixture) testRollbackToTime(t *testing.T) {
	const prefix = "org1/default/rollback/"
	buildPut := func(name, value string) client.Operation { return client.NewPut(prefix+name, []byte(value)) }
	for _, name := range []string{"changed", "deleted", "deleted-and-changed", "destroyed", "pruned", "absent"} {
		f.commitOperations(t, buildPut(name, "older"), buildPut(name, "right"))
	}
	expiryTime := time.Now().Add(2 * time.Second)
	f.commitOperations(t, buildPut("same", "right"), buildPut("expired", "x").WithExpiry(expiryTime), client.NewDelete(prefix+"absent"),
		buildPut("deleted-and-expired", "x").WithExpiry(expiryTime), buildPut("expired-and-deleted", "x").WithExpiry(expiryTime))
	secret, err := f.session.Get(endtoend.NewContext(t), prefix+"same")
	require.NoError(t, err)
	f.commitOperations(t, client.NewDelete(prefix+"deleted-and-expired"))
	time.Sleep(time.Until(expiryTime))
	endtoend.WaitUntil(t, func() error {
		const key = prefix + "expired-and-deleted"
		_, err := f.session.Commit(endtoend.NewContext(t), client.NewValueCondition(key, false), client.NewDelete(key))
		return err
	})
	f.commitOperations(t, client.NewDelete(prefix+"deleted"), client.NewDelete(prefix+"deleted-and-changed"),
		client.NewDestroy(prefix+"destroyed"), client.NewUpdateMetadata(prefix+"pruned", client.MetadataUpdate{MaxVersions: new(uint32(1))}))
	expected := map[string]string{"same": "right"}
	for _, name := range []string{"changed", "deleted-and-changed", "destroyed", "pruned", "absent", "new"} {
		expected[name] = "wrong"
		f.putValue(t, prefix+name, "wrong")
	}
	f.commitOperations(t, client.NewUpdateMetadata(prefix+"changed", client.MetadataUpdate{
		CASRequired: new(true), MaxVersions: new(uint32(2)),
	}))
	rollBackKeys := func(expectedStatus int, arguments ...string) string {
		return f.requireStatus(t, expectedStatus, append([]string{"kv", "rollback", "--at", secret.CreatedAt.Format(time.RFC3339Nano)}, arguments...)...)
	}

	output := rollBackKeys(1, prefix, "--dry-run", "--delete-new")
	require.Contains(t, output, "skip "+prefix+"destroyed: version 2 is destroyed")
	require.Contains(t, output, "skip "+prefix+"pruned: its oldest retained version, 3,")
	f.requireValues(t, prefix, expected)
	rollBackKeys(0, prefix+"changed")
	require.Contains(t, rollBackKeys(0, prefix+"changed"), "1 unchanged")
	expected["changed"] = "right"
	f.requireValues(t, prefix, expected)
	require.Contains(t, rollBackKeys(1, prefix), "keep "+prefix+"expired: its earlier value expired at ")
	expected["deleted"], expected["deleted-and-changed"] = "right", "right"
	f.requireValues(t, prefix, expected)
	require.Regexp(t, `0 created, 0 updated, .* 2 skipped, 2 deleted, .* Versions: 0`, rollBackKeys(1, prefix, "--delete-new"))
	delete(expected, "absent")
	delete(expected, "new")
	f.requireValues(t, prefix, expected)

	rollBackKeys(3, prefix+"misspelled")
	for _, flags := range [][]string{{"--at", "yesterday"}, {"--at", "-1h"}, {"--version", "1"}} {
		rollBackKeys(2, append(flags, prefix)...)
	}
}

func (f *fixture) testPurgeAsksOnTerminal(t *testing.T) {
	const prefix = "org1/default/confirm/"
	for _, test := range []struct {
		flag, input string
		isPurged    bool
	}{{"-r", "\n", false}, {"-r", "no\n", false}, {"-r", "\x04", false}, {"-r", "Y\n", true}, {"-ry", "", true}} {
		f.putValue(t, prefix+"a", "x")
		arguments := addTimeout([]string{"kv", "purge", test.flag, prefix, "--config", f.Companies[0].ClientConfigPath})
		command := exec.CommandContext(endtoend.NewContext(t), "heptad", arguments...)
		terminal, err := pty.Start(command)
		require.NoError(t, err)
		_, err = terminal.WriteString(test.input)
		require.NoError(t, err)
		output, _ := io.ReadAll(terminal) // Linux reports the command's exit as EIO.
		require.Equal(t, test.isPurged, command.Wait() == nil, string(output))
		require.NoError(t, terminal.Close())
		require.Equal(t, test.input != "", strings.Contains(string(output), "remove 1 keys under "+prefix))
		require.Equal(t, test.isPurged, f.requireStatus(t, 0, "kv", "list", prefix) == "")
	}
}

func (f *fixture) testRollbackAtVersionLimit(t *testing.T) {
	const prefix = "org1/default/version-limit/"
	f.commitOperations(t, client.NewPut(prefix+"full", []byte("correct")),
		client.NewPut(prefix+"other", []byte("correct")))
	first, err := f.session.Get(endtoend.NewContext(t), prefix+"full")
	require.NoError(t, err)
	wrongPut := client.NewPut(prefix+"full", []byte("wrong")).WithoutPruning()
	for range 3 {
		f.commitOperations(t, slices.Repeat([]client.Operation{wrongPut}, 333)...)
	}
	f.putValue(t, prefix+"other", "wrong")

	f.requireStatus(t, 1, "kv", "rollback", prefix, "--at", first.CreatedAt.Format(time.RFC3339Nano))
	f.requireValues(t, prefix, map[string]string{"full": "wrong", "other": "correct"})
	_, err = f.session.GetVersion(endtoend.NewContext(t), prefix+"full", first.Version)
	require.NoError(t, err)
}
