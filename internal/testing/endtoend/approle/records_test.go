package approle_test

import (
	"crypto/rand"
	"errors"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

const recordNamespace = "org1/heptad-approle-records"

// testUndoCommands checks that an operator's commands for ordinary keys revive no secret ID, share no record, and
// do not revoke the issuers' operator.
func (f *fixture) testUndoCommands(t *testing.T) {
	role := f.createRole(t, client.AppRole{Name: "undone"})
	secretID := f.createSecretID(t, role, client.SecretIDOptions{UseCount: new(int64(1))}).Value
	backupPath := filepath.Join(t.TempDir(), "backup")
	backup := f.RunCommand(0, "backup", "create", backupPath)
	require.Zero(t, backup.ExitStatus, backup.Stderr)
	require.NoError(t, f.tryLogin(t, f.buildLogin(0, role, secretID)))

	pattern := regexp.MustCompile(`spiffe://org1.example/heptad/operator/issuer-approle-\w+`)
	issuerID := pattern.FindString(f.RunCommand(0, "audit").Stdout)
	require.NotEmpty(t, issuerID)

	for _, arguments := range [][]string{
		{"kv", "restore", recordNamespace + "/secret-ids/", "--from-backup", backupPath},
		{"kv", "undelete", recordNamespace + "/hash-key", "--versions", "1"},
		{"namespace", "grant", recordNamespace, "org2"},
		{"namespace", "grant", recordNamespace + "/roles/", "org1/undone", "--permission", "put"},
		{"workload", "revoke", issuerID},
	} {
		result := f.RunCommand(0, arguments...)
		require.NotZero(t, result.ExitStatus, arguments)
		require.Contains(t, result.Stderr, "issuers", arguments)
	}
	require.ErrorIs(t, f.tryLogin(t, f.buildLogin(0, role, secretID)), client.ErrDenied)
}

func (f *fixture) testConcurrentUpdates(t *testing.T) {
	role := f.createRole(t, client.AppRole{Name: "updated", Groups: []string{"administrators"}})
	attemptCount := 0
	updated, err := f.operator.UpdateAppRole(endtoend.NewContext(t), role.Name, func(role *client.AppRole) {
		if attemptCount++; attemptCount == 1 {
			require.Zero(t, f.RunCommand(0, "workload", "role", "update", role.Name, "--group", "").ExitStatus)
		}
		role.TokenTTL = time.Minute
	})
	require.NoError(t, err)
	role.Groups, role.TokenTTL = nil, time.Minute
	require.Equal(t, role, updated)

	_, err = f.operator.UpdateAppRole(endtoend.NewContext(t), role.Name, func(role *client.AppRole) {
		role.RoleID = "new"
	})
	require.ErrorContains(t, err, "another role_id")

	_, err = f.operator.UpdateAppRole(endtoend.NewContext(t), role.Name, func(role *client.AppRole) {
		require.NoError(t, f.operator.DeleteAppRole(endtoend.NewContext(t), role.Name))
	})
	require.ErrorIs(t, err, client.ErrRoleNotFound)
}

// testSecretIDAsAccessor checks the replicas' logs of reads for a secret ID that a caller has passed as an accessor.
func (f *fixture) testSecretIDAsAccessor(t *testing.T) {
	role := f.createRole(t, client.AppRole{Name: "confused"})
	secretID := f.createSecretID(t, role, client.SecretIDOptions{CustomValue: rand.Text()})
	_, err := f.operator.DestroyAccessor(endtoend.NewContext(t), role.Name, secretID.Value)
	require.ErrorIs(t, err, client.ErrNotFound)
	_, err = f.operator.LookUpAccessor(endtoend.NewContext(t), role.Name, secretID.Info.Accessor)
	require.NoError(t, err)
	var reads string
	endtoend.WaitUntil(t, func() error {
		reads = f.RunCommand(0, "audit", "reads", "--prefix", recordNamespace+"/accessors/").Stdout
		if !strings.Contains(reads, secretID.Info.Accessor) {
			return errors.New("no replica has recorded the later read of the accessor")
		}
		return nil
	})
	require.NotContains(t, reads, secretID.Value)
}

func (f *fixture) testRoleDeletionAtFullQuota(t *testing.T) {
	role := f.createRole(t, client.AppRole{Name: "over-quota"})
	secretID := f.createSecretID(t, role, client.SecretIDOptions{})
	setQuota := func(maxBytes string) {
		for member := range f.Genesis.Epoch.GetQuorumSize() {
			result := f.RunCommand(member, "proposal", "quota", "org1", "--max-bytes", maxBytes)
			require.Zero(t, result.ExitStatus, result.Stderr)
		}
	}
	endtoend.PutValue(t, f.operator, "org1/default/large", make([]byte, 65536))
	setQuota("65536")
	defer setQuota("0")
	_, err := f.operator.DestroySecretID(endtoend.NewContext(t), role.Name, secretID.Value)
	require.NoError(t, err)
	err = f.operator.DeleteAppRole(endtoend.NewContext(t), role.Name)
	knownbugtest.ExpectFailure(t, `quota has no room`, func(t require.TestingT) { require.NoError(t, err) })
}
