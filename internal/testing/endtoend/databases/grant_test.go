package databases

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/rotator"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func (f *fixture) testGrantKeepsPeriod(t *testing.T) {
	rotation := buildCommandRotation("granted/password", "", "")
	configPath := f.writeConfig(t, "", rotation)
	f.requireRotation(t, configPath, "--all")
	readStatuses := func() (statuses []rotator.Status) {
		require.NoError(t, json.Unmarshal([]byte(f.runRotator("status", configPath, "--json").Stdout), &statuses))
		return statuses
	}
	expected := readStatuses()
	require.NotZero(t, expected[0].RotatedAt)
	grant := client.Grant{Grantee: f.session.GetID(), Permission: client.PermissionRead}
	for _, scope := range []string{"org1/default/granted/", rotation.Key} {
		_, err := f.session.Grant(endtoend.NewContext(t), scope, grant)
		require.NoError(t, err)
		require.Equal(t, expected, readStatuses(), scope)
	}
}
