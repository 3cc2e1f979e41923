package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
	"github.com/rivenmoor/heptad/internal/cli/secretfile"
	"github.com/rivenmoor/heptad/internal/wire"
)

const stepGrantee = "spiffe://org2.example/reader"

// runAtStep calls action once, between a quorum's answers to their requests with the 0-based index stepIndex and the
// delivery of the last of them. The result ends that, and reports whether the step was reached.
func (c *testCluster) runAtStep(stepIndex int64, action func()) (stop func() (isReached bool)) {
	var isReached atomic.Bool
	var once sync.Once
	var answerCount atomic.Int64
	quorumSize := int64(c.Genesis.Epoch.GetQuorumSize())
	for _, member := range allMembers {
		var requestCount atomic.Int64
		c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
			isStep := (request.GetRead() != nil || request.GetWrite() != nil) && requestCount.Add(1) == stepIndex+1
			if isStep && answerCount.Add(1) >= quorumSize {
				once.Do(func() {
					action()
					isReached.Store(true)
				})
			}
			return reply
		}, member)
	}
	return func() bool {
		c.SetScript(nil, allMembers...)
		once.Do(func() {})
		return isReached.Load()
	}
}

// describeNamespace returns all that owner can see of a namespace, except the grant to omittedID.
func (c *testCluster) describeNamespace(owner *client.Session, namespace, omittedID string) (lines []string) {
	for scope, err := range owner.ListScopes(c.ctx, namespace) {
		require.NoError(c.t, err)
		lines = append(lines, scope)
	}
	if len(lines) == 0 {
		return nil
	}
	info, err := owner.GetNamespace(c.ctx, namespace)
	require.NoError(c.t, err)
	lines = append(lines, info.Blocked...)
	grants, err := owner.ListGrants(c.ctx, client.GrantFilter{Scope: namespace})
	require.NoError(c.t, err)
	for _, grant := range grants {
		if grant.Grantee != omittedID {
			lines = append(lines, fmt.Sprint(grant))
		}
	}
	for key, err := range owner.List(c.ctx, namespace+"/", client.ListOptions{IsRecursive: true, IncludesDeleted: true}) {
		require.NoError(c.t, err)
		metadata, err := owner.GetMetadata(c.ctx, key)
		require.NoError(c.t, err)
		lines = append(lines, fmt.Sprint(key, metadata))
	}
	return lines
}

// multiWriteCase is a call of several writes, in a namespace with two values under the prefix "a/".
type multiWriteCase struct {
	prepare func(c *testCluster, owner *client.Session, namespace string)
	run     func(ctx context.Context, session *client.Session, namespace string) error
	// isCommand marks a part of the CLI, whose exit status follows from the error and the tracker.
	isCommand bool
}

func newImporter(session *client.Session, prefix string) *importexport.Importer {
	return &importexport.Importer{
		Store:     importexport.Store{Session: session, Prefix: prefix, Timeout: testTimeout},
		OnOutcome: func(importexport.Outcome) {}, OnKeyCount: func(int) {},
	}
}

func listMultiWriteCases() map[string]multiWriteCase {
	grant := client.Grant{Grantee: stepGrantee, Permission: client.PermissionRead}
	var targetTime time.Time
	return map[string]multiWriteCase{
		"GrantOnPrefix": {run: func(ctx context.Context, session *client.Session, namespace string) error {
			_, err := session.Grant(ctx, namespace+"/a/", grant)
			return err
		}},
		"GrantOnNamespace": {run: func(ctx context.Context, session *client.Session, namespace string) error {
			_, err := session.Grant(ctx, namespace, grant)
			return err
		}},
		"Unblock": {
			prepare: func(c *testCluster, owner *client.Session, namespace string) {
				c.requireWritten(owner.BlockIdentity(c.ctx, namespace, stepGrantee))
				c.requireWritten(owner.Grant(c.ctx, namespace, grant))
			},
			run: func(ctx context.Context, session *client.Session, namespace string) error {
				_, err := session.UnblockIdentity(ctx, namespace, stepGrantee)
				return err
			},
		},
		"ChangeAccess": {
			prepare: func(c *testCluster, owner *client.Session, namespace string) {
				c.requireWritten(owner.Grant(c.ctx, namespace+"/b/", grant))
			},
			run: func(ctx context.Context, session *client.Session, namespace string) error {
				return session.ChangeAccess(ctx, client.AccessChange{
					SetGrants:    []client.ScopedGrant{{Scope: namespace + "/a/", Grant: grant}},
					RemoveGrants: []client.ScopedGrant{{Scope: namespace + "/b/", Grant: grant}},
				})
			},
		},
		"DeleteScope": {
			prepare: func(c *testCluster, owner *client.Session, namespace string) {
				c.requireWritten(owner.Grant(c.ctx, namespace+"/b/", buildGrants(300)...))
			},
			run: func(ctx context.Context, session *client.Session, namespace string) error {
				_, err := session.DeleteNamespace(ctx, namespace+"/b/")
				return err
			},
		},
		"Import": {isCommand: true, run: func(ctx context.Context, session *client.Session, namespace string) error {
			value := make([]byte, client.MaxValueBytes) // Each needs its own transaction.
			entries := []secretfile.Entry{{Name: "first", Value: value}, {Name: "second", Value: value}}
			return newImporter(session, namespace+"/").ImportEntries(ctx, entries)
		}},
		"Rollback": {
			isCommand: true,
			prepare: func(c *testCluster, owner *client.Session, namespace string) {
				secret, err := owner.Get(c.ctx, namespace+"/a/1")
				require.NoError(c.t, err)
				targetTime = secret.CreatedAt
				c.requireWritten(owner.Commit(c.ctx, client.NewDelete(namespace+"/a/1"), client.NewPut(namespace+"/a/1", nil)))
			},
			run: func(ctx context.Context, session *client.Session, namespace string) error {
				return newImporter(session, namespace+"/").RollBack(ctx, importexport.Revert{Name: namespace}, targetTime)
			},
		},
	}
}

func buildGrants(grantCount int) (grants []client.Grant) {
	for index := range grantCount {
		grantee := fmt.Sprintf("spiffe://org1.example/workload-%d", index)
		grants = append(grants, client.Grant{Grantee: grantee, Permission: client.PermissionRead})
	}
	return grants
}

// failAtStep runs test in a new namespace, and at one step ends its caller's grant or its context.
func (c *testCluster) failAtStep(
	owner, caller *client.Session, test multiWriteCase, stepIndex int64, isCanceled bool,
) (isReached, isPartial bool) {
	namespace := fmt.Sprintf("org1/step-%d-%t", stepIndex, isCanceled)
	c.requireWritten(owner.CreateNamespace(c.ctx, namespace, grantTo(caller, client.PermissionAdmin)))
	c.requireWritten(owner.Commit(c.ctx,
		client.NewPut(namespace+"/a/1", []byte("1")), client.NewPut(namespace+"/a/2", nil)))
	if test.prepare != nil {
		test.prepare(c, owner, namespace)
	}
	before := c.describeNamespace(owner, namespace, caller.GetID())
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	stop := c.runAtStep(stepIndex, func() {
		if isCanceled {
			cancel()
			return
		}
		removal := &wire.RemoveGrant{Namespace: namespace, Principal: caller.GetID()}
		c.executeOperation(c.Companies[0].Operator, &wire.Operation{Kind: &wire.Operation_RemoveGrant{RemoveGrant: removal}})
	})
	ctx, writes := client.TrackWrites(ctx)
	err := test.run(ctx, caller, namespace)
	if isReached = stop(); !isReached {
		require.NoError(c.t, err)
	}
	isDefinite := errors.Is(err, client.ErrRejected) || errors.Is(err, client.ErrNoQuorum)
	claimsNoChange := err != nil && !test.isCommand && (isDefinite || !errors.Is(err, client.ErrOutcomeUnknown))
	if claimsNoChange || !writes.MayHaveWritten() {
		require.Equal(c.t, before, c.describeNamespace(owner, namespace, caller.GetID()), "%s: %v", namespace, err)
	}
	return isReached, err != nil && writes.MayHaveWritten()
}

func TestErrorAtEveryStepMatchesTheState(t *testing.T) {
	t.Parallel()
	for name, test := range listMultiWriteCases() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			owner, caller := c.openOperator(0), c.openWorkload(0)
			hasPartialWrite := false
			for _, isCanceled := range []bool{false, true} {
				for stepIndex, isReached := int64(0), true; isReached; stepIndex++ {
					var isPartial bool
					isReached, isPartial = c.failAtStep(owner, caller, test, stepIndex, isCanceled)
					hasPartialWrite = hasPartialWrite || isPartial
				}
			}
			require.True(t, hasPartialWrite, "no fault came between two writes")
		})
	}
}

func TestRefusedGrantOnPrefixChangesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner := c.openOperator(0)
	c.requireWritten(owner.Put(c.ctx, testScope+"key", nil))
	revoked := buildGrants(1)[0]
	c.requireWritten(owner.RevokeWorkload(c.ctx, revoked.Grantee))
	before := c.describeNamespace(owner, scopeNamespace, "")
	_, err := owner.Grant(c.ctx, testScope, revoked)
	require.ErrorIs(t, err, client.ErrDenied)
	require.Equal(t, before, c.describeNamespace(owner, scopeNamespace, ""))
}

func TestPartialWriteErrorMatchesNoDefiniteError(t *testing.T) {
	for _, cause := range []error{client.ErrDenied, client.ErrTooMuchWork, client.ErrCursorTooOld, client.ErrNoQuorum} {
		err := fmt.Errorf("step: %w", &client.PartialWriteError{Cause: cause})
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		require.NotErrorIs(t, err, cause)
		require.NotErrorIs(t, err, client.ErrRejected)
	}
	require.ErrorIs(t, &client.PartialWriteError{Cause: client.ErrDataKey}, client.ErrDataKey)
}
