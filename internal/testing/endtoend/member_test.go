package endtoend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestMemberRotateReplacesKeys(t *testing.T) {
	cluster := StartCluster(t, Options{})
	before := cluster.GetStatus().Members[1]
	require.Contains(t, cluster.RequireCommand(1, "member", "rotate"), "Requested new signing keys for org2")
	cluster.WaitForMembers("new keys", []int{1}, func(_ int, status client.MemberStatus) bool {
		return status.KeyGeneration > before.KeyGeneration && status.ActiveKey != before.ActiveKey
	})
}

func TestRevocationOfLastKeyAndSuspensionAreImmediate(t *testing.T) {
	const target = 6
	cluster := StartCluster(t, Options{})
	session := cluster.OpenSession(0)
	require.Equal(t, 2, cluster.RunCommand(0, "member", "revoke", "no-such-company").ExitStatus)

	// A replica that is down cannot replace its keys, so the second revocation names its last one.
	cluster.KillReplicas(target)
	for range 3 { // The active key, the standby key and the interim keys.
		require.Contains(t, cluster.RequireCommand(0, "member", "revoke", "org7"), "Revoked")
	}
	cluster.WaitForMembers("a member without keys", []int{target}, func(_ int, status client.MemberStatus) bool {
		return status.AwaitsKey && status.ActiveKey == ""
	})

	// The decision needs f+1 = 3 distinct companies.
	for _, member := range []int{0, 0, 1} {
		require.Contains(t, cluster.RequireCommand(member, "member", "suspend", "org7"), "Not in effect yet")
	}
	require.Contains(t, cluster.RequireCommand(2, "member", "suspend", "org7"), "Suspended org7")
	cluster.StartReplicas(target)
	cluster.WaitForMembers("a reachable, suspended replica", []int{target}, func(_ int, status client.MemberStatus) bool {
		return status.IsReachable && status.IsSuspended && !status.IsServing
	})
	saved := PutValue(t, session, "org1/default/key", []byte("value"))
	cluster.KillReplicas(4, 5)
	RequireNoAnswer(t, session, saved.Key)
	cluster.StartReplicas(4, 5)

	for _, member := range []int{0, 1} {
		require.Contains(t, cluster.RequireCommand(member, "member", "lift", "org7", "--json"), `"is_decided": false`)
	}
	require.Contains(t, cluster.RequireCommand(2, "member", "lift", "org7", "--json"), `"is_decided": true`)
	cluster.WaitUntilServing(AllMembers...)
	cluster.KillReplicas(4, 5)
	RequireValue(t, session, saved.Key, saved.Value)
	require.NotEmpty(t, FindSigningKey(PutValue(t, session, saved.Key, saved.Value).Receipt, "org7"))
}
