package responder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node/nodetest"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/service/servicetest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A gateway with a tenth of the fleet sends rowsPerTick in each of its ticks.
	rowsPerTick = 20
	// cacheBytes is the size of a core's second-level cache.
	cacheBytes = 1 << 20
)

// fleetDriver records reads in a real audit log.
type fleetDriver struct {
	Driver
	fleet *nodetest.Fleet
}

func (d fleetDriver) RecordReads(reads *audit.ReadBuffer) { d.fleet.Recorder.RecordReads(reads) }

func (fleetDriver) RecordRefusal(_ wire.RefusalReason, cause error) { panic(cause) }

// fleetLoad is a member with a channel for each host of a fleet.
type fleetLoad struct {
	*fixture
	fleet *nodetest.Fleet
	hosts []*testHost
	// otherMemory stands for the work that a core does between two turns.
	otherMemory [cacheBytes]byte
}

func newFleetLoad(b *testing.B) *fleetLoad {
	fleet := nodetest.NewFleet(b)
	fleet.RevokeWorkloads()
	fleet.Serving.Members = fleet.Serving.Epoch.MemberList
	fleet.Serving.ActiveKey = servicetest.ConvertKey(fleet.Companies[0].Issue(pki.RoleReplicaSigning, "", fleet.Now))
	member := &servicetest.Member{
		Cluster: fleet.Cluster, Node: &servicetest.Node{Machine: fleet.Machine, Serving: fleet.Serving}, Now: fleet.Now,
	}
	member.Credentials = member.IssueCredentials()
	l := &fleetLoad{fleet: fleet, hosts: make([]*testHost, len(fleet.Sessions)/nodetest.SessionsPerHost)}
	l.fixture = newFixtureFor(b, member, func(config *Config) {
		config.Driver, config.ObserveRequest = fleetDriver{config.Driver, fleet}, func(service.FinishedRequest) {}
	})
	for index := range l.hosts {
		host := l.link.connectStranger()
		c := host.getChannel()
		c.proveHostKey(host.buildProofControl())
		c.bindKeys(l.server.loadKeys(l.Now))
		l.hosts[index], host.bindingVersion = host, c.bindingVersion
		require.NoError(b, c.joinAccount(fleet.Sessions[index*nodetest.SessionsPerHost], l.Now))
	}
	for _, session := range fleet.Random.Perm(len(fleet.Sessions)) { // Their addresses have no order.
		host, number := l.findSession(session)
		proof := &wire.SessionProof{Session: number}
		require.NoError(b, host.getChannel().openSession(proof, fleet.Sessions[session], l.Now))
	}
	for index := range fleet.Companies {
		l.server.rates.Companies[index].Workloads.SetRate(1 << 30)
	}
	l.link.isDiscarding = true
	return l
}

func (l *fleetLoad) findSession(session int) (host *testHost, number uint32) {
	return l.hosts[session/nodetest.SessionsPerHost], uint32(session%nodetest.SessionsPerHost + 1)
}

// buildMessage returns rows with one get each. Every seventh asks for the result.
func (l *fleetLoad) buildMessage() (message []byte) {
	const usedSlotCount = 1 << 10
	for range rowsPerTick {
		key := l.fleet.DrawZipfKey()
		host, number := l.findSession(l.fleet.DrawSession(key))
		read := &wire.Read{Session: number, Query: wire.NewGetQuery(l.fleet.FormatKey(key), 0)}
		row := host.buildRequest(classRead, read).sealRow().row
		row.Id = row.Id/usedSlotCount*exchange.SlotCount + row.Id%usedSlotCount
		row.IncludesResults, row.AcceptsUpdates = l.lastNumber%7 == 0, true
		message = exchange.AppendItem(message, exchange.KindRequestRow, row)
	}
	return message
}

// runTurns delivers message, and runs the loop until no row waits for it.
func (l *fleetLoad) runTurns(message []byte) {
	for l.runTurn(message); l.loop.queues.hasRows(); {
		l.loop.EndTurn(l.Now)
	}
}

// runRows returns the CPU time of the loop per row. That includes its updates, but not the writes or the audit encoder.
func (l *fleetLoad) runRows(step string, rowCount int) float64 {
	var duration time.Duration
	blockCount := rowCount/nodetest.ReadsPerBlock + 1
	for range blockCount {
		nodetest.RunStep("write", l.fleet.AdvanceLog)
		l.Now = l.fleet.Now
		l.server.HandleReadStateChange()
		for range nodetest.ReadsPerBlock / rowsPerTick {
			message := l.buildMessage()
			clear(l.otherMemory[:])
			duration += l.fleet.MeasureStep(step, func() { l.runTurns(message) })
		}
		l.runUntilIdle()
	}
	return float64(duration) / float64(blockCount*nodetest.ReadsPerBlock)
}

// BenchmarkFleetRow measures a row with one get beside writes, from its arrival to the link's message. It needs a
// count, such as -benchtime 500000x.
func BenchmarkFleetRow(b *testing.B) {
	l := newFleetLoad(b)
	l.runRows("warm-up", 4*len(l.fleet.Sessions))
	b.Run("Get", func(b *testing.B) {
		initialCount := l.counters.ReadCount.Load()
		b.ReportMetric(l.runRows("get", b.N), "ns/op")
		b.ReportMetric(float64(l.counters.ReadCount.Load()-initialCount)/float64(b.N), "evaluations/op")
	})
}
