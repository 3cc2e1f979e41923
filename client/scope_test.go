package client_test

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/accessfile"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	scopeNamespace = "org1/default"
	testScope      = scopeNamespace + "/pay/"
)

func grantTo(grantee *client.Session, permission client.Permission) client.Grant {
	return client.Grant{Grantee: grantee.GetID(), Permission: permission}
}

// putNames stores each key's name as its value, in one transaction.
func (c *testCluster) putNames(writer *client.Session, keys ...string) {
	c.t.Helper()
	var puts []client.Operation
	for _, key := range keys {
		puts = append(puts, client.NewPut(key, []byte(key)))
	}
	c.requireWritten(writer.Commit(c.ctx, puts...))
}

func (c *testCluster) requireNames(reader *client.Session, keys ...string) {
	c.t.Helper()
	for _, key := range keys {
		secret, err := reader.Get(c.ctx, key)
		require.NoError(c.t, err)
		require.Equal(c.t, key, string(secret.Value))
	}
}

func TestPrefixGranteeUsesOnlyItsPrefix(t *testing.T) {
	c := startCluster(t)
	owner, grantee := c.openOperator(0), c.openWorkload(1)
	outsideKeys := []string{scopeNamespace + "/pay", scopeNamespace + "/pay2/db"}
	c.putNames(owner, append(outsideKeys, testScope+"db")...)
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(grantee, client.PermissionReadWrite)))

	c.putNames(grantee, testScope+"a", testScope+"b/c")
	c.putNames(owner, outsideKeys[0], testScope+"d")
	snapshot, err := grantee.ReadSnapshot(c.ctx, testScope, client.SnapshotOptions{})
	require.NoError(t, err)
	require.Len(t, snapshot.Secrets, 4)
	for _, reader := range []*client.Session{owner, grantee, c.openWorkload(1)} {
		c.requireNames(reader, testScope+"a", testScope+"b/c", testScope+"d", testScope+"db")
	}
	_, err = grantee.GetVersion(c.ctx, testScope+"db", 1)
	require.ErrorIs(t, err, client.ErrDenied)
	_, err = grantee.ListPage(c.ctx, scopeNamespace, client.ListOptions{})
	require.ErrorIs(t, err, client.ErrDenied)
	for _, key := range outsideKeys {
		_, err = grantee.Get(c.ctx, key)
		require.ErrorIs(t, err, client.ErrDenied)
		result, err := grantee.Commit(c.ctx, client.NewPut(testScope+"a", nil), client.NewPut(key, nil))
		require.ErrorIs(t, err, client.ErrDenied)
		require.Equal(t, 1, result.FailedOperationIndex)
	}
}

func TestOuterGrantAndUnblockGiveCompanyTheKeysOfInnerScopes(t *testing.T) {
	c := startCluster(t)
	administrator, inner, outer := c.openWorkload(0), c.openWorkload(1), c.openWorkload(2)
	c.requireWritten(c.openOperator(0).Grant(c.ctx, scopeNamespace, grantTo(administrator, client.PermissionAdmin)))
	keys := []string{testScope + "db", testScope + "cards/visa", testScope + "other"}
	c.putNames(administrator, keys...)
	c.requireWritten(administrator.Grant(c.ctx, keys[0], grantTo(inner, client.PermissionRead)))
	c.requireWritten(administrator.Grant(c.ctx, testScope+"cards/", grantTo(inner, client.PermissionRead)))
	c.requireWritten(administrator.Grant(c.ctx, testScope, grantTo(outer, client.PermissionRead)))
	c.requireNames(outer, keys...)
	c.requireNames(inner, keys[:2]...)

	c.requireWritten(administrator.BlockIdentity(c.ctx, scopeNamespace, outer.GetID()))
	c.putNames(administrator, keys...)
	c.requireWritten(administrator.UnblockIdentity(c.ctx, scopeNamespace, outer.GetID()))
	c.requireNames(outer, keys...)
}

func TestFirstGrantOnPrefixKeepsVersionsExpiriesAndDeletions(t *testing.T) {
	c := startCluster(t)
	owner, grantee := c.openOperator(0), c.openWorkload(0)
	largeValue := bytes.Repeat([]byte{1}, client.MaxValueBytes)
	settings := client.MetadataUpdate{MaxVersions: new(uint32(1)), CASRequired: new(true), DeleteVersionAfter: new(time.Hour)}
	c.requireWritten(owner.Commit(c.ctx,
		client.NewPut(testScope+"explicit", nil).WithExpiry(time.Now().Add(time.Minute)),
		client.NewPut(testScope+"permanent", nil), client.NewUpdateMetadata(testScope+"permanent", settings),
		client.NewUpdateMetadata(testScope+"default", settings), client.NewPut(testScope+"default", nil).WithExpectedVersion(0),
		client.NewPut(testScope+"deleted", nil), client.NewDelete(testScope+"deleted")))
	for index := range 5 {
		c.requireWritten(owner.Put(c.ctx, fmt.Sprint(testScope, "large", index), largeValue))
	}
	before, err := owner.ReadSnapshot(c.ctx, testScope, client.SnapshotOptions{})
	require.NoError(t, err)
	for range 2 { // The second grant saves no value again.
		c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(grantee, client.PermissionRead)))
	}

	after, err := grantee.ReadSnapshot(c.ctx, testScope, client.SnapshotOptions{})
	require.NoError(t, err)
	require.Len(t, after.Secrets, len(before.Secrets))
	for key, expected := range before.Secrets {
		actual := after.Secrets[key]
		require.True(t, bytes.Equal(expected.Value, actual.Value), key)
		require.EqualValues(t, 2, actual.Version, key)
		require.Equal(t, expected.DeletionTime, actual.DeletionTime, key)
		require.Equal(t, expected.ExplicitExpiry, actual.ExplicitExpiry, key)
		_, err = owner.GetVersion(c.ctx, key, 1)
		require.NoError(t, err)
	}
}

func TestGrantsBesideWriterLoseNoWrite(t *testing.T) {
	c := startCluster(t)
	owner, writer, grantee := c.openOperator(0), c.openOperator(0), c.openWorkload(1)
	const key = testScope + "a/b/c/counter"
	var grants errgroup.Group
	done := make(chan struct{})
	grants.Go(func() error {
		defer close(done)
		for _, scope := range []string{testScope, testScope + "a/", testScope + "a/b/", testScope + "a/b/c/", key} {
			if _, err := owner.Grant(c.ctx, scope, grantTo(grantee, client.PermissionRead)); err != nil {
				return err
			}
		}
		return nil
	})
	for count, isDone := 0, false; !isDone; count++ {
		select {
		case <-done:
			isDone = true
		default:
		}
		c.requireWritten(writer.Put(c.ctx, key, []byte(strconv.Itoa(count))))
		secret, err := writer.Get(c.ctx, key)
		require.NoError(t, err)
		require.Equal(t, strconv.Itoa(count), string(secret.Value))
		c.requireWritten(writer.Purge(c.ctx, key))
		_, err = writer.Get(c.ctx, key)
		require.ErrorIs(t, err, client.ErrNotFound)
	}
	require.NoError(t, grants.Wait())
}

func TestChangeAccessIsIdempotentAndValidatesFirst(t *testing.T) {
	c := startCluster(t)
	owner, grantee := c.openOperator(0), c.openWorkload(1)
	c.putNames(owner, testScope+"db")
	c.requireWritten(owner.Grant(c.ctx, scopeNamespace, grantTo(grantee, client.PermissionRead)))
	expiring := client.Grant{Grantee: "spiffe://org1.example/a", Permission: client.PermissionAudit, ExpiryTime: time.Now().Add(time.Hour).UTC()}
	change := client.AccessChange{
		CreateNamespaces: []string{scopeNamespace, "org1/team"},
		SetGrants:        []client.ScopedGrant{{Scope: "org1/", Grant: expiring}, {Scope: testScope, Grant: grantTo(grantee, client.PermissionRead)}},
		RemoveGrants:     []client.ScopedGrant{{Scope: scopeNamespace + "/", Grant: client.Grant{Grantee: grantee.GetID()}}},
	}
	for index := range 300 {
		grant := client.Grant{Grantee: fmt.Sprint("spiffe://org1.example/", index), Permission: client.PermissionReadPut}
		change.SetGrants = append(change.SetGrants, client.ScopedGrant{Scope: fmt.Sprintf("org1/team/%03d/", index), Grant: grant})
	}
	invalid := change
	invalid.RemoveGrants = []client.ScopedGrant{{Scope: "org1//"}}
	require.ErrorIs(t, owner.ChangeAccess(c.ctx, invalid), client.ErrInvalid)
	_, err := owner.GetNamespace(c.ctx, "org1/team")
	require.ErrorIs(t, err, client.ErrNotFound)

	for range 2 {
		require.NoError(t, owner.ChangeAccess(c.ctx, change))
		actual, err := owner.ListGrants(c.ctx, client.GrantFilter{})
		require.NoError(t, err)
		require.Equal(t, change.SetGrants, actual)
	}
	c.requireNames(grantee, testScope+"db")

	c.putNames(owner, "org1/team/007/a")
	_, err = owner.DeleteNamespace(c.ctx, "org1/team")
	require.ErrorIs(t, err, client.ErrConflict)
	remaining, err := owner.ListGrants(c.ctx, client.GrantFilter{Scope: "org1/team"})
	require.NoError(t, err)
	require.Len(t, remaining, 300)
	c.requireWritten(owner.Purge(c.ctx, "org1/team/007/a"))
	c.requireWritten(owner.DeleteNamespace(c.ctx, "org1/team"))
}

func TestCachedDataKeyOfDeletedNamespaceIsNotReused(t *testing.T) {
	c := startCluster(t)
	const namespace, key = "org1/team", "org1/team/a"
	sessions := []*client.Session{c.openOperator(0), c.openOperator(0)}
	for index, first := range sessions {
		c.requireWritten(first.CreateNamespace(c.ctx, namespace))
		require.NoError(t, first.Prefetch(c.ctx, namespace))
		c.requireWritten(first.Grant(c.ctx, namespace, client.Grant{Grantee: "spiffe://org2.example/", Permission: client.PermissionRead}))
		c.putNames(first, key)
		c.putNames(sessions[1-index], key)
		c.requireNames(c.openWorkload(1), key)
		c.requireWritten(first.Purge(c.ctx, key))
		c.requireWritten(first.DeleteNamespace(c.ctx, namespace))
	}
}

func FuzzNormalizeScope(f *testing.F) {
	for _, scope := range []string{"", "/", "org1", "org1//", "org1/a/", "org1/a/b", "org1/a/b/", "org1/a/../b/", "org1/a/\x00"} {
		f.Add(scope)
	}
	f.Fuzz(func(t *testing.T, scope string) {
		normalized, err := client.NormalizeScope(scope)
		if err != nil {
			require.ErrorIs(t, err, client.ErrInvalid)
			return
		}
		require.Contains(t, []string{normalized, normalized + "/", normalized[:len(normalized)-1]}, scope)
		repeated, err := client.NormalizeScope(normalized)
		require.NoError(t, err)
		require.Equal(t, normalized, repeated)
	})
}

func TestValueThatIsUndeletedAfterFirstGrant(t *testing.T) {
	c := startCluster(t)
	owner, grantee := c.openOperator(0), c.openWorkload(1)
	byOwner, byGrantee := testScope+"a", testScope+"b"
	c.putNames(owner, byOwner, byGrantee)
	c.requireWritten(owner.Commit(c.ctx, client.NewDelete(byOwner), client.NewDelete(byGrantee)))
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(grantee, client.PermissionReadWrite)))
	c.requireWritten(owner.Undelete(c.ctx, byOwner))
	c.requireWritten(grantee.Undelete(c.ctx, byGrantee))

	snapshot, err := grantee.ReadSnapshot(c.ctx, testScope, client.SnapshotOptions{})
	require.ErrorIs(t, err, client.ErrDataKey)
	require.NotErrorIs(t, err, client.ErrDenied)
	require.Equal(t, []string{byGrantee}, snapshot.UnreadableKeys)
	require.Equal(t, byOwner, string(snapshot.Secrets[byOwner].Value))
	c.requireWritten(owner.Undelete(c.ctx, byGrantee))
	c.requireNames(grantee, byGrantee)
}

func TestSecretWatcherOutlastsValueThatPredatesItsGrant(t *testing.T) {
	c := startCluster(t)
	owner, grantee, key := c.openOperator(0), c.openWorkload(1), testScope+"a"
	c.putNames(owner, key)
	c.requireWritten(owner.Delete(c.ctx, key))
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(grantee, client.PermissionReadWrite)))
	c.requireWritten(grantee.Undelete(c.ctx, key))
	watcher, err := grantee.WatchSecret(c.ctx, key)
	require.NoError(t, err)
	defer watcher.Close()
	_, err = watcher.Next(c.ctx)
	require.ErrorIs(t, err, client.ErrDataKey)
	require.NotErrorIs(t, err, client.ErrDenied)

	c.requireWritten(owner.Undelete(c.ctx, key))
	secret, err := watcher.Next(c.ctx)
	require.NoError(t, err)
	require.Equal(t, key, string(secret.Value))
}

func TestAccessPlanCompletesInterruptedGrants(t *testing.T) {
	c := startCluster(t)
	owner := c.openOperator(0)
	// The namespace itself has no data key.
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(c.openWorkload(0), client.PermissionRead)))
	c.putNames(owner, testScope+"db")
	c.requireWritten(owner.BlockIdentity(c.ctx, scopeNamespace, "spiffe://org4.example/"))
	var content []byte
	for grantee, scope := range map[string]string{"org2": scopeNamespace, "org3": testScope, "org4": testScope, "org5": testScope + "empty/"} {
		content = fmt.Appendf(content, "[[grant]]\nscope = %q\ngrantee = %q\npermission = 'read'\n", scope, grantee)
	}
	file, err := accessfile.Parse(content, "org1", accessfile.ListCompanies(c.trust))
	require.NoError(t, err)
	buildPlan := func() *accessfile.Plan {
		current, err := file.ReadCurrent(c.ctx, owner)
		require.NoError(t, err)
		plan, err := file.BuildPlan(current, false, time.Now())
		require.NoError(t, err)
		return plan
	}
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	isGrant := func(body *wire.RequestBody) bool { return bytes.Contains(body.Transaction, []byte("org2.example")) }
	c.SetScript(c.EditWrites(isGrant, func(*wire.ClientMessage, *wire.ReplicaMessage) *wire.ReplicaMessage {
		cancel()
		return nil
	}), allMembers...)
	require.ErrorIs(t, c.openOperator(0).ChangeAccess(ctx, buildPlan().BuildChange(0)), client.ErrOutcomeUnknown)
	c.SetScript(nil, allMembers...)

	plan := buildPlan()
	require.Len(t, plan.IncompleteGrants, 3)
	require.NoError(t, owner.ChangeAccess(c.ctx, plan.BuildChange(0)))
	require.Zero(t, buildPlan().CountChanges())
	c.requireNames(c.openWorkload(1), testScope+"db")
	c.requireNames(c.openWorkload(2), testScope+"db")
}

func TestPrefixOfGroupsMatchesNoGroup(t *testing.T) {
	c := startCluster(t)
	owner := c.openOperator(0)
	_, err := owner.BlockIdentity(c.ctx, scopeNamespace, "spiffe://org1.example/heptad/group/")
	require.ErrorIs(t, err, client.ErrInvalid)
	for _, grantee := range []string{"spiffe://org1.example/", "spiffe://org1.example/heptad/"} {
		c.requireWritten(owner.Grant(c.ctx, scopeNamespace, client.Grant{Grantee: grantee, Permission: client.PermissionRead}))
	}
	grants, err := owner.ListGrants(c.ctx, client.GrantFilter{Grantee: "spiffe://org1.example/heptad/group/sre"})
	require.NoError(t, err)
	require.Len(t, grants, 1)
	require.Equal(t, "spiffe://org1.example/", grants[0].Grantee)
}
