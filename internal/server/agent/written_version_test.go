package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// testWrittenVersionNeedsNoRead withholds the read grant. A quota, an overload or an outage can fail that read too.
func (f *fixture) testWrittenVersionNeedsNoRead(t *testing.T) {
	const name, path = "write-only", "org1/data/unreadable/key"
	_, err := f.session.CreateNamespace(endtoend.NewContext(t), "org1/unreadable", client.Grant{Grantee: idPrefix + name, Permission: client.PermissionWrite})
	require.NoError(t, err)
	h := f.startWorkloadHost(t)
	h.installCertificate(t, name, time.Hour)
	writer := h.waitForWorkload(t, name)
	for range 2 {
		require.Equal(t, "1", writer.Require(t, 200, "PUT", path, smallWrite).GetJSON(t, "data.version"))
		require.Equal(t, "2", writer.Require(t, 200, "PUT", path, smallWrite).GetJSON(t, "data.version"))
		require.Equal(t, "3", f.Require(t, 200, "PATCH", path, smallWrite).GetJSON(t, "data.version"))
		f.Require(t, 204, "DELETE", "org1/metadata/unreadable/key", "")
	}
}
