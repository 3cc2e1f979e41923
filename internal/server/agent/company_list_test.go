package agent_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func (f *fixture) testScanIncludesGrantedScopes(t *testing.T) {
	scanner, id := f.logInSubscriber(t, "scanner")
	f.createReadableNamespace(t, "org1/whole", id)
	putGrant := client.Grant{Grantee: id, Permission: client.PermissionPut}
	_, err := f.session.CreateNamespace(endtoend.NewContext(t), "org1/partial", putGrant)
	require.NoError(t, err)
	_, err = f.session.CreateNamespace(endtoend.NewContext(t), "org1/inner")
	require.NoError(t, err)
	for _, scope := range []string{
		"whole/a/", "partial/a/", "partial/a/b/", "partial/a-key", "partial/absent", "partial/deleted", "inner/key",
	} {
		grant := client.Grant{Grantee: id, Permission: client.PermissionRead}
		_, err := f.session.Grant(endtoend.NewContext(t), "org1/"+scope, grant)
		require.NoError(t, err)
	}
	for _, name := range []string{
		"whole/a/1", "partial/a/1", "partial/a/b/1", "partial/a-key", "partial/deleted", "partial/hidden", "inner/key",
	} {
		endtoend.PutValue(t, f.session, "org1/"+name, nil)
	}
	f.Require(t, 204, "DELETE", "org1/data/partial/deleted", "")
	for _, test := range []struct{ method, query, expected string }{
		{"LIST", "", `["inner/","partial/","whole/"]`},
		{"LIST", "?after=inner/", `["partial/","whole/"]`},
		{"SCAN", "", `["inner/key","partial/a-key","partial/a/1","partial/a/b/1","partial/deleted","whole/a/1"]`},
		{"SCAN", "?after=partial/a-key&limit=1", `["partial/a/1"]`},
		{"SCAN", "?after=partial/a/1&exclude_deleted=true", `["partial/a/b/1","whole/a/1"]`},
	} {
		response := scanner.Require(t, 200, test.method, "org1/metadata/"+test.query, "")
		require.Equal(t, test.expected, response.GetJSON(t, "data.keys"), "%s %s", test.method, test.query)
	}
}
