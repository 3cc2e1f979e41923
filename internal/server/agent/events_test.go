package agent_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const subscribePath = "sys/events/subscribe/"

// dialEvents returns the status of the handshake, and the connection if that is 101.
func dialEvents(t testing.TB, caller agenttest.Caller, target string) (*websocket.Conn, int) {
	options := &websocket.DialOptions{HTTPHeader: http.Header{"X-Vault-Token": {caller.Token}}}
	connection, response, err := websocket.Dial(endtoend.NewContext(t), caller.URL+"/v1/"+subscribePath+target, options)
	require.NotNil(t, response, err)
	if err == nil {
		t.Cleanup(func() { _ = connection.CloseNow() })
	}
	return connection, response.StatusCode
}

func subscribeToEvents(t testing.TB, caller agenttest.Caller, eventType string) *websocket.Conn {
	connection, status := dialEvents(t, caller, eventType+"?json=true")
	require.Equal(t, http.StatusSwitchingProtocols, status)
	return connection
}

func readEvent(t testing.TB, connection *websocket.Conn) agenttest.Response {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*endtoend.OperationTimeout) // New access is found by a poll.
	defer cancel()
	_, body, err := connection.Read(ctx)
	require.NoError(t, err)
	return agenttest.Response{Body: body}
}

// requireEvent compares the type, the path and the current version of the next event.
func requireEvent(t *testing.T, connection *websocket.Conn, expected string) agenttest.Response {
	t.Helper()
	event := readEvent(t, connection)
	require.Equal(t, expected, fmt.Sprint(event.GetString(t, "data.event_type"), " ",
		event.GetString(t, "data.event.metadata.path"), " ", event.GetString(t, "data.event.metadata.current_version")))
	return event
}

func requirePolicyClosure(t *testing.T, connection *websocket.Conn) {
	t.Helper()
	_, _, err := connection.Read(endtoend.NewContext(t))
	require.Equal(t, websocket.StatusPolicyViolation, websocket.CloseStatus(err), "%v", err)
}

// logInSubscriber returns a workload without any grant, and its ID.
func (f *fixture) logInSubscriber(t *testing.T, name string) (agenttest.Caller, string) {
	login := f.WithToken("").Require(t, 200, "POST", jwtLoginPath, f.buildLastingLoginBody(name))
	return f.WithToken(login.GetString(t, "auth.client_token")), login.GetString(t, "auth.metadata.spiffe_id")
}

func (f *fixture) createReadableNamespace(t *testing.T, namespace, grantee string) {
	_, err := f.session.CreateNamespace(endtoend.NewContext(t), namespace, client.Grant{Grantee: grantee, Permission: client.PermissionRead})
	require.NoError(t, err)
}

func (f *fixture) testEvents(t *testing.T) {
	subscriber, id := f.logInSubscriber(t, "events")
	f.createReadableNamespace(t, "org1/events", id)
	all, writes := subscribeToEvents(t, subscriber, "kv*"), subscribeToEvents(t, subscriber, "kv-v2/data-write")
	f.Require(t, 200, "PUT", dataPath+"unreadable", smallWrite)
	for _, test := range []struct{ method, section, body, expected string }{
		{"PUT", "data", `{"data":{"value":"hunter2"}}`, "data-write org1/data/events/a 1"},
		{"PUT", "data", smallWrite, "data-write org1/data/events/a 2"},
		{"DELETE", "data", "", "data-delete org1/data/events/a 2"},
		{"PUT", "delete", `{"versions":[1]}`, "delete org1/delete/events/a 2"},
		{"PUT", "undelete", `{"versions":[1]}`, "undelete org1/undelete/events/a 2"},
		{"PUT", "destroy", `{"versions":[1]}`, "destroy org1/destroy/events/a 2"},
		{"PUT", "metadata", `{"max_versions":5}`, "metadata-write org1/metadata/events/a 2"},
		{"DELETE", "metadata", "", "metadata-delete org1/metadata/events/a 0"},
		{"PUT", "data", smallWrite, "data-write org1/data/events/a 1"},
	} {
		_, err := f.Send(t.Context(), test.method, "org1/"+test.section+"/events/a", test.body)
		require.NoError(t, err)
		event := requireEvent(t, all, "kv-v2/"+test.expected)
		require.NotContains(t, string(event.Body), "hunter2")
		if test.section == "destroy" {
			require.Equal(t, "[1]", event.GetString(t, "data.event.metadata.destroyed_versions"))
		}
	}
	for _, version := range []string{"1", "2", "1"} {
		requireEvent(t, writes, "kv-v2/data-write org1/data/events/a "+version)
	}
	subscriber.Require(t, 204, "PUT", "auth/token/revoke-self", "")
	f.Require(t, 200, "PUT", "org1/data/events/a", smallWrite)
	requirePolicyClosure(t, all)
}

// Within one transaction, the later change is saved before the agent can read the key.
func (f *fixture) testEventsOfReplacedVersions(t *testing.T) {
	const key = "org1/replaced/a"
	subscriber, id := f.logInSubscriber(t, "replaced")
	f.createReadableNamespace(t, "org1/replaced", id)
	endtoend.PutValue(t, f.session, key, nil)
	connection := subscribeToEvents(t, subscriber, "*")
	commitAndRequireEvents := func(first, second client.Operation, expectedEvents ...string) {
		_, err := f.session.Commit(endtoend.NewContext(t), first, second)
		require.NoError(t, err)
		for _, expected := range expectedEvents {
			requireEvent(t, connection, "kv-v2/"+expected)
		}
	}
	commitAndRequireEvents(client.NewDelete(key), client.NewPut(key, nil),
		"data-delete org1/data/replaced/a 1", "data-write org1/data/replaced/a 2")
	commitAndRequireEvents(client.NewPut(key, nil), client.NewDelete(key, 2),
		"data-write org1/data/replaced/a 3", "delete org1/delete/replaced/a 3")
	commitAndRequireEvents(client.NewDelete(key), client.NewPurge(key),
		"data-delete org1/data/replaced/a 0", "metadata-delete org1/metadata/replaced/a 0")
}

func (f *fixture) testNamespaceDeletionEndsSubscription(t *testing.T) {
	f.cluster.RequireCommand(0, "namespace", "create", "org1/retired")
	connection := subscribeToEvents(t, f.Caller, "kv-v2/metadata-delete")
	f.cluster.RequireCommand(0, "namespace", "delete", "org1/retired")
	_, _, err := connection.Read(endtoend.NewContext(t))
	require.Equal(t, websocket.StatusTryAgainLater, websocket.CloseStatus(err), "%v", err)
}

func (f *fixture) testEventsFollowAccess(t *testing.T) {
	subscriber, id := f.logInSubscriber(t, "access")
	_, status := dialEvents(t, subscriber, "*?json=true")
	require.Equal(t, 403, status)
	f.createReadableNamespace(t, "org1/earlier", id)
	connection := subscribeToEvents(t, subscriber, "*")
	f.createReadableNamespace(t, "org1/later", id)
	f.Require(t, 200, "PUT", "org1/data/later/a", smallWrite)
	requireEvent(t, connection, "kv-v2/data-write org1/data/later/a 1")

	revokeAndWrite := func(namespace string) {
		_, err := f.session.RevokeGrant(endtoend.NewContext(t), namespace, id)
		require.NoError(t, err)
		endtoend.PutValue(t, f.session, namespace+"/hidden", nil)
	}
	revokeAndWrite("org1/earlier")
	f.Require(t, 200, "PUT", "org1/data/later/a", smallWrite)
	requireEvent(t, connection, "kv-v2/data-write org1/data/later/a 2")
	revokeAndWrite("org1/later")
	requirePolicyClosure(t, connection)
}

func (f *fixture) testEventsOfGrantedPrefixes(t *testing.T) {
	subscriber, id := f.logInSubscriber(t, "prefixes")
	_, err := f.session.CreateNamespace(endtoend.NewContext(t), "org1/prefixes")
	require.NoError(t, err)
	for _, scope := range []string{"outer/", "outer/inner/", "key"} {
		_, err := f.session.Grant(endtoend.NewContext(t), "org1/prefixes/"+scope, client.Grant{Grantee: id, Permission: client.PermissionRead})
		require.NoError(t, err)
	}
	connection := subscribeToEvents(t, subscriber, "*")
	endtoend.PutValue(t, f.session, "org1/prefixes/key2", nil)
	for _, name := range []string{"outer/inner/a", "key", "outer/a"} {
		endtoend.PutValue(t, f.session, "org1/prefixes/"+name, nil)
		requireEvent(t, connection, "kv-v2/data-write org1/data/prefixes/"+name+" 1")
	}
}

func (f *fixture) testEventsAcrossWiderGrant(t *testing.T) {
	subscriber, id := f.logInSubscriber(t, "wider")
	grant := client.Grant{Grantee: id, Permission: client.PermissionRead}
	_, err := f.session.CreateNamespace(endtoend.NewContext(t), "org1/wider")
	require.NoError(t, err)
	_, err = f.session.Grant(endtoend.NewContext(t), "org1/wider/prefix/", grant)
	require.NoError(t, err)
	connection := subscribeToEvents(t, subscriber, "*")
	putAndRequireEvent := func(name string, version int) {
		endtoend.PutValue(t, f.session, "org1/wider/"+name, nil)
		requireEvent(t, connection, fmt.Sprint("kv-v2/data-write org1/data/wider/", name, " ", version))
	}
	putAndRequireEvent("prefix/a", 1)

	_, err = f.session.Grant(endtoend.NewContext(t), "org1/wider", grant)
	require.NoError(t, err)
	putAndRequireEvent("outside", 1)
	putAndRequireEvent("prefix/a", 2)

	_, err = f.session.RevokeGrant(endtoend.NewContext(t), "org1/wider", id)
	require.NoError(t, err)
	endtoend.PutValue(t, f.session, "org1/wider/outside", nil)
	putAndRequireEvent("prefix/a", 3)
}

func (f *fixture) testRefusedSubscriptions(t *testing.T) {
	f.Require(t, 400, "GET", subscribePath+"kv*?json=true", "")
	for _, target := range []string{"kv*", "kv*?json=maybe", "kv*?json=true&filter=a", "?json=true", "%ff?json=true"} {
		_, status := dialEvents(t, f.Caller, target)
		require.Equal(t, 400, status, target)
	}
	_, status := dialEvents(t, f.WithToken("wrong"), "kv*?json=true")
	require.Equal(t, 403, status)

	subscriber, id := f.logInSubscriber(t, "limit")
	f.createReadableNamespace(t, "org1/limit", id)
	const limit = 256
	for range limit - 1 {
		subscribeToEvents(t, subscriber, "*")
	}
	last := subscribeToEvents(t, subscriber, "*")
	_, status = dialEvents(t, subscriber, "*?json=true")
	require.Equal(t, 429, status)
	require.NoError(t, last.CloseNow())
	endtoend.WaitUntil(t, func() error {
		if _, status := dialEvents(t, subscriber, "*?json=true"); status != http.StatusSwitchingProtocols {
			return fmt.Errorf("status=%d after a subscription has ended", status)
		}
		return nil
	})
}

func (f *fixture) testWatchesAreShared(t *testing.T) {
	const namespaceCount, watchLimit = 256, 1 << 14
	subscriber, id := f.logInSubscriber(t, "controller")
	var change client.AccessChange
	for index := range namespaceCount {
		namespace, grant := fmt.Sprint("org1/team", index), client.Grant{Grantee: id, Permission: client.PermissionRead}
		change.CreateNamespaces = append(change.CreateNamespaces, namespace)
		change.SetGrants = append(change.SetGrants, client.ScopedGrant{Scope: namespace, Grant: grant})
	}
	require.NoError(t, f.session.ChangeAccess(endtoend.NewContext(t), change))
	openCount := 0
	for ; openCount <= watchLimit/namespaceCount; openCount++ {
		if _, status := dialEvents(t, subscriber, "*?json=true"); status != http.StatusSwitchingProtocols {
			require.Equal(t, http.StatusTooManyRequests, status)
			break
		}
	}
	// Subscriptions of earlier tests may still be closing.
	require.Contains(t, []int{watchLimit/namespaceCount - 1, watchLimit / namespaceCount}, openCount)
	other, otherID := f.logInSubscriber(t, "other")
	f.createReadableNamespace(t, "org1/other-subscriber", otherID)
	subscribeToEvents(t, other, "*")
}

func (f *fixture) testStaticCredentials(t *testing.T) {
	agentConfig := f.config
	agentConfig.PollInterval, agentConfig.DatabaseMounts = 10*time.Second, []string{"postgres=org1/default/static"}
	caller := agenttest.StartAgent(t, agentConfig)
	const path = "database/static-creds/static/billing"
	caller.Require(t, 404, "GET", path, "")
	f.Require(t, 200, "PUT", dataPath+"static/billing", smallWrite)
	caller.Require(t, 400, "GET", path, "")
	written := f.Require(t, 200, "PUT", dataPath+"static/billing", `{"data":{"username":"a","password":"p\"w"}}`)
	for _, test := range []struct{ period, expectedLease string }{{"invalid", "10"}, {"1s", "1"}, {"8s", "4"}, {"1h", "10"}} {
		f.Require(t, 204, "PUT", metadataPath+"static/billing", fmt.Sprintf(`{"custom_metadata":{"rotation_period":%q}}`, test.period))
		require.Equal(t, test.expectedLease, caller.Require(t, 200, "GET", dataPath+"static/billing", "").GetJSON(t, "lease_duration"))
	}
	expected := fmt.Sprintf(`{"username":"a","password":"p\"w","rotation_period":3600,"ttl":10,"last_vault_rotation":%s}`, written.GetJSON(t, "data.created_time"))
	require.JSONEq(t, expected, caller.Require(t, 200, "GET", path, "").GetJSON(t, "data"))
	require.JSONEq(t, expected, caller.Require(t, 200, "GET", "postgres/static-creds/billing", "").GetJSON(t, "data"))
	require.Equal(t, "database", caller.Require(t, 200, "GET", "sys/internal/ui/mounts/postgres/static-creds/billing", "").GetString(t, "data.type"))
	caller.Require(t, 400, "GET", "postgres/data/billing", "")

	ttl, err := strconv.Atoi(f.Require(t, 200, "GET", path, "").GetJSON(t, "data.ttl"))
	require.NoError(t, err)
	require.InDelta(t, 3500, ttl, 100, "without a poll interval, ttl is the time until the rotation")
	stranger, _ := f.logInSubscriber(t, "stranger")
	stranger.Require(t, 403, "GET", path, "")
}

// BenchmarkEvents measures the time from the start of writes, in transactions of 500, to their last event.
func BenchmarkEvents(b *testing.B) {
	session, caller := startBenchmarkCluster(b)
	connection := subscribeToEvents(b, caller, "*")
	for _, keyCount := range []int{1, 500, 10_000} {
		b.Run(fmt.Sprint("keys=", keyCount), func(b *testing.B) {
			var puts []client.Operation
			for index := range keyCount {
				puts = append(puts, client.NewPut(fmt.Sprint(nativePrefix, index), nil))
			}
			for b.Loop() {
				b.StopTimer()
				time.Sleep(time.Second) // A watch delivers frequent changes in batches.
				b.StartTimer()
				for batch := range slices.Chunk(puts, 500) {
					_, err := session.Commit(b.Context(), batch...)
					require.NoError(b, err)
				}
				for range 2 * keyCount { // Two mounts have each key.
					readEvent(b, connection)
				}
			}
		})
	}
}

func (f *fixture) testGrantKeepsLastRotationTime(t *testing.T) {
	expected, actual := readRotationTimesAroundGrants(t, f.Caller, f.session)
	require.Equal(t, expected, actual)
}

// readRotationTimesAroundGrants has two first grants copy a value, and requires that a put then changes the time.
func readRotationTimesAroundGrants(
	t *testing.T, caller agenttest.Caller, operator *client.Session,
) (before, after string) {
	readRotationTime := func() string {
		response := caller.Require(t, 200, "GET", "database/static-creds/granted-static/billing", "")
		return response.GetString(t, "data.last_vault_rotation")
	}
	caller.Require(t, 200, "PUT", dataPath+"granted-static/billing", `{"data":{"username":"a","password":"p"}}`)
	before = readRotationTime()
	grant := client.Grant{Grantee: operator.GetID(), Permission: client.PermissionRead}
	for _, scope := range []string{"org1/default/granted-static/", "org1/default/granted-static/billing"} {
		_, err := operator.Grant(endtoend.NewContext(t), scope, grant)
		require.NoError(t, err)
	}
	after = readRotationTime()
	caller.Require(t, 200, "PUT", dataPath+"granted-static/billing", `{"data":{"username":"b","password":"q"}}`)
	require.NotEqual(t, after, readRotationTime())
	return before, after
}
