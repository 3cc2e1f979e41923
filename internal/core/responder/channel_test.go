package responder

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service/servicetest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestFirstRequestWaitsForItsHandshakeAndLaterOnesForItsProofs(t *testing.T) {
	f := newFixture(t)
	host, handshake := f.link.startHost()
	handshake.Send([]byte("flight"))
	operator := f.Companies[0].Operator
	first := host.buildControl(classSession, host.buildProofControl(host.buildProof(1, operator)), buildGet(1)).sendRow()
	second := host.buildGet().sendRow()
	write := host.buildWrite(classWrite, f.SignRequest(operator, servicetest.BuildPut([]byte("value")))).sendRow()
	require.Equal(t, "hello", string(handshake.received))
	require.Equal(t, "flight", string(f.link.handshakeParts[0].Data))
	require.False(t, first.hasReply() || second.hasReply())

	handshake.End(host.exporter)
	f.runUntilIdle()
	reply := first.takeReply()
	require.True(t, reply.hasValue(servicetest.Value))
	require.NotEmpty(t, reply.message.Sessions[0].ResumptionToken)
	require.True(t, second.takeReply().hasValue(servicetest.Value),
		"Q1 violated: a read has overtaken its session's proof")
	require.NotZero(t, host.getChannel().account.WaitingWriteCost.GetUsed(), "the account must pay for the write")
	f.executeSubmitted()
	require.Len(t, write.takeReply().indexes, 1)
	require.Zero(t, f.link.strangerChannels.GetUsed())
	f.requireIdle()
}

func TestQ1OnlyReadOfUnknownSessionWaitsForProofs(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	host.buildControl(classSession, host.buildProofControl(host.buildProof(2, f.IssueWorkload(0, "app")))).queueRow()
	known, unknown := host.buildGet().queueRow(), host.buildRequest(classRead, buildGet(2), buildGet(3)).queueRow()
	f.runLoop()
	require.True(t, known.hasReply())
	require.False(t, unknown.hasReply(), "Q1 violated: a read has overtaken its session's proof")
	f.runUntilIdle()
	require.Equal(t, []byte{1, byte(reasonNoSession)}, unknown.takeReply().message.ReadRefusals)
	f.requireIdle()
}

func TestHandshakeThatEndsWithoutChannelReleasesItsRows(t *testing.T) {
	sendPart := func(h *testHost, number uint32, data []byte) {
		h.link.queueItem(exchange.KindHandshake, &wire.HandshakePart{Route: h.route, Number: number, Data: data})
	}
	for name, test := range map[string]struct {
		end        func(h *testHost)
		isReported bool
	}{
		"failed":   {func(*testHost) {}, true},
		"aborted":  {func(h *testHost) { sendPart(h, 1, nil) }, false},
		"replaced": {func(h *testHost) { sendPart(h, 2, []byte("hello")); sendPart(h, 2, nil) }, false},
		"too long": {func(h *testHost) { sendPart(h, 1, make([]byte, exchange.MaxHandshakeBytes)) }, true},
	} {
		f := newFixture(t)
		host, handshake := f.link.startHost()
		request := host.buildGet().sendRow()
		test.end(host)
		require.Equal(t, name != "failed", handshake.isAborted, name)
		for _, started := range f.handshakes {
			started.End(nil)
		}
		f.runUntilIdle()
		require.Equal(t, rejectionUnknownChannel, request.takeReply().Rejection, name)
		require.Equal(t, test.isReported, len(f.link.handshakeParts) == 1, name)
		require.Zero(t, f.link.strangerChannels.GetUsed(), name)
		f.requireIdle()
	}
}

func TestStrangersAreBoundedAndShortLived(t *testing.T) {
	f := newFixture(t)
	f.link.strangerChannels.Limit = 1
	stranger := f.link.connectStranger()
	f.link.queueItem(exchange.KindHandshake, &wire.HandshakePart{Route: 1000, Number: 1, Data: []byte("hello")})
	f.addLink(0).connectStranger()
	require.Len(t, f.handshakes, 2)
	require.Empty(t, f.link.handshakeParts[0].Data)

	padded := stranger.buildControl(classBulk,
		&wire.RequestControl{EpochDigest: make([]byte, exchange.MaxAnonymousContentBytes)})
	require.Equal(t, wire.Rejection_REJECTION_MALFORMED, padded.exchangeRow().Rejection)
	status := &wire.RequestControl{Call: &wire.RequestControl_Status{}}
	f.advanceTime(StrangerLifetime - 5*time.Second)
	require.Equal(t, reasonNoSession, stranger.buildControl(classSession, status).exchangeRow().getRefusal())
	f.advanceTime(5 * time.Second)
	require.Equal(t, rejectionUnknownChannel, stranger.buildGet().exchangeRow().Rejection)
	require.Zero(t, f.server.companies[0].strangerChannels.GetUsed())
}

func TestOldestStrangerMakesRoomForANewHost(t *testing.T) {
	f := newFixture(t)
	f.link.strangerChannels.Limit = 4
	established := f.connectOperator()
	oldest := f.link.connectStranger()
	_, unfinished := f.link.startHost()
	f.link.connectStranger()
	f.advanceTime(minStrangerAge)
	for range 2 {
		require.Equal(t, reasonNone, f.connectOperator().buildGet().exchangeRow().getRefusal())
		f.link.connectStranger()
	}
	require.Equal(t, rejectionUnknownChannel, oldest.buildGet().exchangeRow().Rejection)
	require.False(t, unfinished.isCurrent())
	require.NotEmpty(t, established.buildGet().exchangeRow().Statements)
}

func TestR1SessionNeedsItsKeyAndHostKeyOnThisChannel(t *testing.T) {
	f := newFixture(t)
	operator, victim := f.Companies[0].Operator, f.link.connectStranger()
	valid := victim.buildProofControl(victim.buildProof(1, operator))
	token := victim.buildControl(classSession, valid).exchangeRow().message.Sessions[0].ResumptionToken

	stolen := &wire.SessionProof{
		Session: 1, Chain: operator.Chain, Signature: valid.Sessions[0].Signature, ResumptionToken: token,
	}
	for _, name := range []string{"replayed", "no host key", "own host key"} {
		thief := f.link.connectStranger()
		thief.signer = f.Companies[1].ActiveKey.Signer
		control := map[string]*wire.RequestControl{
			"replayed":     valid,
			"no host key":  {Sessions: []*wire.SessionProof{stolen}},
			"own host key": thief.buildProofControl(stolen),
		}[name]
		reply := thief.buildControl(classSession, control, buildGet(1)).exchangeRow()
		require.Equal(t, reasonInvalid, reply.message.Sessions[0].GetRefusal().GetReason(), "R1 violated: %s", name)
		require.Empty(t, reply.Statements, name)
		require.Nil(t, reply.message.Bindings, "the proof may be for another cluster")
	}
}

func TestR1EachProofOfRequestHasItsOwnResultAndCanBeResumed(t *testing.T) {
	f := newFixture(t)
	host := f.link.connectStranger()
	var proofs []*wire.SessionProof
	for index := range uint32(2*proofsPerTurn + 1) {
		proofs = append(proofs, host.buildProof(index+1, f.IssueWorkload(0, fmt.Sprint("app", index))))
	}
	proofs[3].Signature[0] ^= 1
	proofs[proofsPerTurn+1] = host.buildProof(1000, f.Companies[0].ActiveKey)
	refusals := map[int]wire.RefusalReason{3: reasonInvalid, proofsPerTurn + 1: reasonNotAdmitted}
	for _, expectedResumedCount := range []int{0, len(proofs) - len(refusals)} {
		results := f.link.connectStranger().sendProofs(proofs...).message.Sessions
		require.Len(t, results, len(proofs))
		for index, result := range results {
			require.Equal(t, proofs[index].Session, result.Session)
			require.Equal(t, refusals[index], result.GetRefusal().GetReason(), "index=%d", index)
			proofs[index].ResumptionToken = result.ResumptionToken
		}
		require.EqualValues(t, expectedResumedCount, f.counters.ResumedSessionCount.Load())
	}
	require.EqualValues(t, 2*(len(proofs)-len(refusals)), f.counters.SessionCount.Load())
}

func TestQ1SessionNumberKeepsItsIdentity(t *testing.T) {
	f := newFixture(t)
	denied := f.IssueWorkload(1, "denied")
	host := f.link.connectHost(denied)
	require.Equal(t, reasonInvalid, host.openSession(1, f.Companies[0].Operator), "Q1 violated")
	require.False(t, host.buildGet().exchangeRow().hasValue(servicetest.Value))
	require.Equal(t, reasonNone, host.openSession(1, denied))
	require.EqualValues(t, 1, f.counters.SessionCount.Load())
}

func TestSessionExpiresWithItsCertificate(t *testing.T) {
	f := newFixture(t)
	host := f.link.connectHost(f.EnrollReader("app"))
	host.getChannel().sessions[0].reader.Identity.NotAfter = f.Now.Add(time.Second)
	host.requireValue()
	f.advanceTime(2 * time.Second)
	require.Equal(t, reasonNoSession, host.buildGet().exchangeRow().getReadRefusal(0))
}

func (f *fixture) requireNoChannel() {
	f.t.Helper()
	accountCount, channelCount := f.server.accounts.GetCounts()
	require.Zero(f.t, accountCount+channelCount+int(f.counters.SessionCount.Load())+f.server.config.Watches.CountTopics())
	require.Empty(f.t, f.server.ListChannels())
}

func TestClosingRequestIsAnsweredAndReleasesEverything(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	host.subscribe(1, 1)
	reply := host.buildControl(classRead, &wire.RequestControl{ClosesChannel: true}, buildGet(1)).exchangeRow()
	require.True(t, reply.hasValue(servicetest.Value))
	require.Equal(t, rejectionUnknownChannel, host.buildGet().exchangeRow().Rejection)
	f.requireNoChannel()
}

// extendCertificates lets the member serve for a day.
func (f *fixture) extendCertificates() {
	f.Credentials.NotAfter = f.Now.Add(24 * time.Hour)
	f.Node.Serving.ActiveKey.NotAfter = f.Credentials.NotAfter
}

func TestF4IdleSessionsAndChannelsExpire(t *testing.T) {
	f := newFixture(t)
	f.extendCertificates()
	host := f.connectOperator()
	for _, session := range []uint32{2, 3} {
		require.Equal(t, reasonNone, host.openSession(session, f.Companies[0].Operator))
	}
	host.subscribe(1, 3)
	f.advanceTime(IdleTimeout / 2)
	host.requireValue()
	f.advanceTime(IdleTimeout / 2)
	reply := host.buildRequest(classRead, buildGet(1), buildGet(2), buildGet(3)).exchangeRow()
	require.Equal(t, []byte{1, byte(reasonNoSession)}, reply.message.ReadRefusals)
	f.advanceTime(IdleTimeout)
	f.requireNoChannel()
}

// connectWorkloads returns hosts of org1 that were last used a second after each other.
func (f *fixture) connectWorkloads(count int) (hosts []*testHost) {
	for index := range count {
		hosts = append(hosts, f.link.connectHost(f.IssueWorkload(0, fmt.Sprint("app", index))))
		f.advanceTime(time.Second)
	}
	return hosts
}

func (h *testHost) hasSession() bool { return len(h.buildGet().exchangeRow().indexes) == 1 }

func TestFullQuotaEvictsLeastRecentlyUsedAndNothingInUse(t *testing.T) {
	for name, channelLimit := range map[string]int{"sessions": 1000, "channels": 16} {
		const hostCount = 10 // 2 of the company's channels, and 8 shared ones.
		f := newFixture(t, func(config *Config) { config.ChannelLimit = channelLimit })
		if name == "sessions" {
			f.server.accounts.Companies[0].Workloads.Sessions.Limit = hostCount
		}
		hosts, key := f.connectWorkloads(hostCount), f.IssueWorkload(0, "new")
		require.Equal(t, reasonOverloaded, f.link.connectStranger().openSession(1, key), name)
		f.advanceTime(minEvictionIdleTime)
		require.True(t, hosts[0].hasSession())
		f.link.connectHost(key)
		for index, host := range hosts {
			require.Equal(t, index != 1, host.hasSession(), "%s, index=%d", name, index)
		}
	}
}

func TestIdentityAtItsLimitEvictsOnlyItsOwnSessions(t *testing.T) {
	f := newFixture(t)
	neighbor, key := f.connectWorkloads(1)[0], f.IssueWorkload(0, "leaker")
	leaker := f.link.connectHost(key)
	leaker.getChannel().account.Sessions.Limit = 1
	f.advanceTime(minEvictionIdleTime + time.Second)
	require.Equal(t, reasonNone, leaker.openSession(2, key))
	require.False(t, leaker.hasSession())
	require.Equal(t, reasonOverloaded, leaker.openSession(3, key))
	require.True(t, neighbor.hasSession())
}

func TestRevokedWorkloadLosesFullQuotaAndEvictsNobody(t *testing.T) {
	f := newFixture(t)
	f.server.accounts.Companies[0].Workloads.Sessions.Limit = 2
	key, idle := f.IssueWorkload(0, "revoked"), f.connectWorkloads(1)[0]
	f.advanceTime(minEvictionIdleTime)
	revoked := f.link.connectHost(key)
	f.applyOperation(servicetest.BuildRevocation(key.Identity.ID))
	require.Equal(t, reasonOverloaded, revoked.openSession(2, key))
	f.link.connectHost(f.IssueWorkload(0, "new"))
	require.Nil(t, revoked.getChannel())
	require.True(t, idle.hasSession())
}

func (h *testHost) checkIssuer(chain *wire.CertificateChain, epochDigest []byte) *testReply {
	check := &wire.IssuerCheck{Chain: chain, ClusterId: h.Genesis.ClusterID[:]}
	control := &wire.RequestControl{EpochDigest: epochDigest, Call: &wire.RequestControl_IssuerCheck{IssuerCheck: check}}
	return h.buildControl(classSession, control).exchangeRow()
}

func TestR10IssuerCheckNeedsNoSessionAndFollowsRevocation(t *testing.T) {
	f := newFixture(t)
	host, issuer, epoch := f.link.connectStranger(), f.Companies[0].Issue(pki.RoleIssuer, "", f.Now), f.Genesis.Epoch
	message := host.checkIssuer(issuer.Chain, nil).message
	require.Equal(t, epoch.Digest[:], message.IssuerAdmission)
	require.Equal(t, epoch.Encoded, message.Epoch)
	require.NotNil(t, message.Bindings)
	require.Empty(t, host.checkIssuer(issuer.Chain, epoch.Digest[:]).message.Epoch)
	require.Equal(t, reasonNotAdmitted, host.checkIssuer(f.Companies[0].Operator.Chain, nil).getRefusal())

	revoke := &wire.Revoke{Target: &wire.Revoke_Fingerprint{Fingerprint: issuer.Identity.Fingerprints[0][:]}}
	f.applyOperation(&wire.Operation{Kind: &wire.Operation_Revoke{Revoke: revoke}})
	reply := f.link.connectStranger().checkIssuer(issuer.Chain, nil)
	require.Equal(t, reasonNotAdmitted, reply.getRefusal(), "R10 violated")
	require.Empty(t, reply.message.IssuerAdmission)
	require.NotNil(t, reply.message.Bindings, "R8 violated: the refusal has no binding")
}

// listBoundKeys verifies the bindings of reply, and returns their signing keys. It takes the channel key as proved if
// the set retains a binding.
func (h *testHost) listBoundKeys(reply *testReply) (keys [][]byte) {
	var previous *membership.Binding
	set := reply.message.GetBindings()
	if set.GetRetainsLast() {
		channelKey, err := h.Genesis.Epoch.VerifyChain(h.Credentials.Channel.Chain, h.Now, pki.RoleReplicaChannel)
		require.NoError(h.t, err)
		previous = &membership.Binding{Channel: channelKey}
	}
	for _, encoded := range set.GetBindings() {
		binding, err := membership.VerifyRebinding(h.Genesis.Epoch, previous, h.Genesis.ClusterID, h.exporter, encoded, h.Now)
		require.NoError(h.t, err)
		keys, previous = append(keys, binding.Signing.PublicKey), binding
	}
	return keys
}

func TestK3BindingsAreRepeatedUntilHostNamesThem(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	signed := host.getChannel().bindings[1]
	for range 2 {
		host.bindingVersion = 0 // The gateway has dropped the notice.
		keys := host.listBoundKeys(host.buildGet().exchangeRow())
		require.Equal(t, [][]byte{f.Companies[0].ActiveKey.Identity.PublicKey}, keys, "K3 violated")
	}
	require.Same(t, signed, host.getChannel().bindings[1])
	require.Nil(t, host.buildGet().exchangeRow().message)
}

func TestK4ChangeOfKeysSignsNothingOnTheLoop(t *testing.T) {
	f := newFixture(t)
	announced, unannounced := f.connectOperator(), f.connectOperator()
	active, next := f.Companies[0].ActiveKey, f.Companies[0].StandbyKey
	nextKey := servicetest.ConvertKey(next)
	f.advanceTime(f.server.StartAnnouncement(nil, nextKey, f.Now))
	reply := announced.buildGet().exchangeRow()
	require.Equal(t, [][]byte{next.Identity.PublicKey}, announced.listBoundKeys(reply))
	require.Nil(t, reply.message.Bindings.Bindings[0].ChannelChain, "the host has the channel key's proof")
	announced.bindingVersion = 0
	keys := announced.listBoundKeys(announced.buildGet().exchangeRow())
	require.Equal(t, [][]byte{active.Identity.PublicKey, next.Identity.PublicKey}, keys)
	f.server.EndAnnouncement()
	require.Nil(t, unannounced.getChannel().bindings[0], "an idle channel has cost a signature")

	f.Node.Serving.ActiveKey = nextKey
	prompt, delayed := announced.buildGet().queueRow(), unannounced.buildGet().queueRow()
	f.runLoop()
	require.Nil(t, prompt.takeReply().message)
	require.False(t, delayed.hasReply())
	f.runUntilIdle()
	require.Equal(t, [][]byte{next.Identity.PublicKey}, unannounced.listBoundKeys(delayed.takeReply()))
}

func TestK4AnnouncementIsSpreadOverActiveChannels(t *testing.T) {
	const hostCount = 40
	f := newFixture(t)
	f.connectOperator()
	f.advanceTime(activePeriod + time.Second)
	var hosts []*testHost
	for range hostCount {
		hosts = append(hosts, f.connectOperator())
	}
	duration := f.server.StartAnnouncement(nil, servicetest.ConvertKey(f.Companies[0].StandbyKey), f.Now)
	require.Equal(t, hostCount*announcementStep, duration)
	countBindings := func() (bindingCount int) {
		f.advanceTime(duration / 2)
		for _, host := range hosts {
			bindingCount += len(host.listBoundKeys(host.buildGet().exchangeRow()))
		}
		return bindingCount
	}
	firstCount := countBindings()
	require.InDelta(t, hostCount/2, firstCount, hostCount/2-1)
	require.Equal(t, hostCount, firstCount+countBindings())
}

func TestK4HostGetsTheBindingOfASecondAnnouncement(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	hasKey := map[string]bool{}
	readBindings := func() {
		reply := host.buildGet().exchangeRow()
		if set := reply.message.GetBindings(); set != nil && !set.RetainsLast {
			clear(hasKey)
		}
		for _, key := range host.listBoundKeys(reply) {
			hasKey[string(key)] = true
		}
	}
	second := f.Companies[0].IssueFor(pki.RoleReplicaSigning, "", f.Now, time.Minute)
	secondKey := servicetest.ConvertKey(second)
	for _, key := range []*node.SigningKey{servicetest.ConvertKey(f.Companies[0].StandbyKey), secondKey} {
		f.advanceTime(f.server.StartAnnouncement(nil, key, f.Now))
		readBindings()
		f.server.EndAnnouncement()
	}
	f.Node.Serving.ActiveKey = secondKey
	readBindings()
	require.True(t, hasKey[string(second.Identity.PublicKey)], "K3 violated")
}

func TestR7MemberThatDoesNotServeTellsHostsAndGatewaysOfNewList(t *testing.T) {
	f := newFixture(t)
	host, stranger := f.connectOperator(), f.link.connectStranger()
	f.Node.Serving.ActiveKey, f.Node.Serving.MemberListSteps = nil, []*wire.MemberListStep{{}, {}}
	f.advanceTime(TickInterval)
	f.advanceTime(TickInterval)
	require.Equal(t, 2, f.link.stepCount)
	update := host.takeMessage(f.link, 0).GetMemberListUpdate()
	require.Len(t, update.GetSteps(), 2)
	_, err := f.Genesis.Epoch.VerifyBinding(f.Genesis.ClusterID, host.exporter, update.Binding, f.Now)
	require.NoError(t, err)
	require.Empty(t, f.link.notices)

	for version := range uint64(3) {
		request := host.buildGet()
		request.content.MemberListVersion = version
		require.Len(t, request.exchangeRow().message.GetMemberListUpdate().GetSteps(), int(2-version), "R7 violated")
	}
	require.Nil(t, stranger.buildGet().exchangeRow().message.MemberListUpdate)
	issuer := f.Companies[0].Issue(pki.RoleIssuer, "", f.Now)
	require.NotNil(t, stranger.checkIssuer(issuer.Chain, nil).message.MemberListUpdate)
}

func TestR7StepsPerChannelAreBounded(t *testing.T) {
	f := newFixture(t)
	host, step := f.connectOperator(), &wire.MemberListStep{}
	padding := append([]byte{0xfa, 0x7f, 0x80, 0x80, 0x40}, bytes.Repeat([]byte{0}, 1<<20)...) // An unknown field.
	require.NoError(t, step.UnmarshalVT(padding))
	f.Node.Serving.MemberListSteps, f.server.announcedStepCount = []*wire.MemberListStep{step, step}, 2
	for range 2 {
		require.Len(t, host.buildGet().exchangeRow().message.GetMemberListUpdate().GetSteps(), 1)
	}
	require.Nil(t, host.buildGet().exchangeRow().message)
	f.advanceTime(time.Second)
	require.NotNil(t, host.buildGet().exchangeRow().message.GetMemberListUpdate())
}

func TestSessionTableFindsExactlyItsNumbers(t *testing.T) {
	for _, numbers := range [][]uint32{{}, {0}, {1, 2, 3}, {1, 4, 5, 7}, {0, 2, math.MaxUint32}} {
		var table sessionTable
		for _, number := range numbers {
			table = append(table, sessionEntry{number: number})
		}
		for _, number := range []uint32{0, 1, 2, 3, 4, 5, 6, 7, 8, math.MaxUint32 - 1, math.MaxUint32} {
			expectedIndex, isExpected := slices.BinarySearch(numbers, number)
			index, isOpen := table.findIndex(number)
			require.Equal(t, []any{expectedIndex, isExpected}, []any{index, isOpen}, "%d in %v", number, numbers)
		}
	}
}
