package agent_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// movingGrant is one grant that can be moved between scopes that all contain key.
type movingGrant struct {
	t                 *testing.T
	operator, scanner *client.Session
	grant             client.Grant
	scope, key        string
}

func startMovingGrant(t *testing.T, key string) *movingGrant {
	g := &movingGrant{t: t, scope: key, key: key}
	g.operator, g.scanner = openScanner(t, endtoend.StartCluster(t, endtoend.Options{}))
	g.grant = client.Grant{Grantee: g.scanner.GetID(), Permission: client.PermissionRead}
	_, err := g.operator.CreateNamespace(endtoend.NewContext(t), "org1/web")
	require.NoError(t, err)
	_, err = g.operator.Grant(endtoend.NewContext(t), key, g.grant)
	require.NoError(t, err)
	endtoend.PutValue(t, g.operator, key, nil)
	return g
}

func (g *movingGrant) moveTo(scope string) {
	if scope != g.scope {
		replaceGrant(g.t, g.operator, g.grant, g.scope, scope)
		g.scope = scope
	}
}

// requireListed starts at scopes[0], and moves the grant to the others before consecutive reads, from each in turn.
func (g *movingGrant) requireListed(isRecursive bool, scopes ...string) {
	expected := map[bool]string{false: "org1/web/", true: g.key}[isRecursive]
	for firstIndex, isReached := 0, true; isReached; firstIndex++ {
		g.moveTo(scopes[0])
		isReached = false
		ctx := &readHookContext{Context: g.t.Context(), hook: func(readIndex int) {
			if index := readIndex - firstIndex + 1; index > 0 && index < len(scopes) {
				g.moveTo(scopes[index])
				isReached = true
			}
		}}
		require.Contains(g.t, collectNames(ctx, g.t, g.scanner, isRecursive), expected,
			"scopes=%v first_index=%d", scopes, firstIndex)
	}
}

// readHookContext calls hook in each call of Deadline. Each read begins with one.
type readHookContext struct {
	context.Context //nolint:containedctx // It is a context.

	readCount int
	hook      func(readIndex int)
}

func (c *readHookContext) Deadline() (time.Time, bool) {
	c.hook(c.readCount)
	c.readCount++
	return c.Context.Deadline()
}

func TestListAndScanFollowGrantThatIsReplacedRepeatedly(t *testing.T) {
	t.Parallel()
	const namespace, prefix, key = "org1/web", "org1/web/app/", "org1/web/app/key"
	g := startMovingGrant(t, key)
	for _, isRecursive := range []bool{false, true} {
		g.requireListed(isRecursive, prefix, key, prefix)
		g.requireListed(isRecursive, key, namespace, key)
		g.requireListed(isRecursive, key, prefix, key, namespace, key, prefix, key)
	}
}

func TestListAndScanFollowGrantThatIsWidenedBetweenPages(t *testing.T) {
	t.Parallel()
	const key = "org1/web/app/z"
	g := startMovingGrant(t, key)
	// A page ends after 1 MiB of records. A permission to put adds no target.
	change := client.AccessChange{}
	for _, scope := range []string{"org1/web/app/a", "org1/web/app/b", "org1/web/app/c"} {
		for index := range 3 * wire.MaxPrincipalCount / 4 {
			grant := client.Grant{Grantee: g.scanner.GetID(), Permission: client.PermissionPut}
			if index > 0 {
				grant.Grantee = fmt.Sprintf("spiffe://org1.example/%s%d", strings.Repeat("x", 470), index)
			}
			change.SetGrants = append(change.SetGrants, client.ScopedGrant{Scope: scope, Grant: grant})
		}
	}
	require.NoError(t, g.operator.ChangeAccess(endtoend.NewContext(t), change))
	page, err := g.scanner.ListGrantPage(endtoend.NewContext(t), "org1/", "")
	require.NoError(t, err)
	require.Equal(t, "org1/web/app/c", page.NextAfter)
	for _, isRecursive := range []bool{false, true} {
		g.requireListed(isRecursive, key, "org1/web/app/")
		g.requireListed(isRecursive, key, "org1/web")
	}
}

func TestListFailsIfAccessKeepsChanging(t *testing.T) {
	t.Parallel()
	const key = "org1/web/app/key"
	g := startMovingGrant(t, key)
	_, err := g.operator.BlockIdentity(endtoend.NewContext(t), "org1/web", g.scanner.GetID())
	require.NoError(t, err)
	ctx := &readHookContext{Context: t.Context(), hook: func(readIndex int) {
		g.moveTo([]string{key, "org1/web/app/"}[readIndex%2])
	}}
	for _, err = range agent.ScanCompany(ctx, g.scanner, endtoend.OperationTimeout, false) {
		require.Error(t, err)
	}
	require.ErrorContains(t, err, "the access to org1/web/ has changed during each of 8 checks")
}

// listDuringOtherRemovals lists org1 while another identity's grant on org1/default is added and removed before every
// fifth read. That namespace has 12 key grants to the result of prepare, which the returned session cannot use.
func listDuringOtherRemovals(
	t *testing.T, prepare func(*endtoend.Cluster) (lister *client.Session, grantee string),
) (errs []error) {
	const keyCount, readsPerRemoval = 12, 5
	cluster := endtoend.StartCluster(t, endtoend.Options{})
	operator, change := cluster.OpenSession(0), client.AccessChange{}
	lister, grantee := prepare(cluster)
	for index := range keyCount {
		change.SetGrants = append(change.SetGrants, client.ScopedGrant{
			Scope: fmt.Sprintf("org1/default/%d", index),
			Grant: client.Grant{Grantee: grantee, Permission: client.PermissionRead},
		})
	}
	require.NoError(t, operator.ChangeAccess(endtoend.NewContext(t), change))
	ctx := &readHookContext{Context: t.Context(), hook: func(readIndex int) {
		if readIndex%readsPerRemoval == 0 {
			grant := client.Grant{Grantee: "spiffe://org3.example/job", Permission: client.PermissionRead}
			_, err := operator.Grant(endtoend.NewContext(t), "org1/default", grant)
			require.NoError(t, err)
			_, err = operator.RevokeGrant(endtoend.NewContext(t), "org1/default", grant.Grantee)
			require.NoError(t, err)
		}
	}}
	for name, err := range agent.ListMount(ctx, lister, "org1", endtoend.OperationTimeout, false) {
		require.Empty(t, name)
		errs = append(errs, err)
	}
	return errs
}

func TestListIgnoresGrantsOfOtherIdentities(t *testing.T) {
	t.Parallel()
	require.Empty(t, listDuringOtherRemovals(t, func(cluster *endtoend.Cluster) (*client.Session, string) {
		return cluster.OpenSession(1), "spiffe://org2.example/workload"
	}))
}

func TestListOfBlockedIdentitySucceedsDuringOtherRemovals(t *testing.T) {
	t.Parallel()
	require.Empty(t, listDuringOtherRemovals(t, func(cluster *endtoend.Cluster) (*client.Session, string) {
		operator, scanner := openScanner(t, cluster)
		_, err := operator.BlockIdentity(endtoend.NewContext(t), "org1/default", scanner.GetID())
		require.NoError(t, err)
		return scanner, scanner.GetID()
	}))
}

func TestListIgnoresGrantsOfOtherGroups(t *testing.T) {
	t.Parallel()
	errs := listDuringOtherRemovals(t, func(cluster *endtoend.Cluster) (*client.Session, string) {
		return cluster.OpenSession(1), "spiffe://org2.example/heptad/group/billing"
	})
	knownbugtest.ExpectFailure(t, "has changed during each of 8 checks", func(t require.TestingT) {
		require.NoError(t, errors.Join(errs...))
	})
}

func TestFeedWaitsForRequestQuota(t *testing.T) {
	t.Parallel()
	cluster := endtoend.StartCluster(t, endtoend.Options{})
	operator := cluster.OpenSession(0)
	pollErr, startErr := agent.PollFeedAfterChange(t.Context(), operator, endtoend.OperationTimeout, func() {
		for member := range 5 {
			cluster.RequireCommand(member, "proposal", "quota", "org1", "--max-requests-per-second", "500")
		}
		var err error
		for ctx := endtoend.NewContext(t); err == nil; {
			_, err = operator.ListGrantPage(ctx, "org1/", "")
		}
		require.ErrorIs(t, err, client.ErrRateLimited)
	})
	require.NoError(t, startErr)
	require.NoError(t, pollErr)
}
