package client_test

import (
	"crypto/ed25519"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/accessfile"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// buildOwnPlan is `access diff` of the output of `access export`.
func (c *testCluster) buildOwnPlan(session *client.Session) *accessfile.Plan {
	plan := c.buildUncheckedPlan(session)
	_, err := plan.AddIncompleteGrants(c.ctx, session, testTimeout)
	require.NoError(c.t, err)
	return plan
}

// buildUncheckedPlan is buildOwnPlan without the search for gaps.
func (c *testCluster) buildUncheckedPlan(session *client.Session) *accessfile.Plan {
	current, err := accessfile.ReadCompany(c.ctx, session)
	require.NoError(c.t, err)
	content, err := accessfile.Encode(current, accessfile.ListCompanies(c.trust))
	require.NoError(c.t, err)
	file, err := accessfile.Parse(content, "org1", accessfile.ListCompanies(c.trust))
	require.NoError(c.t, err)
	plan, err := file.BuildPlan(current, false, time.Now())
	require.NoError(c.t, err)
	return plan
}

// requireRepairedGap requires that a plan reports only the grant to grantee, and that applying it leaves no gap.
func (c *testCluster) requireRepairedGap(owner *client.Session, grantee string) {
	c.t.Helper()
	plan := c.buildOwnPlan(owner)
	require.Len(c.t, plan.IncompleteGrants, 1)
	require.Equal(c.t, grantee, plan.IncompleteGrants[0].Grantee)
	require.NoError(c.t, owner.ChangeAccess(c.ctx, plan.BuildChange(0)))
	require.Zero(c.t, c.buildOwnPlan(owner).CountChanges())
}

// setBlockWithoutWraps is a block that package client may refuse, or an unblock that was interrupted.
func (c *testCluster) setBlockWithoutWraps(principal string, isBlocked bool) {
	block := &wire.SetBlock{Namespace: scopeNamespace, Principal: principal, IsBlocked: isBlocked}
	c.executeOperation(c.Companies[0].Operator, &wire.Operation{Kind: &wire.Operation_SetBlock{SetBlock: block}})
}

func TestUndeletedValueIsReportedAndRepaired(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner, writer, reader := c.openOperator(0), c.openWorkload(0), c.openWorkload(1)
	keys := []string{testScope + "a", testScope + "b"}
	c.putNames(owner, keys...)
	c.requireWritten(owner.Commit(c.ctx, client.NewDelete(keys[0]), client.NewDelete(keys[1])))
	c.requireWritten(owner.Grant(c.ctx, scopeNamespace, grantTo(writer, client.PermissionWrite)))
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(reader, client.PermissionRead)))
	require.Zero(t, c.buildOwnPlan(owner).CountChanges())
	c.requireWritten(writer.Commit(c.ctx, client.NewUndelete(keys[0]), client.NewUndelete(keys[1])))

	c.requireWritten(owner.Undelete(c.ctx, keys[0]))
	c.requireNames(reader, keys[0])
	c.requireRepairedGap(owner, reader.GetID())
	c.requireNames(reader, keys[1])
}

// interruptUnblockAfterLossOfKey leaves org3 with a grant on testScope, and with wraps there only to a lost key.
func (c *testCluster) interruptUnblockAfterLossOfKey(owner *client.Session, key string) (grantee string) {
	grants := []client.Grant{companyGrant, {Grantee: "spiffe://org3.example/", Permission: client.PermissionRead}}
	c.requireWritten(owner.Grant(c.ctx, scopeNamespace, grants[0]))
	c.requireWritten(owner.Grant(c.ctx, testScope, grants[1]))
	c.putNames(owner, key)
	c.requireWritten(owner.RevokeGrant(c.ctx, scopeNamespace, grants[0].Grantee))
	c.requireWritten(owner.BlockIdentity(c.ctx, scopeNamespace, grants[1].Grantee))
	c.loseWrappingKey(1)
	c.loseWrappingKey(2)

	c.requireWritten(owner.Grant(c.ctx, scopeNamespace, grants[0]))
	c.requireNames(c.openWorkload(1), key)
	c.setBlockWithoutWraps(grants[1].Grantee, false)
	return grants[1].Grantee
}

func TestGrantAndUnblockReplaceWrapsToLostKeyInInnerScopes(t *testing.T) {
	t.Parallel()
	for _, repeatsUnblock := range []bool{true, false} {
		c := startCluster(t)
		owner, key := c.openOperator(0), testScope+"a"
		grantee := c.interruptUnblockAfterLossOfKey(owner, key)
		if repeatsUnblock {
			require.Len(t, c.buildOwnPlan(owner).IncompleteGrants, 1)
			c.requireWritten(owner.UnblockIdentity(c.ctx, scopeNamespace, grantee))
			require.Zero(t, c.buildOwnPlan(owner).CountChanges())
		} else {
			c.requireRepairedGap(owner, grantee)
		}
		c.requireNames(c.openWorkload(2), key)
	}
}

func TestUnblockAfterLossOfKeyIsReportedUnderProtocolVersion1(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.selectRules(rules.Base)
	owner, key := c.openOperator(0), testScope+"a"
	grantee := c.interruptUnblockAfterLossOfKey(owner, key)
	plan := c.buildOwnPlan(owner)
	c.requireWritten(owner.UnblockIdentity(c.ctx, scopeNamespace, grantee))
	c.requireNames(c.openWorkload(2), key)
	knownbugtest.ExpectFailure(t, `should have 1 item.*but has 0`, func(t require.TestingT) {
		require.Len(t, plan.IncompleteGrants, 1)
	})
}

// openAuditor returns the results of openLoggingSession for a new auditor of org1.
func (c *testCluster) openAuditor(owner *client.Session) (*client.Session, *strings.Builder) {
	auditor, log := c.openLoggingSession(0, convertKey(c.Companies[0].Issue(pki.RoleWorkload, "auditor", time.Now())))
	c.requireWritten(owner.Grant(c.ctx, "org1", grantTo(auditor, client.PermissionAudit)))
	return auditor, log
}

func TestInterruptedGrantBesideBlockedGranteeIsReportedAndRepaired(t *testing.T) {
	t.Parallel()
	for _, revision := range []rules.Revision{rules.Base, rules.Current} {
		c := startCluster(t)
		c.selectRules(revision)
		owner, reader, key := c.openOperator(0), c.openWorkload(1), testScope+"a"
		auditor, log := c.openAuditor(owner)
		blocked := client.Grant{Grantee: "spiffe://org2.example/blocked", Permission: client.PermissionRead}
		c.requireWritten(owner.Grant(c.ctx, testScope, blocked))
		c.requireWritten(owner.BlockIdentity(c.ctx, scopeNamespace, blocked.Grantee))
		c.putNames(owner, key)
		c.grantWithoutWraps(testScope, reader.GetID())
		c.requireWritten(owner.RevokeGrant(c.ctx, testScope, blocked.Grantee))

		plan := c.buildOwnPlan(auditor)
		if revision.Has(rules.IncompleteUnblocks) {
			require.Len(t, plan.IncompleteGrants, 1)
		} else {
			require.Contains(t, log.String(), "unchecked_scope_count=1 first_scope="+testScope)
		}
		c.requireRepairedGap(owner, reader.GetID())
		c.requireNames(reader, key)
		require.Zero(t, c.buildOwnPlan(auditor).CountChanges())
	}
}

func TestAuditorFindsValueOfInterruptedUndelete(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner, reader, key := c.openOperator(0), c.openWorkload(0), testScope+"a"
	auditor, log := c.openAuditor(owner)
	c.requireWritten(owner.Commit(c.ctx, client.NewPut(key, nil), client.NewDelete(key)))
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(reader, client.PermissionRead)))
	undelete := &wire.Operation_Undelete{Undelete: &wire.VersionSelection{Key: key}}
	c.executeOperation(c.Companies[0].Operator, &wire.Operation{Kind: undelete})
	plan := c.buildOwnPlan(auditor)
	require.Contains(t, log.String(), "first_scope="+testScope)
	c.requireRepairedGap(owner, reader.GetID())
	knownbugtest.ExpectFailure(t, `should have 1 item.*but has 0`, func(t require.TestingT) {
		require.Len(t, plan.IncompleteGrants, 1)
	})
}

func TestBlockThatWithholdsKeysFromGroupIsRefusedOrReported(t *testing.T) {
	t.Parallel()
	const prefix = "spiffe://org2.example/heptad/"
	c := startCluster(t)
	owner, group := c.openOperator(0), client.Grant{Grantee: prefix + "group/sre", Permission: client.PermissionRead}
	c.requireWritten(owner.Grant(c.ctx, scopeNamespace, group))
	_, err := owner.BlockIdentity(c.ctx, scopeNamespace, prefix)
	require.ErrorIs(t, err, client.ErrInvalid)
	c.requireWritten(owner.BlockIdentity(c.ctx, scopeNamespace, prefix+"operator/"))

	c.setBlockWithoutWraps(prefix, true)
	c.putNames(owner, testKey)
	plan := c.buildOwnPlan(owner)
	require.Len(t, plan.IncompleteGrants, 1)
	require.ErrorContains(t, owner.ChangeAccess(c.ctx, plan.BuildChange(0)), "the block of "+prefix+" withholds")
	c.requireWritten(owner.UnblockIdentity(c.ctx, scopeNamespace, prefix))
	require.Zero(t, c.buildOwnPlan(owner).CountChanges())
	c.requireNames(c.openSession(1, c.issueGroupMember(1, "ann", "sre")), testKey)
}

func (c *testCluster) issueGroupMember(member int, name, group string) client.Credential {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(c.t, err)
	validity := pki.NewValidity(time.Now(), 30*time.Minute, time.Minute)
	chain, err := c.Companies[member].Issuer.IssueLogin(name, publicKey, validity, group)
	require.NoError(c.t, err)
	return client.Credential{PrivateKey: privateKey, Chain: chain.Certificates}
}

func TestValueThatOwnerCannotDecryptIsNoGap(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner := c.openOperator(0)
	c.installInvalidDataKey(owner)
	put := &wire.Put{Key: testScope + "a", Ciphertext: make([]byte, 64), DataKeyVersion: 1}
	c.executeOperation(c.Companies[0].Operator, &wire.Operation{Kind: &wire.Operation_Put{Put: put}})
	c.requireWritten(owner.Grant(c.ctx, scopeNamespace, companyGrant))
	c.requireWritten(owner.Grant(c.ctx, testScope, companyGrant))
	_, err := owner.Get(c.ctx, put.Key)
	require.True(t, client.IsUndecryptable(err), err)
	require.Zero(t, c.buildOwnPlan(owner).CountChanges())
}

// putUnderKeyOfDeletedNamespace is a put that began before the deletion of its namespace, which then was created again.
func (c *testCluster) putUnderKeyOfDeletedNamespace(owner *client.Session, namespace string, grants ...client.Grant) {
	key := namespace + "/a"
	c.requireWritten(owner.CreateNamespace(c.ctx, namespace))
	c.putNames(owner, key)
	requests := c.ListExecutedRequests()
	var transaction wire.Transaction
	require.NoError(c.t, transaction.UnmarshalVT(requests[len(requests)-1].Body.Transaction))
	c.requireWritten(owner.Purge(c.ctx, key))
	c.requireWritten(owner.DeleteNamespace(c.ctx, namespace))
	c.requireWritten(owner.CreateNamespace(c.ctx, namespace, grants...))
	c.executeOperation(c.Companies[0].Operator, transaction.Operations[len(transaction.Operations)-1])
}

func TestPutUnderKeyOfDeletedNamespaceIsReadableBeforeSwitch(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.selectRules(rules.Base)
	owner, reader := c.openOperator(0), c.openWorkload(1)
	c.putUnderKeyOfDeletedNamespace(owner, "org1/first")
	c.requireWritten(owner.Grant(c.ctx, "org1/first", companyGrant))
	c.requireNames(reader, "org1/first/a")

	c.putUnderKeyOfDeletedNamespace(owner, "org1/second", companyGrant)
	c.requireRepairedGap(owner, companyGrant.Grantee)
	c.requireNames(reader, "org1/second/a")
}

func TestGapThatCannotBeClosedPreventsNoRemoval(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner, reader := c.openOperator(0), c.openWorkload(2)
	group := client.Grant{Grantee: "spiffe://org2.example/heptad/group/sre", Permission: client.PermissionRead}
	c.requireWritten(owner.Grant(c.ctx, scopeNamespace, group, grantTo(reader, client.PermissionRead)))
	c.setBlockWithoutWraps("spiffe://org2.example/heptad/", true)
	change := c.buildOwnPlan(owner).BuildChange(0)
	change.RemoveGrants = []client.ScopedGrant{{Scope: scopeNamespace, Grant: grantTo(reader, client.PermissionRead)}}
	require.Error(t, owner.ChangeAccess(c.ctx, change))
	_, err := reader.Get(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrDenied)
}

func TestAccessApplyWithholdsValueThatGranteeHasUndeleted(t *testing.T) {
	t.Parallel()
	for _, revision := range []rules.Revision{rules.Base, rules.Current} {
		c := startCluster(t)
		c.selectRules(revision)
		owner, log := c.openLoggingSession(0, convertKey(c.Companies[0].Operator))
		grantee, key := c.openWorkload(1), testScope+"a"
		c.putNames(owner, key, key)
		c.requireWritten(owner.Delete(c.ctx, key, 1, 2))
		c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(grantee, client.PermissionReadWrite)))
		c.requireWritten(grantee.Undelete(c.ctx, key))
		requireWithheld := func() {
			_, err := grantee.Get(c.ctx, key)
			require.ErrorIs(t, err, client.ErrDenied)
		}
		requireWithheld()

		require.NoError(t, owner.ChangeAccess(c.ctx, c.buildOwnPlan(owner).BuildChange(0)))
		requireWithheld()
		require.Contains(t, log.String(), "key="+key)
		for _, scope := range []string{testScope, key} { // The first grant lowers the permission.
			c.requireWritten(owner.Grant(c.ctx, scope, grantTo(grantee, client.PermissionRead)))
			require.NoError(t, owner.ChangeAccess(c.ctx, c.buildOwnPlan(owner).BuildChange(0)))
			requireWithheld()
		}
		c.requireWritten(owner.Undelete(c.ctx, key, 1))
		requireWithheld()

		c.requireWritten(owner.Undelete(c.ctx, key))
		c.requireNames(grantee, key)
	}
}

// openLoggingSession also returns the log of the session's client. Read it only while no call is running.
func (c *testCluster) openLoggingSession(member int, credential client.Credential) (*client.Session, *strings.Builder) {
	log := &strings.Builder{}
	logger := slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelWarn}))
	return c.openSessionWithOptions(member, credential, client.Options{Logger: logger}), log
}

func TestFirstGrantCopiesChangedKeysBesideOtherGrants(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.selectRules(rules.Base)
	owner, reader, keys := c.openOperator(0), c.openWorkload(1), []string{testScope + "eu/a", testScope + "eu/ab"}
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(c.openWorkload(2), client.PermissionReadWrite)))
	c.putNames(owner, keys...)
	c.requireWritten(owner.Grant(c.ctx, keys[0], grantTo(c.openWorkload(2), client.PermissionReadWrite)))
	for _, key := range keys {
		c.requireWritten(owner.Commit(c.ctx, client.NewDelete(key), client.NewUndelete(key)))
	}
	c.requireWritten(owner.Grant(c.ctx, testScope+"eu/", grantTo(reader, client.PermissionRead)))
	c.requireNames(reader, keys...)
}

func TestRewrapCompletesInterruptedUnblock(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner, key := c.openOperator(0), testScope+"a"
	c.interruptUnblockAfterLossOfKey(owner, key)
	_, err := owner.RewrapDataKeys(c.ctx, scopeNamespace, nil)
	require.NoError(t, err)
	require.Empty(t, c.buildOwnPlan(owner).IncompleteGrants)
	c.requireNames(c.openWorkload(2), key)
}

func TestUnblockByEarlierReleaseLeavesNoGap(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner, grantee, key := c.openOperator(0), c.openWorkload(1), testScope+"a"
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(grantee, client.PermissionRead)))
	c.putNames(owner, key)
	c.requireWritten(owner.BlockIdentity(c.ctx, scopeNamespace, grantee.GetID()))
	c.setBlockWithoutWraps(grantee.GetID(), false) // No wrap is missing, so v0.4.0 writes nothing else.
	c.requireNames(grantee, key)
	plan := c.buildOwnPlan(owner)
	require.NoError(t, owner.ChangeAccess(c.ctx, plan.BuildChange(0)))
	require.Empty(t, c.buildOwnPlan(owner).IncompleteGrants)
	knownbugtest.ExpectFailure(t, `Should be empty, but was`, func(t require.TestingT) {
		require.Empty(t, plan.IncompleteGrants)
	})
}

func TestScopeThatIsCreatedAgainHasNoGap(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner, key := c.openOperator(0), testScope+"a"
	grant := grantTo(c.openWorkload(0), client.PermissionRead)
	c.requireWritten(owner.Grant(c.ctx, testScope, grant))
	c.putNames(owner, key)
	c.requireWritten(owner.Purge(c.ctx, key))
	c.requireWritten(owner.DeleteNamespace(c.ctx, testScope))
	c.requireWritten(owner.Grant(c.ctx, scopeNamespace, companyGrant))
	c.requireWritten(owner.Grant(c.ctx, testScope, grant))
	require.Empty(t, c.buildOwnPlan(owner).IncompleteGrants)
}
