package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// createToken can store a child after its parent has ended and has left the store.
func TestSuccessorInheritsNoChildOfEndedToken(t *testing.T) {
	previous, err := runSuccessor(t, nil, 0, 4)
	require.NoError(t, err)
	root := previous.workloads.byName[ownWorkloadName].fileToken
	addChild := func(parent *token) (child *token, secret string) {
		child = &token{workload: root.workload, session: root.session, parent: parent, depth: parent.depth + 1, maxExpiryTime: time.Now().Add(time.Hour)}
		return child, previous.tokens.addToken(child, time.Hour)
	}
	_, validSecret := addChild(root)
	renewed, _ := addChild(root)
	renewed.setLifetime(0)
	revoked, _ := addChild(root)
	previous.tokens.revokeToken(revoked)
	renewed.setLifetime(time.Hour) // A renewal was in progress at its expiry.
	_, renewedChildSecret := addChild(renewed)
	_, revokedChildSecret := addChild(revoked)

	successor, err := runSuccessor(t, previous, 0, 5)
	require.NoError(t, err)
	require.True(t, successor.tokens.findToken(validSecret) != nil, "child of the file's token")
	require.True(t, successor.tokens.findToken(revokedChildSecret) == nil, "child of a revoked token")
	require.True(t, successor.tokens.findToken(renewedChildSecret) == nil, "child of an expired token")
}

// revokeToken marks a token before it removes it, and a check of a lineage can do so while the successor starts.
func TestSuccessorInheritsNoRevokedTokenThatIsStillStored(t *testing.T) {
	previous, err := runSuccessor(t, nil, 0, 4)
	require.NoError(t, err)
	root := previous.workloads.byName[ownWorkloadName].fileToken
	root.isRevoked.Store(true)
	successor, err := runSuccessor(t, previous, 0, 5)
	require.NoError(t, err)
	require.NotContains(t, successor.tokens.byDigest, root.digest)
}
