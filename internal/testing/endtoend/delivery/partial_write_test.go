package delivery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (f *fixture) testExitStatusMatchesSavedWrites(t *testing.T) {
	const prefix, grantee = "org1/default/exit-status/", "org1/retired-grantee"
	f.putValue(t, prefix+"key", "value")
	f.requireStatus(t, 0, "workload", "token", "retired-grantee")
	f.requireStatus(t, 0, "workload", "revoke", grantee)
	require.NotContains(t, f.requireStatus(t, 5, "namespace", "grant", prefix, grantee), "may have saved")
	require.EqualValues(t, 1, f.getMetadata(t, prefix+"key").CurrentVersion)

	// The same refusal follows the creation of a namespace.
	path := writeFile(t, `namespaces = ["org1/exit-status"]
[[grant]]
scope = "org1/exit-status"
grantee = "`+grantee+`"
permission = "read"
`)
	require.Contains(t, f.requireStatus(t, 1, "access", "apply", path), "may have saved")
	f.requireStatus(t, 0, "namespace", "show", "org1/exit-status")
}
