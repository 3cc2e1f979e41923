package restore_test

import (
	"fmt"
	"net/http"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// requireOnlyImportedVersionsAreLow imports two versions of a key, and then writes it through the agent.
func (d *drill) requireOnlyImportedVersionsAreLow(session *client.Session, floor uint64) {
	const key, path = "org1/default/imported", "org1/data/default/imported"
	t, ctx := d.t, endtoend.NewContext(d.t)
	_, err := session.Commit(ctx, client.NewPut(key, []byte("one")).WithImportID(1), client.NewPut(key, []byte("two")).WithImportID(2))
	require.NoError(t, err)
	agentConfig := agent.Config{
		ClientConfigPath: d.Companies[0].ClientConfigPath, Timeout: endtoend.OperationTimeout, SettleTimeout: endtoend.OperationTimeout,
	}
	const body = `{"data": {"value": "new"}, "options": {"cas": %d}}`
	caller := agenttest.StartAgent(t, agentConfig)
	for _, method := range []string{http.MethodPut, http.MethodPatch} {
		refusal := caller.Require(t, http.StatusBadRequest, method, path, fmt.Sprintf(body, 2))
		require.Contains(t, string(refusal.Body), "--allow-imported-cas")
	}
	agentConfig.AllowsImportedCAS = true
	written := agenttest.StartAgent(t, agentConfig).Require(t, http.StatusOK, http.MethodPut, path, fmt.Sprintf(body, 2))
	require.Equal(t, fmt.Sprint(floor+3), written.GetJSON(t, "data.version"))

	caller.Require(t, http.StatusBadRequest, http.MethodPut, path, fmt.Sprintf(body, 3))
	caller.Require(t, http.StatusNotFound, http.MethodGet, path+"?version=3", "")
	for version, expected := range map[uint64]string{2: "two", floor + 3: "new"} {
		response := caller.Require(t, http.StatusOK, http.MethodGet, fmt.Sprint(path, "?version=", version), "")
		require.Equal(t, expected, response.GetString(t, "data.data.value"))
		require.Equal(t, fmt.Sprint(version), response.GetJSON(t, "data.metadata.version"))
	}
	metadata := caller.Require(t, http.StatusOK, http.MethodGet, "org1/metadata/default/imported", "")
	require.Equal(t, fmt.Sprint(floor+3), metadata.GetJSON(t, "data.current_version"))
	require.Equal(t, "false", metadata.GetJSON(t, "data.versions.2.destroyed"))
	caller.Require(t, http.StatusOK, http.MethodPut, path, fmt.Sprintf(body, floor+3))
	_, err = session.Commit(ctx, client.NewPurge(key))
	require.NoError(t, err)

	// The first patch of a key with low numbers gets a native one.
	_, err = session.Commit(ctx, client.NewPut(key, []byte("again")).WithImportID(3))
	require.NoError(t, err)
	patched := caller.Require(t, http.StatusOK, http.MethodPatch, path, `{"data": {"value": "patched"}}`)
	latest := caller.Require(t, http.StatusOK, http.MethodGet, path, "")
	require.Equal(t, latest.GetJSON(t, "data.metadata.version"), patched.GetJSON(t, "data.version"))
	_, err = session.Commit(ctx, client.NewPurge(key))
	require.NoError(t, err)
}
