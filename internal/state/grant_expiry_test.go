package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestGrantExpiresOnTimeWhileTimersLag(t *testing.T) {
	f := newFixture(t)
	grantee := f.issueKey(1, pki.RoleWorkload, "app")
	for batch := range 3 * maxTimerWorkPerBlock / wire.MaxOperationCount {
		var puts []*wire.Operation
		for index := range wire.MaxOperationCount {
			puts = append(puts, buildPut(fmt.Sprint(testPrefix, batch, "/", index), "value"))
			puts[index].GetPut().ExpiresAtNs = f.now.Add(time.Second).UnixNano()
		}
		f.applyOperations(puts...)
	}
	f.applyOperations(buildCreateScope(testScope), f.buildScopeGrant(testNamespace, grantee.Identity.ID, permissionAny, time.Minute))
	f.putInScope(grantee, testScopedKey)
	for _, query := range []*wire.Query{buildGet(testScopedKey, 0), buildKeyStatusQuery(testScopedKey)} {
		for range 2 { // The second answer comes from the digest cache.
			answer, err := f.machine.ReadDigest(grantee.Identity, query, mvcc.Latest)
			require.NoError(t, err)
			require.Equal(t, f.now.Add(time.Minute).UnixNano(), answer.NextExpiryNs)
		}
	}

	f.now = f.now.Add(time.Minute)
	f.requireWrite(wire.Code_CODE_DENIED, grantee, buildDelete(testScopedKey))
	f.requireRead(wire.Code_CODE_DENIED, grantee, buildGet(testScopedKey, 0))
	_, version := f.putInScope(f.owner, testScopedKey)
	require.Less(t, f.machine.GetNextTimerTime(), f.now.UnixNano(), "the timers do not lag")
	require.EqualValues(t, 2, version)
	actual := f.readAsOwner(buildNamespaceQuery(testScope)).Namespace
	require.Len(t, actual.Recipients, 2)
	require.False(t, actual.DataKeyStatus.IsStale)
}

func TestGrantTimerFollowsRenewalAndFreesQuota(t *testing.T) {
	f := newFixture(t)
	grantee, quotaQuery := f.issueKey(0, pki.RoleWorkload, "app"), &wire.Query{Kind: &wire.Query_Quota{Quota: &wire.QuotaQuery{}}}
	initialBytes := f.readAsOwner(quotaQuery).Quota.ByteCount
	f.applyOperations(f.buildScopeGrant(testNamespace, grantee.Identity.ID, permissionRead, time.Minute))
	f.applyOperations(f.buildScopeGrant(testNamespace, grantee.Identity.ID, permissionRead, time.Hour))
	f.advanceTime(time.Hour - 1)
	f.requireRead(wire.Code_CODE_NOT_FOUND, grantee, buildGet(testKey, 0))
	require.Equal(t, f.now.UnixNano()+1, f.machine.GetNextTimerTime())

	f.now = f.now.Add(1)
	execution, _ := executeAndPersist(t, f.machine, f.buildBlock())
	require.Equal(t, []string{testNamespace}, execution.AccessScopes)
	require.Equal(t, initialBytes, f.readAsOwner(quotaQuery).Quota.ByteCount)
	f.requireRead(wire.Code_CODE_DENIED, grantee, buildGet(testKey, 0))
}
