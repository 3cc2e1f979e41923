package host_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/host"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

func hasWrite(sent sentRequest) bool  { return len(sent.content.Write) > 0 }
func hasProofs(sent sentRequest) bool { return len(sent.control.Sessions) > 0 }

func TestFirstReadTakesTwoRoundTripsAndOneDial(t *testing.T) {
	f := newColdFixture(t, siteRoundTrips)
	require.Less(t, f.requireSuccess(f.startGet(f.session)), 2*39*ms+2*ms)
	require.EqualValues(t, 1, f.host.GetCounters().DialCount)
	require.Zero(t, f.host.GetCounters().RepetitionCount)
}

func TestIdleHostSendsNothingAndHasNoTimer(t *testing.T) {
	f := newFixture(t, siteRoundTrips)
	require.Zero(t, f.deadline)
	f.runFor(time.Minute)
	require.Empty(t, f.requests)
}

func TestLightHostSendsOneRequestPerOperationAtOnce(t *testing.T) {
	f := newFixture(t, siteRoundTrips)
	gets := f.startGets(20*ms, time.Second)
	require.Less(t, f.requireSuccess(gets...), 40*ms)
	require.Len(t, f.requests, len(gets))
	require.Zero(t, f.countRequests(hasProofs))
}

func TestLoadMakesRequestsLarger(t *testing.T) {
	f := newFixture(t, siteRoundTrips)
	gets := f.startGets(ms/10, 200*ms)
	require.Less(t, f.requireSuccess(gets...), 50*ms)
	require.Less(t, len(f.requests), len(gets)/15)
}

func TestBacklogOfOneSessionDoesNotDelayAnother(t *testing.T) {
	f := newFixture(t, siteRoundTrips)
	other := f.newSession("other")
	f.requireSuccess(f.startGet(other))
	for range 2000 {
		f.queueRead(f.session, buildList(), 0)
	}
	f.applyEffects()
	require.Less(t, f.requireSuccess(f.queueRead(other, buildList(), 0)), 2*40*ms)
}

func TestManyNewSessionsFitChannelsWithoutASession(t *testing.T) {
	f := newColdFixture(t, localRoundTrips)
	var gets []*operation
	for index := range 200 {
		gets = append(gets, f.startGet(f.newSession(fmt.Sprint(index))))
	}
	require.Less(t, f.requireSuccess(gets...), 50*ms)
	require.Zero(t, f.host.GetCounters().RepetitionCount)
}

func TestLargeFirstWriteWaitsForItsSession(t *testing.T) {
	f := newColdFixture(t, localRoundTrips)
	require.Less(t, f.requireSuccess(f.startPut(f.session, testKey, strings.Repeat("x", 100<<10))), 10*ms)
	require.Equal(t, 1, f.countRequests(hasWrite))
}

func TestQ1RenewalTakesANewSessionNumber(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	for range 2 {
		f.host.SetCredential(f.now, f.session, f.Companies[0].Issue(pki.RoleOperator, "first", f.now).Credential)
		f.requireSuccess(f.startGet(f.session))
	}
	var proofs []*wire.SessionProof
	var closed []uint32
	for _, sent := range f.requests {
		proofs, closed = append(proofs, sent.control.Sessions...), append(closed, sent.control.ClosedSessions...)
	}
	require.Len(t, proofs, 2)
	require.Equal(t, []uint32{1, 2, 2, 3},
		[]uint32{proofs[0].RenewedSession, proofs[0].Session, proofs[1].RenewedSession, proofs[1].Session})
	require.Equal(t, []uint32{1}, closed)
}

func TestMemberThatNeverAcceptsASessionCausesNoProofs(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.editNotices(func(message *wire.MemberMessage) { message.Sessions = nil }, 0, 1)
	other := f.newSession("other")
	for range 10 {
		f.requireSuccess(f.startGet(other))
		f.runFor(200 * ms)
	}
	require.Equal(t, 1, f.countRequests(hasProofs))
}

func TestWritesShareFramesAndAreRead(t *testing.T) {
	f := newFixture(t, siteRoundTrips)
	var writes []*operation
	for index := range 100 {
		writes = append(writes, f.startPut(f.session, testKey, fmt.Sprint(index)))
	}
	f.requireSuccess(writes...)
	require.Less(t, f.countRequests(hasWrite), 10)
	for _, o := range writes {
		require.Equal(t, wire.Code_CODE_OK, o.write.Result.Code)
		require.Len(t, o.write.Outcome.Signatures, 5)
	}
	f.requireValue("99")
}

func TestW2WriteWhoseRepliesAreLostExecutesOnce(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.SetScript(replicatest.DropReplies, allMembers...)
	write := f.startPut(f.session, testKey, "first")
	f.requireOpen(write, 10*time.Second)
	f.SetScript(nil, allMembers...)
	f.requireSuccess(f.startPut(f.session, testKey, "second"), write)
	f.requireValue("second")
}

func TestW4SentWriteFailsAtItsDeadlineWithoutAGateway(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.gateways[0].fromHost = dropAll
	write := f.startPut(f.session, testKey, "value")
	for _, g := range f.gateways {
		g.isDown = true
	}
	f.gateways[1].resetConnection()
	f.gateways[0].resetConnection()
	f.runFor(51 * time.Second)
	require.ErrorContains(t, write.err, "deadline has passed")
	require.True(t, write.write.WasSent())
}

func TestRevokedSessionFailsAloneBesideOthers(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	other := f.newSession("other")
	f.requireSuccess(f.startPut(other, testKey, "value"))
	f.requireSuccess(f.startRevocation("other"))
	require.Equal(t, wire.RequestClass_REQUEST_CLASS_REVOCATION, f.requests[len(f.requests)-1].content.Class)
	var accepted, refused []*operation
	for range 10 {
		accepted = append(accepted, f.startPut(f.session, testKey, "accepted"))
		refused = append(refused, f.startPut(other, testKey, "refused"))
	}
	require.Less(t, f.requireSuccess(accepted...), 20*ms)
	for _, write := range refused {
		f.requireError(write, hostapi.ErrNotAdmitted)
	}
}

func TestExpiredCertificateIsNotAdmitted(t *testing.T) {
	f := newFixture(t, siteRoundTrips)
	session := f.host.NewSession(f.Companies[0].IssueFor(pki.RoleOperator, "short", f.now, time.Minute).Credential)
	f.requireSuccess(f.startGet(session))
	f.runFor(2 * time.Minute)
	expired := f.queueRead(session, buildGet(testKey), 0)
	require.Less(t, f.requireSuccess(f.startGet(f.session)), 40*ms)
	f.requireError(expired, hostapi.ErrNotAdmitted)
	require.Zero(t, f.host.GetCounters().GatewayChangeCount)
}

func TestSessionThatSomeMembersAnswerAndOthersRefuseIsNotAdmitted(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.stopMembers(4, 5, 6)
	f.startMembers(4, 5, 6)
	refuseProofs := func(message *wire.MemberMessage) {
		for _, result := range message.Sessions {
			result.Refusal = &wire.Refusal{Reason: wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED}
		}
	}
	f.editNotices(refuseProofs, 4, 5, 6)
	f.SetScript(refuseReads(wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED), 4, 5, 6)
	f.requireOpen(f.startGet(f.session), 3*time.Second)
	require.Positive(t, f.countRequests(func(sent sentRequest) bool {
		return hasProofs(sent) && sent.control.Sessions[0].Session != 1 && sent.Members == 1<<memberCount-1
	}), "all members must judge the certificate again")
}

func TestRefusalsFailAReadOnlyFromEnoughMembers(t *testing.T) {
	for _, test := range []struct {
		reason        wire.RefusalReason
		requiredCount int
		expected      error
	}{
		{wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED, 3, hostapi.ErrRateLimited},
		{wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED, 5, hostapi.ErrNotAdmitted},
		{wire.RefusalReason_REFUSAL_REASON_HISTORY_CHANGED, 5, hostapi.ErrHistoryChanged},
	} {
		t.Run(test.reason.String(), func(t *testing.T) {
			f := newFixture(t, siteRoundTrips)
			f.SetScript(refuseReads(test.reason), allMembers[:test.requiredCount-1]...)
			get := f.startGet(f.session)
			f.runFor(3 * time.Second)
			require.NoError(t, get.err)
			f.SetScript(refuseReads(test.reason), allMembers[:test.requiredCount]...)
			f.requireError(f.startGet(f.session), test.expected)
		})
	}
}

func TestPinnedReadFailsOnlyWithoutAQuorumOfPins(t *testing.T) {
	for name, test := range map[string]struct {
		refusing, silent []int
		isEnded          bool
		expected         error
	}{
		"f refuse":                     {refusing: []int{0, 1}},
		"f refuse, and a gateway ends": {refusing: []int{0, 1}, isEnded: true},
		"f+1 refuse":                   {refusing: []int{0, 1, 2}, expected: hostapi.ErrPinUnavailable},
		"one refuses, f are silent":    {refusing: []int{0}, silent: []int{1, 2}, expected: hostapi.ErrPinUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, localRoundTrips)
			f.SetScript(replicatest.RefusePinnedReads, test.refusing...)
			f.SetScript(replicatest.DropReplies, test.silent...)
			if test.isEnded {
				f.gateways[0].endDecidedRequests(wire.EndReason_END_REASON_NO_QUORUM)
			}
			read := f.queueRead(f.session, &wire.Query{
				Kind:  &wire.Query_List{List: &wire.ListQuery{Prefix: "org1/default/"}},
				Point: &wire.LogPoint{Sequence: f.Machine.GetExecutedSequence(), IsPinned: true},
			}, 0)
			f.applyEffects()
			f.requireError(read, test.expected)
		})
	}
}

// endDecidedRequests has the gateway replace each decision by the end of its request.
func (g *gateway) endDecidedRequests(reason wire.EndReason) {
	g.toHost = func(kind exchange.Kind, payload []byte) bool {
		if kind == exchange.KindDecision {
			decision := &wire.Decision{}
			require.NoError(g.f.t, decision.UnmarshalVT(payload))
			g.sendItem(exchange.KindRequestEnd, &wire.RequestEnd{Number: decision.Number, Reason: reason})
		}
		return kind != exchange.KindDecision
	}
}

func TestSkippedReadsAfterProgressAreNoRepetitions(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.SetScript(func(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		for _, answer := range reply.GetReadReply().GetAnswers() {
			for position := 1; position < answer.GetStatementCount(); position++ {
				*answer.GetStatement(position) = wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_SKIPPED)
			}
		}
		return reply
	}, allMembers...)
	before := f.host.GetCounters().RepetitionCount
	var gets []*operation
	for range 30 {
		gets = append(gets, f.queueRead(f.session, buildGet(testKey), 0))
	}
	f.applyEffects()
	require.Less(t, f.requireSuccess(gets...), 100*ms)
	require.Equal(t, before, f.host.GetCounters().RepetitionCount)
}

func TestCloseCompletesOperationsInEveryState(t *testing.T) {
	for name, closeAll := range map[string]func(*fixture){
		"session": func(f *fixture) { f.host.CloseSession(f.now, f.session) },
		"host":    func(f *fixture) { f.host.Close(f.now) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, localRoundTrips)
			f.SetScript(replicatest.DropReplies, allMembers...)
			operations := append(f.startGets(20*ms, 3*time.Second), f.startPut(f.session, testKey, "value"), f.startStatus(1))
			closeAll(f)
			f.applyEffects()
			for _, o := range operations {
				require.ErrorIs(t, o.err, hostapi.ErrClosed)
			}
			f.runFor(15 * time.Second)
			require.Zero(t, f.deadline)
		})
	}
}

func TestStatusAsksOneMember(t *testing.T) {
	f := newColdFixture(t, siteRoundTrips)
	status := f.startStatus(2)
	require.Less(t, f.requireSuccess(status), 2*31*ms+2*ms)
	require.True(t, status.call.Reply.StatusReport.IsServing)
	require.Zero(t, f.members[3].handshakeCount)

	f.stopMembers(2)
	for range 20 {
		status = f.startStatus(2)
		f.waitForCompletion(status)
		require.ErrorContains(t, status.err, "no link")
		require.Less(t, status.latency, 2*ms)
	}
	f.startMembers(2)
	require.Less(t, f.requireSuccess(f.startStatus(2)), 200*ms)
}

func TestCallBypassesGatewayThatLacksTheMemberOrIsSilent(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.gateways[0].disconnectLink(3)
	require.Less(t, f.requireSuccess(f.startStatus(3)), 5*ms)
	f.gateways[0].fromHost = dropAll
	require.Less(t, f.requireSuccess(f.startStatus(2)), 500*ms)
}

func TestCallsFindTheOnlyGatewayThatIsNotSilent(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	survivor := len(f.gateways) - 1
	for _, g := range f.gateways[:survivor] {
		g.fromHost, g.toHost = dropAll, dropAll
	}
	for range 15 {
		call := f.startStatus(2)
		f.runFor(2 * time.Second)
		f.host.Cancel(&call.call.Operation)
	}
	require.Equal(t, survivor, f.getCurrentGateway())
	require.Less(t, f.requireSuccess(f.startStatus(2)), 50*ms)
}

func TestCallFailsWithoutAnyGateway(t *testing.T) {
	f := newColdFixture(t, localRoundTrips)
	for _, g := range f.gateways {
		g.isDown = true
	}
	f.requireError(f.startStatus(2), errRefused)
}

func TestR10IssuerCheckNeedsNoSessionButABinding(t *testing.T) {
	f := newColdFixture(t, localRoundTrips)
	f.editNotices(func(message *wire.MemberMessage) { message.Bindings = nil }, 1)
	check := &wire.IssuerCheck{Chain: f.Companies[0].Issue(pki.RoleIssuer, "", f.now).Chain}
	control := &wire.RequestControl{Call: &wire.RequestControl_IssuerCheck{IssuerCheck: check}}
	bound, unbound := f.startCalls(nil, control, 0)[0], f.startCalls(nil, control, 1)[0]
	f.requireSuccess(bound)
	require.Equal(t, f.Genesis.Epoch.Digest, bound.call.Epoch.Digest)
	f.requireError(unbound, quorum.ErrInactiveKey)
}

func TestProbeComparesEveryMember(t *testing.T) {
	f := newFixture(t, siteRoundTrips)
	f.SetScript(replicatest.ForgeReplies, 6)
	f.SetScript(replicatest.DropReplies, 1)
	o, probe := &operation{}, &host.Probe{}
	probe.Owner = o
	f.host.StartProbe(f.now, f.session, probe)
	f.applyEffects()
	f.requireSuccess(o)
	require.EqualValues(t, 0b1111101, probe.Compared)
	for member, counters := range f.host.GetMemberCounters() {
		require.Equal(t, member == 6, counters.OutvotedCount == 1, "member %d", member)
		require.Equal(t, member == 1, counters.LateCount == 1, "member %d", member)
	}
}

// A member that names another block is compared with no quorum, so only its result can show that it is false.
func TestProbeCountsResultThatNoStateHas(t *testing.T) {
	f := newFixture(t, siteRoundTrips)
	for member, code := range map[int]wire.Code{5: wire.Code_CODE_NOT_ADMITTED, 6: wire.Code_CODE_NOT_FOUND} {
		replaceResult := replicatest.EditResults(func(_ *wire.Read, result *wire.QueryResult) bool {
			result.Reset()
			result.Code = code
			return true
		})
		f.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
			for _, answer := range replaceResult(request, reply).GetReadReply().GetAnswers() {
				statement := answer.GetStatement(0)
				*statement = wire.NewStatement(statement.GetLastChange()+1, new(statement.GetResultDigest())[:])
			}
			return reply
		}, member)
	}
	o, probe := &operation{}, &host.Probe{}
	probe.Owner = o
	f.host.StartProbe(f.now, f.session, probe)
	f.applyEffects()
	f.requireSuccess(o)
	require.EqualValues(t, 0b1111111, probe.Answered)
	for member, counters := range f.host.GetMemberCounters() {
		require.Equal(t, member == 6, counters.OutvotedCount == 1, "member %d", member)
	}
}

func TestChannelsWithoutASessionGetOneExpiredProofPerRequest(t *testing.T) {
	f := newColdFixture(t, localRoundTrips)
	var gets []*operation
	for index := range 20 {
		key := f.Companies[0].IssueFor(pki.RoleOperator, fmt.Sprint(index), f.now.Add(-time.Hour), time.Minute)
		gets = append(gets, f.startGet(f.host.NewSession(key.Credential)))
	}
	for _, get := range gets {
		f.requireError(get, hostapi.ErrNotAdmitted)
	}
	require.Zero(t, f.countRequests(func(sent sentRequest) bool { return len(sent.control.Sessions) > 1 }))
}
