package simulator

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// startExchangeCluster returns a cluster on four sites whose one host has a standby.
func startExchangeCluster(t *testing.T, liars ...int) *Simulation {
	t.Helper()
	return startGatewayCluster(t, buildGatewayOptions(liars...))
}

// corruptItemGateways makes the separate gateways and those of the Byzantine members Byzantine.
func corruptItemGateways(s *Simulation, build func(s *Simulation) itemTamperFunc) {
	for _, target := range s.listGateways() {
		if target.replica.gateway != target || target.replica.isByzantine {
			target.tamperItem = build(s)
		}
	}
}

func dropItems(*exchangeConnection, item, direction) bool { return false }

func TestQ1HostRepeatsNoRequestNumberAtAnyGateway(t *testing.T) {
	t.Parallel()
	s, isUsed := startLinkedCluster(t, buildGatewayOptions()), map[uint64]bool{}
	var silent *gatewayMachine
	for _, target := range s.listGateways() {
		target.tamperItem = func(c *exchangeConnection, original item, _ direction) bool {
			if content := decodeContent(original); content != nil {
				require.False(t, isUsed[content.Number], "Q1 violated: number=%d", content.Number)
				isUsed[content.Number] = true
			}
			return target != silent
		}
	}
	requireSavedPut(t, s, 0)
	for range 3 {
		measureRequests(t, s, 2*time.Second)
		silent = s.clients[0].exchange.getCurrentGateway()
	}
	require.GreaterOrEqual(t, s.clients[0].exchange.GetCounters().GatewayChangeCount, uint64(2))
}

func TestQ2GatewayCannotAnswerWithAnEarlierDecision(t *testing.T) {
	t.Parallel()
	s := startExchangeCluster(t)
	var earlier *wire.Decision
	s.gateways[0].tamperItem = func(c *exchangeConnection, original item, _ direction) bool {
		if content := decodeContent(original); earlier != nil && len(content.GetReads()) > 0 {
			earlier.Number = content.Number
			c.injectItem(0, buildItem(exchange.KindDecision, earlier), toHost)
		} else if earlier == nil {
			earlier = decodeItem[wire.Decision](original, exchange.KindDecision)
		}
		return true
	}
	requireVersion(t, s, 0, 1)
	requireSavedPut(t, s, 0)
	requireVersion(t, s, 0, 2)
	require.Positive(t, s.clients[0].exchange.GetStatistics().ForgedRecordCount)
}

// The gateway holds the decision of one host's read, while another host saves a write and the first reads again.
func TestP2ReadDoesNotShareTheAnswerOfAnEarlierRequest(t *testing.T) {
	t.Parallel()
	s := startExchangeCluster(t)
	reader, releaseTime := s.clients[0], s.now+600*time.Millisecond
	s.addClient()
	for _, target := range s.listGateways() {
		target.tamperItem = func(c *exchangeConnection, original item, to direction) bool {
			isHeld := c.client == reader && original.kind == exchange.KindDecision
			if isHeld {
				c.injectItem(releaseTime-s.now, original, to)
			}
			return !isHeld
		}
	}
	first := s.Get(0)
	require.NoError(t, s.RunFor(60*time.Millisecond))
	waitForCode(
		t,
		s,
		s.startWrite(s.clients[1], s.buildTransaction(s.buildPut(0, nil)), nil, longDeadline),
		wire.Code_CODE_OK,
	)
	require.Less(t, s.now, releaseTime)
	requireVersion(t, s, 0, 2)
	require.EqualValues(t, 1, first.Result.GetValue().GetCurrentVersion())
}

// startClusterWithInvalidTags has two members state the truth with invalid tags. They are the nearest, so every quorum
// that a gateway would choose by itself has them.
func startClusterWithInvalidTags(t *testing.T) *Simulation {
	s := startExchangeCluster(t, 0, 1)
	for _, member := range s.options.Liars {
		s.machines[member].process.alterItem = func(_ *exchangeLink, original item) []item {
			answer := decodeItem[wire.AnswerRow](original, exchange.KindAnswerRow)
			if len(answer.GetStatements()) == 0 {
				return []item{original}
			}
			answer.Statements[len(answer.Statements)-1]++
			return []item{buildItem(exchange.KindAnswerRow, answer)}
		}
	}
	return s
}

func TestQ2MembersWithMatchingStatementsAndInvalidTagsDelayOneRequest(t *testing.T) {
	t.Parallel()
	s := startClusterWithInvalidTags(t)
	requireVersion(t, s, 0, 1)
	require.Zero(t, measureRequests(t, s, 3*time.Second).recoveryTime, "Q2 violated")
	require.Positive(t, s.clients[0].exchange.GetStatistics().ForgedRecordCount)
}

func TestF1MembersWithInvalidTagsCannotSpoilTheCopyAtEveryStandby(t *testing.T) {
	t.Parallel()
	s := startClusterWithInvalidTags(t)
	s.gateways[0].tamperItem = dropItems
	read := s.Get(0)
	require.NoError(t, s.RunUntil(time.Second, func() bool { return read.Result != nil }), "F1 violated")
}

func TestQ3GatewayCannotAssembleAReceiptFromRetiredKeys(t *testing.T) {
	t.Parallel()
	s := startExchangeCluster(t)
	retired := s.genesis.Epoch
	rotateKeys(t, s, 0, 1, 2, 3, 4)
	requireVersion(t, s, 0, 1)
	s.gateways[0].tamperItem = func(c *exchangeConnection, original item, _ direction) bool {
		content := decodeContent(original)
		request, err := operation.DecodeRequest(content.GetWrite(), s.genesis.ClusterID, s.verifier)
		if err != nil {
			return true
		}
		proof := buildForgedWriteReply(retired, s.model.observedSequence+1, request).Proof
		decision := &wire.Decision{Number: content.Number, EpochDigest: retired.Digest[:], Result: wire.Encode(proof)}
		for member := range retired.GetQuorumSize() {
			signed := operation.BuildExecutedBytes(s.genesis.ClusterID, proof.Executed)
			decision.Signatures = protowire.AppendBytes(
				decision.Signatures,
				s.GetSigner(retired.GetActiveKey(member)).Sign(signed),
			)
			decision.Members, decision.Tags = decision.Members|1<<member, append(
				decision.Tags,
				make([]byte, exchange.TagSize)...)
		}
		c.injectItem(0, item{kind: exchange.KindEpoch, payload: retired.Encoded}, toHost)
		c.injectItem(0, buildItem(exchange.KindDecision, decision), toHost)
		return false
	}
	requireSavedPut(t, s, 0)
	require.Positive(t, s.statistics.GatewayLieCount)
}

func TestF1HostBypassesEveryKindOfByzantineGatewayBesideTwoByzantineMembers(t *testing.T) {
	t.Parallel()
	for _, lie := range itemLies {
		t.Run(lie.name, func(t *testing.T) {
			t.Parallel()
			s := startExchangeCluster(t, 0, 3)
			s.adversary.lies.LiesToClients = true
			s.scheduleEvery(time.Millisecond, func() { s.adversary.replyStrategy = forgeReplies })
			corruptItemGateways(s, lie.build)
			measured := measureRequests(t, s, 6*time.Second)
			require.Less(t, max(measured.longestRead, measured.longestWrite), 4*time.Second, "F1 violated")
			require.Positive(t, s.statistics.LieCount)
			if lie.name == "drop_writes" { // The slowest kind; spoil_tags and report_unknown_channels also exceed 2 s.
				knownbugtest.ExpectFailure(t, `is not less than "2s"`, func(t require.TestingT) {
					require.Less(t, measured.longestWrite, 2*time.Second)
				})
			}
		})
	}
}

func TestF1GatewaysThatServeReadsCannotStopARevocation(t *testing.T) {
	t.Parallel()
	s := startExchangeCluster(t, 0, 1)
	revoked := s.companies[0].IssueFor(pki.RoleWorkload, "revoked", s.GetTime(), pkitest.LongLifetime).Identity
	corruptItemGateways(s, buildItemFilter(func(i item, _ direction) bool {
		return !bytes.Contains(i.payload, revoked.Fingerprints[0][:])
	}))
	operator := s.companies[0].operator
	s.scheduleEvery(50*time.Millisecond, func() { s.startRead(operator, buildGet(0)) })
	require.NoError(t, s.RunFor(2*time.Second))
	revocation := s.revokeCertificate(s.companies[0], revoked)
	require.NoError(t, s.RunUntil(6*time.Second, func() bool { return revocation.IsDone }), "F1 violated")
	require.Equal(t, wire.Code_CODE_OK, revocation.Result.GetCode())
	require.Positive(t, s.statistics.GatewayLieCount)
}

func TestF1ProbesDoNotKeepAHostAtASilentGateway(t *testing.T) {
	t.Parallel()
	options := buildGatewayOptions()
	options.Sites = Sites{} // A probe then ends before the grace period of its race.
	s := startGatewayCluster(t, options)
	sender := s.clients[0]
	s.gateways[0].tamperItem = dropItems
	s.scheduleEvery(probeInterval, func() { s.startProbe(sender) })
	hasMoved := func() bool { return sender.exchange.getCurrentGateway() == s.gateways[1] }
	require.NoError(t, s.RunUntil(3*time.Second, hasMoved), "F1 violated")
}

func TestF1GatewayThatEndsEveryRequestCannotHaveTheBudgetSpentOnItself(t *testing.T) {
	t.Parallel()
	s := startExchangeCluster(t)
	corruptAll := func(tamper itemTamperFunc) {
		for _, target := range s.listGateways() {
			target.tamperItem = tamper
		}
	}
	corruptAll(reportUnknownChannels)
	write, get, multiGet := s.Put(0), s.Get(1), s.startRead(s.clients[0], buildGetOfAllKeys())
	require.NoError(t, s.RunFor(10*time.Second)) // This spends the budget.
	corruptAll(nil)
	s.clients[0].exchange.getCurrentGateway().tamperItem = reportUnknownChannels
	isDone := func() bool { return write.IsDone && get.Result != nil && multiGet.Result != nil }
	require.NoError(t, s.RunUntil(10*time.Second, isDone), "F1 violated")
}

// checkClientError fails the simulation if a read is refused for its rate.
func TestL3GatewaysThatHoldRequestsCannotExhaustTheRateQuota(t *testing.T) {
	t.Parallel()
	s := startExchangeCluster(t, 0, 1)
	quota := &wire.SetQuota{Company: s.companies[0].Name, Quota: &wire.Quota{MaxRequestsPerSecond: 50}}
	s.approveChange(&wire.ClusterChange{Kind: &wire.ClusterChange_SetQuota{SetQuota: quota}})
	s.scheduleEvery(time.Second/40, func() { s.Get(0) })
	require.NoError(t, s.RunFor(10*time.Second))
	releaseTime := s.now + 3*time.Second
	corruptItemGateways(s, func(*Simulation) itemTamperFunc {
		return func(c *exchangeConnection, original item, to direction) bool {
			if to == toReplica {
				c.injectItem(releaseTime-s.now, original, to)
			}
			return to == toHost
		}
	})
	require.NoError(t, s.RunFor(10*time.Second), "L3 violated")
	require.Positive(t, s.statistics.GatewayLieCount)

	for _, tamper := range []itemTamperFunc{dropItems, nil} { // The reads wait in the host, and then leave together.
		for _, target := range s.listGateways() {
			target.tamperItem = tamper
		}
		require.NoError(t, s.RunFor(4*time.Second), "L3 violated")
	}
}

func TestByzantineHostWithItsOwnLinkIsAnsweredAndGetsNoValue(t *testing.T) {
	t.Parallel()
	s := startExchangeCluster(t)
	h := s.newByzantineHost(s.companies[byzantineCompany])
	h.revokeSession()
	s.scheduleEvery(10*time.Millisecond, h.sendRequestLie)
	require.Zero(t, measureRequests(t, s, 3*time.Second).recoveryTime)
	require.Greater(t, h.statementCount, 100)
}
