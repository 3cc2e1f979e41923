package knownbugs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// grantPrefixAfterDelete grants prefix to org2 after a delete there, and returns a time before that delete.
func (f *fixture) grantPrefixAfterDelete(t *testing.T, prefix string) time.Time {
	f.requireSuccess(t, "kv", "put", prefix+"PASSWORD", "value")
	f.requireSuccess(t, "kv", "put", prefix+"deleted", "value")
	secret, err := f.session.Get(endtoend.NewContext(t), prefix+"deleted")
	require.NoError(t, err)
	f.requireSuccess(t, "kv", "delete", prefix+"deleted")
	f.requireSuccess(t, "namespace", "grant", prefix, "org2", "--permission", "read-write")
	return secret.CreatedAt
}

func (f *fixture) testRollbackUndeletesNoUnreadableVersion(t *testing.T) {
	const prefix = "org1/default/undeleted/"
	targetTime := f.grantPrefixAfterDelete(t, prefix).Format(time.RFC3339Nano)
	result := f.RunCommand(1, "kv", "rollback", prefix, "--at", targetTime, timeoutFlag)
	version := f.getMetadata(t, prefix+"deleted").Versions[0]
	require.True(t, version.IsDeleted, "%+v", result)
	require.Equal(t, 1, result.ExitStatus, result.Stderr)

	// A current value that the grantee cannot decrypt stops no other key's rollback.
	f.RequireCommand(1, "kv", "undelete", prefix+"deleted", timeoutFlag)
	correct := f.getMetadata(t, prefix+"PASSWORD").Versions[1]
	f.requireSuccess(t, "kv", "put", prefix+"PASSWORD", "mistake")
	f.RequireCommand(1, "kv", "rollback", prefix, "--at", correct.CreatedAt.Format(time.RFC3339Nano), timeoutFlag)
	endtoend.RequireValue(t, f.session, prefix+"PASSWORD", []byte("value"))
}
