package responder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service/servicetest"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildSubscription(id, session uint32) *wire.RequestControl {
	subscription := &wire.Subscribe{Subscription: id, Session: session, KeyOrPrefix: servicetest.Key}
	return &wire.RequestControl{Subscriptions: []*wire.Subscribe{subscription}}
}

// subscribe takes the first hint.
func (h *testHost) subscribe(id, session uint32) {
	h.t.Helper()
	require.Nil(h.t, h.buildControl(classBulk, buildSubscription(id, session)).exchangeRow().message)
	require.Equal(h.t, []uint32{id}, h.takeMessage(h.link, 0).GetHints().GetSubscriptions())
}

// changeKey returns the block that has written the key.
func (f *fixture) changeKey() uint64 {
	f.putValue("changed")
	sequence := f.Node.GetExecutedSequence()
	f.advanceTime(quorum.MaxHintInterval)
	keys := []state.ChangedKey{{Key: servicetest.Key, Sequence: sequence}}
	f.server.config.Watches.SubmitChanges(node.Changes{Sequence: sequence, Keys: keys})
	f.runUntilIdle()
	return sequence
}

func (h *testHost) checkWatches(ids ...uint32) *wire.MemberMessage {
	h.Node.Serving.IsMemberListConfirmed = true
	check := &wire.WatchCheck{SetDigest: quorum.ComputeWatchSetDigest(ids), FromSequence: h.Node.GetExecutedSequence()}
	reply := h.buildControl(classRead, &wire.RequestControl{WatchCheck: check}, buildGet(1)).exchangeRow()
	require.Len(h.t, reply.indexes, 1)
	return reply.message
}

func TestH1HintsTakeTheLatestNamedRouteAndAreCounted(t *testing.T) {
	f := newFixture(t)
	host, standby := f.connectOperator(), f.addLink(1)
	host.subscribe(7, 1)
	earlier, later := host.buildGet(), host.buildGet()
	earlier.content.NamesHintRoute, later.content.NamesHintRoute, later.link = true, true, standby
	later.exchangeRow()
	earlier.exchangeRow()
	host.requireValue()

	sequence := f.changeKey()
	require.Empty(t, f.link.notices)
	require.Equal(t, sequence, standby.notices[0].HintSequence)
	message := host.takeMessage(standby, 0)
	require.Equal(t, []uint64{sequence}, message.Hints.Sequences)
	require.EqualValues(t, 2, message.HintCount)

	standby.Close()
	f.changeKey()
	message = host.checkWatches(7)
	require.EqualValues(t, 3, message.HintCount, "R6 violated: a lost hint is not counted")
	require.Equal(t, []uint32{7}, message.WatchStatus.Subscriptions)
	require.Equal(t, f.Genesis.Epoch.Encoded, message.Epoch)
	f.changeKey()
	require.NotNil(t, host.takeMessage(f.link, 0), "a request must replace the route of a closed link")
	f.requireIdle()
}

func TestR6HintFollowsItsBinding(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	host.subscribe(1, 1)
	f.Credentials = f.IssueCredentials()
	f.changeKey()
	require.NotNil(t, host.takeMessage(f.link, 0).GetBindings())
	f.Node.Serving.ActiveKey = nil
	f.changeKey()
	require.Empty(t, f.link.notices)
}

func TestR6CheckStatesNothingAfterDroppedOrRefusedSubscription(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	host.subscribe(1, 1)
	require.True(t, host.checkWatches(1).WatchStatus.HasEqualSet)
	reply := host.buildControl(classBulk, buildSubscription(2, 9)).exchangeRow()
	require.Equal(t, reasonNoSession, reply.message.SubscriptionRefusal.Reason)
	require.False(t, host.checkWatches(1, 2).WatchStatus.HasEqualSet, "R6 violated")

	replacement := buildSubscription(3, 1)
	replacement.ReplacesSubscriptions = true
	host.buildControl(classBulk, replacement).exchangeRow()
	require.True(t, host.checkWatches(3).WatchStatus.HasEqualSet)
	host.buildControl(classRead, &wire.RequestControl{EndedSubscriptions: []uint32{3}}).exchangeRow()
	require.Zero(t, f.server.config.Watches.CountTopics())
}

func TestSubscriptionWaitsForProofOfItsSession(t *testing.T) {
	f := newFixture(t)
	host := f.link.connectStranger()
	proofs := make([]*wire.SessionProof, 3*proofsPerTurn)
	for index := range proofs {
		proofs[index] = host.buildProof(uint32(len(proofs)-index), f.Companies[0].Operator)
	}
	host.buildControl(classSession, host.buildProofControl(proofs...)).queueRow()
	subscription := host.buildControl(classBulk, buildSubscription(1, 1)).queueRow()
	for f.runLoop(); !subscription.hasReply(); f.runLoop() {
		f.Now = f.Now.Add(TickInterval / 100) // Each job uses up the turn of its class.
		f.server.RunNextJob(&f.worker, f.Now)
	}
	require.Nil(t, subscription.takeReply().message.GetSubscriptionRefusal())
}

func TestRenewedSessionTakesOverSubscriptionsUnderItsOwnIdentity(t *testing.T) {
	for name, isAuthorized := range map[string]bool{"reader": true, "denied": false} {
		f := newFixture(t)
		host := f.link.connectHost(f.EnrollReader("reader"))
		host.subscribe(1, 1)
		proof := host.buildProof(2, f.IssueWorkload(0, name))
		proof.RenewedSession = 1
		control := host.buildProofControl(proof)
		control.ClosedSessions = []uint32{1}
		host.buildControl(classSession, control).exchangeRow()
		require.Empty(t, f.link.notices)
		f.changeKey()
		require.Equal(t, isAuthorized, host.takeMessage(f.link, 0) != nil, name)
	}
}

func TestFullQuotaEvictsTheSubscriptionsOfAVanishedHost(t *testing.T) {
	f := newFixture(t)
	hosts := f.connectWorkloads(8)
	withoutWatches, watchers, moved := hosts[0], hosts[1:7], hosts[7]
	isAccepted := func(host *testHost) bool {
		return host.buildControl(classBulk, buildSubscription(1, 1)).exchangeRow().message.GetSubscriptionRefusal() == nil
	}
	for _, host := range watchers {
		require.True(t, isAccepted(host))
		f.advanceTime(time.Second)
	}
	quota := &f.server.accounts.Companies[0].Workloads.SubscriptionBytes
	quota.Limit = quota.GetUsed()
	require.False(t, isAccepted(moved))
	require.False(t, isAccepted(moved), "a host that was in use was evicted")

	f.advanceTime(minEvictionIdleTime)
	require.True(t, watchers[0].hasSession())
	require.False(t, isAccepted(moved))
	require.True(t, isAccepted(moved))
	for index, host := range watchers {
		require.Equal(t, index != 1, host.hasSession(), "index=%d", index)
	}
	require.True(t, withoutWatches.hasSession())
}
