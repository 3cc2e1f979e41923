package host_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/host"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// editDecisions has every gateway pass its decisions through edit.
func (f *fixture) editDecisions(edit func(*wire.Decision)) {
	for _, g := range f.gateways {
		g.toHost = func(kind exchange.Kind, payload []byte) bool {
			if kind == exchange.KindDecision {
				decision := &wire.Decision{}
				require.NoError(f.t, decision.UnmarshalVT(payload))
				edit(decision)
				g.sendItem(kind, decision)
			}
			return kind != exchange.KindDecision
		}
	}
}

// keepMembers leaves the first count members of a decision.
func keepMembers(decision *wire.Decision, count int) {
	decision.Members, decision.Tags = decision.Members&(1<<count-1), decision.Tags[:count*exchange.TagSize]
}

func TestQ2AlteredDecisionDoesNotCount(t *testing.T) {
	var previous *wire.Decision
	for name, edit := range map[string]func(*wire.Decision){
		"result":      func(d *wire.Decision) { d.Result = append(d.Result, 0x78, 1) },
		"last change": func(d *wire.Decision) { d.LastChange++ },
		"epoch":       func(d *wire.Decision) { d.EpochDigest = make([]byte, 32) },
		"q-1 tags":    func(d *wire.Decision) { keepMembers(d, 4) },
		"short tags":  func(d *wire.Decision) { d.Tags = d.Tags[1:] },
		"one tag q times": func(d *wire.Decision) {
			d.Tags = bytes.Repeat(d.Tags[:exchange.TagSize], len(d.Tags)/exchange.TagSize)
		},
		"answer to an earlier request": func(d *wire.Decision) {
			d.Members, d.Tags, d.Result, d.LastChange = previous.Members, previous.Tags, previous.Result, previous.LastChange
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, localRoundTrips)
			f.editDecisions(func(d *wire.Decision) { previous = d })
			f.requireSuccess(f.startGet(f.session))
			f.editDecisions(edit)
			get, write := f.startGet(f.session), f.startPut(f.session, testKey, "value")
			f.requireOpen(get, 3*time.Second)
			require.False(t, write.isDone)
			for _, counters := range f.host.GetMemberCounters() {
				require.Zero(t, counters.ForgedCount+counters.OutvotedCount, "a gateway must not accuse a member")
			}
			f.editDecisions(func(*wire.Decision) {})
			f.requireSuccess(get, write)
		})
	}
}

func TestQ2DecisionOfAnotherReadDoesNotCount(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.editDecisions(func(d *wire.Decision) { d.Index ^= 1 })
	first := f.queueRead(f.session, buildGet("org2/default/key"), 0)
	f.requireOpen(f.startGet(f.session), 3*time.Second)
	require.False(t, first.isDone)
}

func TestF2ResendThatAvoidsAnotherMemberNeedsNoBudget(t *testing.T) {
	f := newFixture(t, [memberCount]time.Duration{ms, ms, ms, ms, ms, 2 * ms, 2 * ms})
	f.members[0].editAnswer = func(answer *wire.AnswerRow) { answer.Statements[exchange.StatementSize-1]++ }
	before := f.host.GetCounters()
	require.Less(t, f.requireSuccess(f.startGet(f.session)), 10*ms)
	require.Equal(t, before.RequestCount+2, f.host.GetCounters().RequestCount)
	require.Equal(t, before.RepetitionCount, f.host.GetCounters().RepetitionCount)
}

func TestQ2MembersWithInvalidTagsOrSignaturesAreAvoided(t *testing.T) {
	for name, spoil := range map[string]func(*wire.AnswerRow){
		"tag": func(answer *wire.AnswerRow) {
			if len(answer.Statements) > 0 {
				answer.Statements[exchange.StatementSize-1]++
			}
		},
		"signature": func(answer *wire.AnswerRow) { answer.Signature = make([]byte, len(answer.Signature)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, [memberCount]time.Duration{ms, ms, ms, ms, ms, 2 * ms, 2 * ms})
			f.members[0].editAnswer, f.members[1].editAnswer = spoil, spoil
			require.Less(t, f.requireSuccess(f.startPut(f.session, testKey, "value")), 10*ms)
			f.requests = nil
			f.requireSuccess(f.startGet(f.session), f.startPut(f.session, testKey, "value"))
			require.Len(t, f.requests, 2)
			require.EqualValues(t, 0b11, f.requests[0].AvoidedMembers)

			// The period is 10 s, and doubles.
			f.runFor(11 * time.Second)
			f.requireSuccess(f.startPut(f.session, testKey, "value"))
			require.Zero(t, f.requests[2].AvoidedMembers)
			f.runFor(11 * time.Second)
			f.requests = nil
			f.requireSuccess(f.startPut(f.session, testKey, "value"))
			require.Len(t, f.requests, 1)

			f.gateways[0].resetConnection()
			f.requests = nil
			f.requireSuccess(f.startGet(f.session))
			require.Zero(t, f.requests[0].AvoidedMembers, "the first gateway may have altered the tags")
		})
	}
}

// bindTo has members bind their channels to a key that the log lacks.
func (f *fixture) bindTo(lifetime time.Duration, isActiveKey bool, members ...int) {
	for _, member := range members {
		company := f.Companies[member]
		privateKey := company.GenerateKey()
		if isActiveKey {
			privateKey = company.ActiveKey.PrivateKey
		}
		key := company.Certify(pki.RoleReplicaSigning, "", privateKey, f.now, lifetime)
		f.Replicas[member].BindingKey.Store(&key)
	}
}

func TestR3AnswerNeedsBindingToTheVotingKey(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.bindTo(time.Hour, false, 0, 1)
	f.requireSuccess(f.startGet(f.session))
	f.bindTo(time.Hour, false, 2)
	f.requireOpen(f.startGet(f.session), 5*time.Second)
}

func TestK3BindingExpiresAtEachAnswer(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.bindTo(time.Minute, true, 0, 1, 2)
	f.requireSuccess(f.startGet(f.session))
	f.runFor(2 * time.Minute)
	get, write := f.startGet(f.session), f.startPut(f.session, testKey, "value")
	f.requireOpen(get, 5*time.Second)
	require.False(t, write.isDone)
	f.bindTo(time.Minute, true, 0, 1, 2)
	f.requireSuccess(get, write)
}

func TestK4BindingSetRetainsOnlyTheLastOfThePreviousVersion(t *testing.T) {
	for versionStep, expectedInvalidCount := range map[uint32]uint64{1: 3, 2: 0} {
		f := newFixture(t, localRoundTrips)
		f.requireSuccess(f.startGet(f.session))
		f.editNotices(func(message *wire.MemberMessage) {
			message.Bindings = &wire.BindingSet{Version: 1 + versionStep, Bindings: []*wire.Binding{{}}, RetainsLast: true}
		}, 0, 1, 2)
		f.requireSuccess(f.startGets(10*ms, 200*ms)...)
		require.Equal(t, expectedInvalidCount, f.host.GetStatistics().InvalidBindingCount)
	}
}

func TestBindingsThatAGatewayDroppedArriveThroughTheStandby(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.bindTo(time.Minute, true, allMembers...)
	f.requireSuccess(f.startGet(f.session))
	f.runFor(2 * time.Minute)
	f.bindTo(time.Hour, true, allMembers...)
	f.gateways[0].toHost = func(kind exchange.Kind, _ []byte) bool { return kind != exchange.KindNotice }
	require.Less(t, f.requireSuccess(f.startGet(f.session)), 60*ms)
}

func TestR8RefusalsOnUnboundChannelsFailNothing(t *testing.T) {
	f := newColdFixture(t, localRoundTrips)
	f.editNotices(func(message *wire.MemberMessage) { message.Bindings = nil }, 0, 1, 2)
	f.SetScript(replicatest.RefuseRequests, allMembers...)
	get, write := f.startGet(f.session), f.startPut(f.session, testKey, "value")
	f.requireOpen(get, 5*time.Second)
	require.False(t, write.isDone)
}

// recordNotices returns the list to which the gateway's notices are appended.
func (g *gateway) recordNotices() *[]*wire.Notice {
	notices := &[]*wire.Notice{}
	g.toHost = func(kind exchange.Kind, payload []byte) bool {
		if notice := (&wire.Notice{}); kind == exchange.KindNotice && notice.UnmarshalVT(payload) == nil {
			*notices = append(*notices, notice)
		}
		return true
	}
	return notices
}

func TestReplayedNoticesFailNothingAndCauseNoWork(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	notices := f.gateways[0].recordNotices()
	f.SetScript(replicatest.RefuseRequests, allMembers...)
	f.waitForCompletion(f.startGet(f.session))
	f.SetScript(refuseReads(wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED), allMembers...)
	get := f.startGet(f.session)
	f.runFor(ms + ms/2)
	f.SetScript(nil, allMembers...)
	f.requireSuccess(get)
	f.requireSuccess(f.startGets(time.Second, 31*time.Second)...)

	f.requests = nil
	for range 10 {
		get = f.startGet(f.session)
		f.runFor(2 * hostDelay)
		for _, notice := range slices.Clone(*notices) {
			f.gateways[0].sendItem(exchange.KindNotice, notice)
			renumbered := notice.CloneVT()
			renumbered.Number = f.requests[len(f.requests)-1].content.Number
			f.gateways[0].sendItem(exchange.KindNotice, renumbered)
		}
		f.requireSuccess(get)
	}
	require.Zero(t, f.countRequests(hasProofs))
}

func TestMemberCannotMakeHostVerifyUnboundedBindings(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	version, company := uint32(10), f.Companies[1]
	invalid := membership.SignBinding(f.Genesis.ClusterID, nil, company.ActiveKey.Credential, company.ActiveKey.Credential)
	f.editNotices(func(message *wire.MemberMessage) {
		version++
		message.Bindings = &wire.BindingSet{Version: version, Bindings: []*wire.Binding{invalid}}
	}, 1)
	f.requireSuccess(f.startGets(2*ms, time.Second)...)
	require.InDelta(t, 64+32, f.host.GetStatistics().InvalidBindingCount, 2)
}

func TestLongRefusalIsNotRetained(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.SetScript(func(request *wire.ClientMessage, _ *wire.ReplicaMessage) *wire.ReplicaMessage {
		reply := replicatest.BuildRefusal(request.RequestId, wire.RefusalReason_REFUSAL_REASON_OVERLOADED)
		reply.GetRefusal().Detail = strings.Repeat("x", 100<<10)
		return reply
	}, 1)
	status := f.startStatus(1)
	f.waitForCompletion(status)
	require.Len(t, hostapi.GetRefusal(status.err).Detail, 512)
}

func (f *fixture) subscribe(id uint32) {
	f.host.Subscribe(f.now, host.Subscription{Session: f.session, ID: id, KeyOrPrefix: testKey})
	f.applyEffects()
}

func (f *fixture) sendHints(members ...int) {
	for _, member := range members {
		hints := &wire.Hints{Subscriptions: []uint32{1}, Sequences: []uint64{5}}
		f.members[member].latest.HandleReply(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Hints{Hints: hints}})
	}
	f.runFor(200 * ms)
}

func TestR6HintCountsOnceAndNeedsBinding(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.bindTo(time.Minute, true, 1)
	f.requireSuccess(f.startGet(f.session))
	f.subscribe(1)
	f.runFor(2 * time.Minute)
	notices := f.gateways[0].recordNotices()
	f.sendHints(0, 1)
	f.gateways[0].sendItem(exchange.KindNotice, (*notices)[0])
	f.runFor(ms)
	require.Len(t, f.hints, 1)
	require.Equal(t, 0, f.hints[0].Member)
}

func FuzzHandleMessage(fuzz *testing.F) {
	for kind, payload := range map[exchange.Kind]wire.Encodable{
		exchange.KindDecision:     &wire.Decision{Number: 20, Members: 0b11111, Tags: make([]byte, 5*exchange.TagSize)},
		exchange.KindNotice:       &wire.Notice{Number: 20, Member: 1, Rejection: wire.Rejection_REJECTION_UNKNOWN_CHANNEL},
		exchange.KindRequestEnd:   &wire.RequestEnd{Number: 20},
		exchange.KindReachability: &wire.Reachability{LinkedMembers: 3},
		exchange.KindHandshake:    &wire.HandshakePart{Member: 1, Number: 8},
		exchange.KindEpoch:        &wire.Epoch{Number: 2},
	} {
		fuzz.Add(exchange.AppendItem(nil, kind, payload), wire.Encode(&wire.MemberMessage{
			ReadRefusals: []byte{0, 4, 9, 6, 1}, Sessions: []*wire.SessionResult{{Session: 1, Refusal: &wire.Refusal{}}},
			Bindings: &wire.BindingSet{Version: 9, Bindings: []*wire.Binding{{}}}, Hints: &wire.Hints{},
			MemberListUpdate: &wire.MemberListUpdate{}, WatchStatus: &wire.WatchStatus{}, Load: &wire.MemberLoad{},
		}))
	}
	// The first argument is from the current gateway, and the second from f members.
	fuzz.Fuzz(func(t *testing.T, message, notice []byte) {
		f := newFixture(t, localRoundTrips)
		f.editNotices(func(edited *wire.MemberMessage) {
			if parsed := (&wire.MemberMessage{}); parsed.UnmarshalVT(notice) == nil {
				edited.Reset()
				_ = edited.UnmarshalVT(notice) // It has just succeeded.
			}
		}, 0, 1)
		operations := []*operation{f.startGet(f.session), f.startPut(f.session, testKey, "value"), f.startStatus(2)}
		f.startWatchCheck()
		if f.host.HandleMessage(f.now, f.gateways[0].connection, message) != nil {
			f.gateways[0].resetConnection()
		}
		f.applyEffects()
		f.requireSuccess(operations[:2]...)
		f.requireValue("value")
	})
}

// stateRemoval has members state a list without the last company, in each notice.
func (f *fixture) stateRemoval(members ...int) {
	known, clusterID := f.Genesis.Epoch.MemberList, f.Genesis.ClusterID
	change := &wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: f.Companies[6].Name}}
	step := &wire.MemberListStep{Sequence: 1, Change: wire.Encode(change)}
	for _, company := range f.Companies[:5] {
		step.Approvals = append(step.Approvals, known.SignApproval(clusterID, step.Change, company.Operator.Credential))
	}
	for _, member := range members {
		replica, exporter := f.Replicas[member], f.members[member].exporter
		binding := membership.SignBinding(
			clusterID, exporter, replica.ChannelKey.Credential, replica.Company.ActiveKey.Credential)
		f.members[member].editNotice = func(message *wire.MemberMessage) {
			message.MemberListUpdate = &wire.MemberListUpdate{Binding: binding, Steps: []*wire.MemberListStep{step}}
		}
	}
}

func TestR7RequestsStartAgainUnderAConfirmedMemberList(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.stateRemoval(0, 1)
	f.requireSuccess(f.startGet(f.session))
	require.Zero(t, f.host.GetMembers().Version)
	require.Contains(t, f.host.DescribeMembers(), "obtain a current trust file")

	// The members go on answering in an epoch of the earlier list.
	f.stateRemoval(2)
	f.requests = nil
	get, write := f.startGet(f.session), f.startPut(f.session, testKey, "value")
	f.requireOpen(get, time.Second)
	require.False(t, write.isDone)
	require.EqualValues(t, 1, f.host.GetMembers().Version)
	require.Positive(t, f.countRequests(func(sent sentRequest) bool {
		return hasWrite(sent) && sent.content.MemberListVersion == 1 && sent.Members < 1<<6
	}))
}

func TestReplayedBindingsDoNotReplaceLaterOnes(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	notices := f.gateways[0].recordNotices()
	f.bindTo(time.Minute, true, allMembers...)
	f.requireSuccess(f.startGet(f.session))
	f.runFor(2 * time.Minute)
	earlier := slices.Clone(*notices)
	f.bindTo(time.Hour, true, allMembers...)
	f.requireSuccess(f.startGet(f.session))
	for _, notice := range earlier {
		f.gateways[0].sendItem(exchange.KindNotice, notice)
	}
	f.runFor(time.Second)
	require.Zero(t, f.host.GetStatistics().InvalidBindingCount)
}

func TestF1LoadOnAnUnboundChannelDoesNotCount(t *testing.T) {
	f := newColdFixture(t, localRoundTrips)
	f.editNotices(func(message *wire.MemberMessage) { message.Bindings = nil }, 0, 1)
	f.reportDelay(100*ms, 3, 4, 5, 6)
	f.requireSuccess(f.startGets(getInterval, 2*time.Second)...)
	f.gateways[0].fromHost = dropAll
	f.startGets(getInterval, time.Second)
	require.Positive(t, f.host.GetCounters().CopyCount)
	require.Zero(t, f.getCurrentGateway(), "K3 violated: stolen channel keys have moved the host")
}

// A binding fails its check while the host's clock precedes its certificate. The member does not send it again.
func TestF4InvalidBindingIsReplacedAlthoughTheEarlierOneCountsForWrites(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.bindTo(time.Hour, false, 2)
	f.requireSuccess(f.startGet(f.session))
	f.runFor(time.Second)
	f.stopMembers(5, 6)
	f.bindTo(time.Hour, true, 2)
	f.editNotices(func(message *wire.MemberMessage) {
		if set := message.Bindings; set != nil {
			message.Bindings = &wire.BindingSet{Version: set.Version, Bindings: []*wire.Binding{{}}, RetainsLast: true}
		}
	}, 2)
	f.requireSuccess(f.startPut(f.session, testKey, "value"))
	require.Positive(t, f.host.GetStatistics().InvalidBindingCount)
	f.editNotices(nil, 2)
	require.Less(t, f.requireSuccess(f.startGet(f.session)), 2*time.Second)
}
