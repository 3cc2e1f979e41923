package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestBindingsAndEpochAccompanyAnswersAndFollowRotation(t *testing.T) {
	f := startResponderFixture(t, testFileLimit)
	company, epoch, link := f.cluster.Companies[0], f.genesis.Epoch, f.connectStranger()
	link.bindingVersion = 0
	for _, session := range []uint32{1, 2} {
		link.sendControl(link.buildProof(session, f.cluster.Companies[session].Operator))
	}
	readIDs := map[int]uint32{1: link.sendGet(1, 0), 2: link.sendGet(2, 0)}
	for member, id := range readIDs {
		require.Equal(t, f.cluster.Companies[member].Operator.Identity.ID, string(link.requireResult(id)))
		require.Equal(t, epoch.Encoded, link.replies[id].epoch)
	}
	first := link.requireBindings(readIDs[1])[0]
	require.Equal(t, company.ActiveKey.Identity.PublicKey, first.Signing.PublicKey)

	f.storeNewCredentials()
	id := link.sendGet(1, 0)
	require.NotEqual(t, first.Channel.PublicKey, link.requireBindings(id)[0].Channel.PublicKey)
	link.requireResult(id)

	next, err := epoch.BuildNext(9, wire.Digest{9}, epoch.MemberList, epoch.Keys)
	require.NoError(t, err)
	f.script.executedSequence.Store(next.ParentSequence)
	f.setServingState(next, company.StandbyKey)
	id = link.sendGet(1, 0)
	require.Equal(t, company.StandbyKey.Identity.PublicKey, link.requireBindings(id)[0].Signing.PublicKey)
	link.requireResult(id)
	require.Equal(t, next.Encoded, link.replies[id].epoch)
	require.EqualValues(t, 2, f.monitor.handshakeCount.Load(), "one each for the link and the channel")
}

func TestAnnouncedKeyNeedsNoNoticeAtRotation(t *testing.T) {
	f := startResponderFixture(t, testFileLimit)
	company, link, serving := f.cluster.Companies[0], f.connectHost(), f.node.GetServingState()
	f.setServingState(f.genesis.Epoch, company.StandbyKey)
	rotated := f.node.GetServingState()
	f.script.serving.Store(serving)
	var bindings []*membership.Binding
	f.path.announceKeys(nil, rotated.ActiveKey, func(dueTime time.Time) bool {
		time.Sleep(time.Until(dueTime))
		link.bindingVersion = 0
		bindings = link.requireBindings(link.sendGet(1, 0))
		return true
	})
	require.Len(t, bindings, 2)
	require.Equal(t, company.StandbyKey.Identity.PublicKey, bindings[1].Signing.PublicKey)
	for _, state := range []*node.ServingState{serving, rotated} {
		f.script.serving.Store(state)
		id := link.sendGet(1, 0)
		link.requireResult(id)
		require.Nil(t, link.replies[id].message)
	}
}

func TestReadsAndCallsNeedSessionOfTheirChannel(t *testing.T) {
	f := startResponderFixture(t, testFileLimit)
	link, other, operator := f.connectStranger(), f.connectStranger(), f.cluster.Companies[1].Operator
	link.requireRefusal(link.sendGet(1, 0), reasonNoSession)
	link.requireRefusal(link.sendStatusCall(), reasonNoSession)
	for _, replayed := range []*wire.RequestControl{other.buildProof(1, operator), other.buildResumption(1, operator)} {
		link.requireSessionResult(replayed, reasonInvalid)
		link.requireRefusal(link.sendGet(1, 0), reasonNoSession)
	}
	other.requireSessionResult(other.buildResumption(1, operator), reasonNone)
}

func TestSessionEndsWhenClosedOrExpiredAndKeepsItsIdentity(t *testing.T) {
	t.Parallel()
	f := startResponderFixture(t, testFileLimit)
	link, company := f.connectHost(), f.cluster.Companies[2]
	shortLived := company.IssueFor(pki.RoleWorkload, "job", time.Now(), 8*time.Second)
	link.sendControl(link.buildProof(2, shortLived))
	require.Equal(t, shortLived.Identity.ID, string(link.requireResult(link.sendGet(2, 0))))

	link.requireSessionResult(link.buildProof(3, company.Operator), reasonNone)
	link.receiveReply(link.sendControl(&wire.RequestControl{ClosedSessions: []uint32{3}}))
	link.requireSessionResult(link.buildProof(4, company.ActiveKey), reasonNotAdmitted)
	link.requireSessionResult(link.buildProof(1, company.Operator), reasonInvalid)
	require.Equal(t, f.cluster.Companies[1].Operator.Identity.ID, string(link.requireResult(link.sendGet(1, 0))))
	time.Sleep(time.Until(shortLived.Identity.NotAfter) + time.Millisecond)
	for _, session := range []uint32{2, 3, 4} {
		link.requireRefusal(link.sendGet(session, 0), reasonNoSession)
	}
	link.receiveReply(link.sendControl(&wire.RequestControl{ClosesChannel: true}))
	require.Eventually(t, func() bool { return f.counters.SessionCount.Load() == 0 }, testTimeout, pollInterval)
}

// Workers resume sessions while the loop evaluates the reads that follow them.
func TestR1ReadsBehindResumptionsUseTheIdentityOfTheirSession(t *testing.T) {
	const firstSession, sessionCount, sessionsPerRead = 2, 50, 5
	f := startResponderFixture(t, testFileLimit)
	link, readIDs := f.connectHost(), map[uint32]uint32{}
	getKey := func(session uint32) pkitest.Key {
		return f.cluster.Companies[int(session)%len(f.cluster.Companies)].Operator
	}
	for session := uint32(firstSession); session < firstSession+sessionCount; session++ {
		link.sendControl(link.buildResumption(session, getKey(session)))
		if session%sessionsPerRead == 0 {
			readIDs[session] = link.sendGet(session, 0)
		}
	}
	for session, id := range readIDs {
		require.Equal(t, getKey(session).Identity.ID, string(link.requireResult(id)))
	}
}

func TestReplicaWithoutValidKeyStatesNothingAndReportsStatus(t *testing.T) {
	f := startResponderFixture(t, testFileLimit)
	link := f.connectHost()
	expired := f.cluster.Companies[0].Issue(pki.RoleReplicaSigning, "", time.Now().Add(-time.Hour))
	f.setServingState(f.genesis.Epoch, expired)
	link.requireRefusal(link.sendGet(1, 0), reasonNotServing)
	f.script.serving.Store(&node.ServingState{Epoch: f.genesis.Epoch, Members: f.genesis.Epoch.MemberList})
	link.requireRefusal(link.sendGet(1, 0), reasonNotServing)

	report := link.receiveReply(link.sendStatusCall()).message.GetStatusReport()
	require.False(t, report.IsServing)
	require.EqualValues(t, 1, report.SessionCount)
	require.Equal(t, "refused.not_serving", report.Counters[0].Name)
	require.EqualValues(t, 2, report.Counters[0].Value)
}
