package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestKeyRevocationCoversPairThatOvertakesIt(t *testing.T) {
	const member, quorumSize = 6, 5
	c := startCluster(t)
	operator, company := c.openOperator(0), c.Companies[member]
	require.NoError(t, operator.Prefetch(c.ctx))
	active := company.Issue(pki.RoleReplicaSigning, "", time.Now())
	standby := company.Issue(pki.RoleReplicaSigning, "", time.Now())
	proof := standby.Signer.Sign(operation.BuildStandbyProofBytes(c.Genesis.ClusterID, active.Identity.PublicKey))
	install := &wire.InstallKeys{StandbyChain: standby.Chain, StandbyProof: proof}
	command := &wire.MembershipCommand{Kind: &wire.MembershipCommand_InstallKeys{InstallKeys: install}}
	request := operation.SignRequest(c.Genesis.ClusterID, active.Signer, &wire.RequestBody{
		SignerChain: active.Chain, SessionId: make([]byte, operation.SessionIDSize), RequestNumber: 1,
		DeadlineNs:        time.Now().Add(time.Minute).UnixNano(),
		MembershipCommand: wire.Encode(command),
	})

	// The pair is installed after a quorum has answered the client's read, and before the last answer leaves.
	var answerCount atomic.Int32
	installPair := sync.OnceFunc(func() { assert.NoError(t, c.ExecuteBlock(0, request)) })
	c.SetScript(func(message *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		isRead := replicatest.HasQuery(message, func(query *wire.Query) bool { return query.GetMembership() != nil })
		if isRead && answerCount.Add(1) >= quorumSize {
			installPair()
		}
		return reply
	}, 0, 1, 2, 3, 4, 5, 6)
	result, err := operator.RevokeMemberKey(c.ctx, company.Name)
	c.requireWritten(result, err)
	require.Equal(t, c.Machine.GetHead().Epoch.ParentSequence, result.Sequence, "the pair is in force after the result")
	keys := c.Machine.GetHead().Epoch.GetMemberKeys(member)
	require.EqualValues(t, 1, keys.Generation)
	require.Equal(t, standby.Identity.PublicKey, keys.ActiveKey)
	require.Empty(t, keys.StandbyKey, "the replica replaces both keys only after a revocation")
}
