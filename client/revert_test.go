package client_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// rollBackTestKey is `kv rollback --at` for testKey.
func (c *testCluster) rollBackTestKey(session *client.Session, targetTime time.Time) (outcome importexport.Outcome) {
	importer := newImporter(session, testKey+"/")
	importer.OnOutcome = func(reported importexport.Outcome) { outcome = reported }
	require.NoError(c.t, importer.RollBack(c.ctx, importexport.Revert{Name: testKey}, targetTime))
	return outcome
}

func TestRollbackWaitsForBulkExpiry(t *testing.T) {
	t.Parallel()
	const keyCount, versionCount = 2, 500
	c := startCluster(t)
	owner, expiryTime := c.openOperator(0), time.Now().Add(30*time.Second)
	// Each expiry rewrites this metadata, so the timers take more blocks than a rollback retries after conflicts.
	update := client.MetadataUpdate{SetCustomMetadata: map[string]string{}}
	for index := range wire.MaxMetadataEntryCount {
		update.SetCustomMetadata[strconv.Itoa(index)] = strings.Repeat("x", wire.MaxMetadataValueBytes)
	}
	for index := range keyCount {
		key := "org1/default/bulk/" + strconv.Itoa(index)
		put := client.NewPut(key, nil).WithExpiry(expiryTime).WithoutPruning()
		puts := slices.Repeat([]client.Operation{put}, versionCount)
		c.requireWritten(owner.Commit(c.ctx, append(puts, client.NewUpdateMetadata(key, update))...))
	}
	c.requirePut(owner, "correct")
	targetTime := c.requireValue(owner, "correct").CreatedAt
	c.requireWritten(owner.Commit(c.ctx, client.NewPut(testKey, nil).WithExpiry(expiryTime.Add(time.Nanosecond))))
	require.NoError(t, c.ExecuteBlockAt(expiryTime.Add(time.Millisecond)))

	c.rollBackTestKey(owner, targetTime)
	c.requireValue(owner, "correct")
}

// deleteValueBeforeSwitch returns a version with a lifetime of an hour, whose key now has laterLifetime.
func (c *testCluster) deleteValueBeforeSwitch(owner *client.Session, laterLifetime time.Duration) client.Secret {
	c.selectRules(rules.Base)
	c.requireWritten(owner.UpdateMetadata(c.ctx, testKey, client.MetadataUpdate{DeleteVersionAfter: new(time.Hour)}))
	c.requirePut(owner, "value")
	secret := c.requireValue(owner, "value")
	c.requireWritten(owner.Commit(c.ctx, client.NewDelete(testKey),
		client.NewUpdateMetadata(testKey, client.MetadataUpdate{DeleteVersionAfter: &laterLifetime})))
	return secret
}

func TestRollbackKeepsExpiryOfVersionDeletedBeforeSwitch(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner := c.openOperator(0)
	secret := c.deleteValueBeforeSwitch(owner, time.Hour)
	c.rollBackTestKey(owner, secret.CreatedAt)
	require.Equal(t, secret.DeletionTime, c.requireValue(owner, "value").DeletionTime)

	secret = c.deleteValueBeforeSwitch(owner, 2*time.Hour)
	c.rollBackTestKey(owner, secret.CreatedAt)
	actual := c.requireValue(owner, "value").DeletionTime
	require.WithinRange(t, actual, secret.DeletionTime, secret.DeletionTime.Add(time.Hour))
	knownbugtest.ExpectFailure(t, `^Not equal: expected: time`, func(t require.TestingT) {
		require.Equal(t, secret.DeletionTime, actual)
	})
}

func TestRollbackReportsNoEstimateAsExpiryTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner := c.openOperator(0)
	outcome := c.rollBackTestKey(owner, c.deleteValueBeforeSwitch(owner, 0).CreatedAt)
	require.Equal(t, importexport.ActionSkip, outcome.Action)
	require.ErrorContains(t, outcome.Err, "may have expired")
}

func TestRollbackKeepsExpiryOfCopyDeletedBeforeSwitch(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.selectRules(rules.Base)
	owner := c.openOperator(0)
	c.requireWritten(owner.UpdateMetadata(c.ctx, testKey, client.MetadataUpdate{DeleteVersionAfter: new(time.Hour)}))
	c.requirePut(owner, "value")
	c.requireWritten(owner.Grant(c.ctx, testKey, buildGrants(1)...))
	copied := c.requireValue(owner, "value")
	for _, versions := range [][]uint64{{copied.Version}, {copied.Version - 1, copied.Version}} {
		c.requireWritten(owner.Delete(c.ctx, testKey, versions...))
		c.rollBackTestKey(owner, copied.CreatedAt)
		require.Equal(t, copied.DeletionTime, c.requireValue(owner, "value").DeletionTime, versions)
	}
}
