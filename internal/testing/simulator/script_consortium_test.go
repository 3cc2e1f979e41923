package simulator

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// consortiumHostCount gives each host the 7 gets per second of workloads/consortium.json.
const consortiumHostCount = 140

// startConsortium returns a fleet with the sites of workloads/consortium.json. Each company has two gateways in its own
// site, and its hosts' standby in the nearest other. The liars do not lie yet.
func startConsortium(t *testing.T, hostCount int, liars ...int) *fleet {
	t.Helper()
	options := buildGatewayOptions(liars...)
	options.Gateways.SeparateCount, options.Gateways.HasSecondSite = 3, true
	return startFleetWithOptions(t, fleetSize{hostCount: hostCount, getRate: fleetNormalRate, capacity: 20_000}, options)
}

// measureLateTime runs a phase, and returns its duration times the late share of the worst company's gets. It leaves
// out the wait for a data key, and the paused hosts.
func (f *fleet) measureLateTime(t *testing.T, duration time.Duration) (lateTime time.Duration) {
	t.Helper()
	phase := f.runPhase(t, duration)
	require.NoError(t, f.RunFor(readLimit))
	getCounts, lateCounts := make([]int, len(f.tenants)), make([]int, len(f.tenants))
	for _, get := range phase.listGets() {
		if company := get.sender.tenant.Index; !get.sender.isPaused {
			getCounts[company]++
			if get.readTime == 0 || get.readTime-get.startTime > readLimit {
				lateCounts[company]++
			}
		}
	}
	var shares []string
	for company, getCount := range getCounts {
		if getCount > 0 {
			lateTime = max(lateTime, duration*time.Duration(lateCounts[company])/time.Duration(getCount))
			shares = append(shares, fmt.Sprintf("%.4f", 1-float64(lateCounts[company])/float64(getCount)))
		}
	}
	t.Logf("on_time_shares=%s late_time=%s gateway_change_count=%d",
		strings.Join(shares, ","), lateTime, phase.end.gatewayChangeCount-phase.start.gatewayChangeCount)
	return lateTime
}

// The subtests share one fleet. At 99.9%, the 30 minutes of the workload may have a late time of 1.8 s.
func TestConsortiumKeepsReadsOnTime(t *testing.T) {
	t.Parallel()
	f := startConsortium(t, consortiumHostCount)
	_ = t.Run("egress", f.testEgress) &&
		t.Run("rotation", f.testRotation) &&
		t.Run("revocation", f.testKeyRevocation) &&
		t.Run("killed_gateway", func(t *testing.T) {
			f.killGateway(f.gateways[0])
			require.Zero(t, f.measureLateTime(t, time.Second))
			f.startGateway(f.gateways[0], nil)
		}) &&
		t.Run("gray_failures", f.testGrayFailures)
}

func (f *fleet) testEgress(t *testing.T) {
	const valueBytes = 620
	for _, owner := range f.companies {
		owner.link.sentBytes = 0
	}
	resultCount, getCount := 0, len(f.gets)
	for _, owner := range f.companies {
		owner.machine.process.alterItem = func(l *exchangeLink, sent item) []item {
			if l.company != nil && len(decodeItem[wire.AnswerRow](sent, exchange.KindAnswerRow).GetResults()) > 0 {
				resultCount++
			}
			return []item{sent}
		}
	}
	require.Zero(t, f.measureLateTime(t, time.Second))
	byteCount := resultCount * valueBytes // The fleet's own values are short.
	for _, owner := range f.companies {
		byteCount, owner.machine.process.alterItem = byteCount+owner.link.sentBytes, nil
	}
	getCount = len(f.gets) - getCount
	t.Logf("bytes_per_get=%d foreign_result_count=%d get_count=%d", byteCount/getCount, resultCount, getCount)
	require.Less(t, byteCount/getCount, 1100)
}

func (f *fleet) testRotation(t *testing.T) {
	before, previous, byteCount := f.getCounters(), f.ledger.getLatestEpoch(), 0
	for _, target := range f.gateways {
		target.tamperItem = func(_ *exchangeConnection, sent item, _ direction) bool {
			message := &wire.MemberMessage{}
			require.NoError(t, message.UnmarshalVT(decodeItem[wire.Notice](sent, exchange.KindNotice).GetMessage()))
			byteCount += message.Bindings.SizeVT()
			return true
		}
	}
	for member := range f.companies {
		f.RequestRotation(member)
	}
	require.Zero(t, f.measureLateTime(t, 2*time.Second))
	for _, target := range f.gateways {
		target.tamperItem = nil
	}
	for member, keys := range f.ledger.getLatestEpoch().Keys {
		require.Greater(t, keys.Generation, previous.Keys[member].Generation)
	}
	require.Equal(t, before.handshakeCount, f.getCounters().handshakeCount)
	channelBytes := byteCount / len(f.members) / len(f.companies)
	chainBytes := f.companies[0].machine.process.credentials.Channel.Chain.SizeVT()
	t.Logf("binding_bytes_per_channel=%d chain_bytes=%d", channelBytes, chainBytes)
	require.Less(t, channelBytes, 3*chainBytes)
}

func (f *fleet) testKeyRevocation(t *testing.T) {
	primary := f.GetPrimary()
	revocation := f.RevokeKey(primary+1, primary, f.ledger.getLatestEpoch().GetActiveKey(primary))
	require.Zero(t, f.measureLateTime(t, 1500*time.Millisecond))
	require.Equal(t, wire.Code_CODE_OK, revocation.Result.GetCode())
}

func (f *fleet) testGrayFailures(t *testing.T) {
	f.Kill(6)
	lossy := f.companies[4].machine.process
	lossy.retransmissionProbability = 0.02
	require.Zero(t, f.measureLateTime(t, 2*time.Second))
	lossy.retransmissionProbability = 0
	// The company's first gateway shares the partition, and its hosts need their timeout to leave it.
	f.blockLinks(func(_, to *machine) bool { return to.member == 5 })
	require.Less(t, f.measureLateTime(t, 2*time.Second), 250*time.Millisecond)
}

// The site has the primary, and the standbys of another site.
func TestConsortiumReadsAreOnTimeThroughTheSilentLossAndReturnOfASite(t *testing.T) {
	t.Parallel()
	f := startConsortium(t, consortiumHostCount)
	var resumptions []func()
	lostSite := f.options.Sites.MemberSites[f.GetPrimary()]
	for member, site := range f.options.Sites.MemberSites {
		if site == lostSite {
			resumptions = append(resumptions, f.Pause(member))
		}
	}
	for _, target := range f.gateways {
		if target.site == lostSite {
			resumptions = append(resumptions, target.running.pause())
		}
	}
	for _, member := range f.members {
		member.isPaused = f.getHostSite(member.tenant.Index) == lostSite
	}
	require.Zero(t, f.measureLateTime(t, 4*time.Second))
	for _, resume := range resumptions {
		resume()
	}
	require.Zero(t, f.measureLateTime(t, 3*time.Second))
}

func TestConsortiumBypassesAByzantineGatewayBesideTwoLyingMembers(t *testing.T) {
	t.Parallel()
	f := startConsortium(t, consortiumHostCount, 0, 2)
	f.adversary.lies.LiesToClients = true
	f.scheduleEvery(time.Millisecond, func() { f.adversary.replyStrategy = replayReplies })
	require.Zero(t, f.measureLateTime(t, time.Second))
	var tampers []itemTamperFunc
	for _, lie := range itemLies {
		if slices.Contains([]string{"drop", "reorder", "replay", "forge"}, lie.name) {
			tampers = append(tampers, lie.build(f.Simulation))
		}
	}
	f.gateways[0].tamperItem = func(c *exchangeConnection, original item, to direction) bool {
		return f.lieRandom.drawBool(0.2) || drawElement(f.lieRandom, tampers...)(c, original, to)
	}
	require.Less(t, f.measureLateTime(t, 2*time.Second), 250*time.Millisecond)
}

// The load and the link are a thirteenth of the workload's, less the blocks. With less load, the smallest window would
// hold all rows.
func TestConsortiumReadsAreOnTimeBehindATenthOfACompanysBandwidth(t *testing.T) {
	t.Parallel()
	f := startConsortium(t, 3*consortiumHostCount)
	f.getRate = 7000
	f.Kill(6)
	f.companies[1].link.bytesPerSecond = 550_000
	require.Less(t, f.measureLateTime(t, 1500*time.Millisecond), 250*time.Millisecond)
}
