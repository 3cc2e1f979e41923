package simulator

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
)

// FirstExchangeSeed and all later seeds draw GatewayOptions.Tick.
const FirstExchangeSeed = 10_000_000_000

// Options defines one simulation. DefaultOptions and DrawOptions return complete values.
type Options struct {
	Seed        uint64
	MemberCount int
	// SpareCount is the number of companies that can join later, with the indexes from MemberCount.
	SpareCount int
	// HasSeparateStreams gives each component its own random stream. Regression seeds and scripts rely on a shared one.
	HasSeparateStreams bool
	// Trace, if not nil, receives one line per event.
	Trace io.Writer

	RotationInterval time.Duration
	// MaxClockSkew also sets the time between the empty blocks of an idle cluster.
	MaxClockSkew             time.Duration
	CheckpointIntervalBlocks uint64
	Limits                   node.Limits
	Scrub                    node.ScrubPace

	// Mean latencies. NetworkLatency is one way.
	NetworkLatency, DiskLatency time.Duration
	Sites                       Sites
	// LinkBytesPerSecond, if not zero, limits what each replica sends to its peers, and what it receives from them.
	LinkBytesPerSecond int
	LaneLatencies      [node.LaneCount]time.Duration

	// ClientCount is the number of hosts, and SessionCount that of the sessions on each.
	ClientCount, SessionCount int
	Gateways                  GatewayOptions
	CPUCosts                  CPUCosts
	// CoreCount and IsSaturated are those of every node.Config.
	CoreCount   int
	IsSaturated bool
	// OperationInterval is the mean pause between one client's reads, and half that between its writes.
	OperationInterval time.Duration
	ValuePaddingBytes int
	// WithholdingProbability is the chance that a request reaches a node withheldBodyDelay late.
	WithholdingProbability float64

	// Liars are members whose output the adversary changes according to Lies.
	Liars []int
	Lies  Lies
	// HasByzantineHost adds one to the workload.
	HasByzantineHost bool
	// Twins are members that run on two machines with the same keys.
	Twins []int

	// Faults are the kinds from which RunSeed draws during FaultDuration.
	Faults        []FaultKind
	FaultDuration time.Duration
	// HasRestore adds the grant workload, and after FaultDuration restores the cluster to an earlier state.
	HasRestore bool
	// HasBaseRules selects a cluster that has not switched to a later protocol version.
	HasBaseRules bool
	// AdmitsWritesBeforeSwitch makes the replicas accept every client's write under those rules, as earlier releases did.
	AdmitsWritesBeforeSwitch bool
	// FaultInterval is the mean time between untriggered faults.
	FaultInterval time.Duration
	// MemberListInterval, if not zero, is the time between attempts to change the member list.
	MemberListInterval time.Duration
	// TriggerProbability is the chance of a fault directly after a view change, barrier, snapshot or
	// start of a recovery.
	TriggerProbability float64
}

// DefaultOptions returns a cluster on a fast network with no fault and no rotation.
func DefaultOptions(memberCount int) Options {
	limits := node.DefaultLimits()
	limits.RetainedLogBytes, limits.SegmentBytes = 16<<10, 8<<10
	return Options{
		MemberCount:              memberCount,
		RotationInterval:         15 * time.Minute,
		MaxClockSkew:             2 * time.Second,
		CheckpointIntervalBlocks: 16,
		Limits:                   limits,
		NetworkLatency:           time.Millisecond,
		DiskLatency:              time.Millisecond,
		LaneLatencies:            [node.LaneCount]time.Duration{200 * time.Microsecond, 5 * time.Millisecond, time.Millisecond},
		ClientCount:              3,
		Gateways:                 GatewayOptions{SeparateCount: 1}, // Otherwise a fault of the first primary would also take the hosts' gateway.
		SessionCount:             2,
		OperationInterval:        100 * time.Millisecond,
	}
}

// DrawOptions derives a cluster and a fault mix from seed. Each seed enables a random subset of the
// faults and lies (swarm testing), so that no kind always masks another.
func DrawOptions(seed uint64) Options {
	const millisecond = time.Millisecond
	r := newRandom(seed, optionsStream)
	// Small clusters are cheap and reach the quorum boundaries most often.
	memberCount := drawElement(r, 4, 4, 4, 4, 5, 6, 7, 7, 7, 4+r.IntN(10))
	options := DefaultOptions(memberCount)
	options.Seed, options.Gateways = seed, drawGatewayOptions(seed)
	options.RotationInterval = drawElement(r, 2*time.Second, 4*time.Second, 15*time.Minute)
	options.CheckpointIntervalBlocks = drawElement[uint64](r, 3, 8, 20, 64)
	options.Limits.RetainedLogBytes = drawElement(r, options.Limits.RetainedLogBytes/16, options.Limits.RetainedLogBytes, 64*options.Limits.RetainedLogBytes)
	options.Limits.SegmentBytes = drawElement(r, options.Limits.SegmentBytes/8, options.Limits.SegmentBytes, 8*options.Limits.SegmentBytes)
	options.NetworkLatency = drawElement(r, millisecond/5, millisecond, 5*millisecond, 25*millisecond)
	options.DiskLatency = drawElement(r, millisecond/10, millisecond, 10*millisecond)
	options.LaneLatencies = [node.LaneCount]time.Duration{
		drawElement(r, millisecond/20, millisecond/2, 4*millisecond),
		drawElement(r, millisecond, 10*millisecond, 40*millisecond),
		drawElement(r, millisecond/2, 20*millisecond),
	}
	options.ClientCount = 2 + r.IntN(4)
	options.OperationInterval = drawElement(r, 30*millisecond, 100*millisecond, 100*millisecond, 800*millisecond)
	if r.drawBool(0.02) { // The state outgrows one snapshot chunk.
		options.ValuePaddingBytes, options.OperationInterval = 150<<10, 200*millisecond
	}

	for _, member := range r.Perm(memberCount)[:r.IntN((memberCount-1)/3+1)] {
		if r.drawBool(0.3) {
			options.Twins = append(options.Twins, member)
		} else {
			options.Liars = append(options.Liars, member)
		}
	}
	options.Lies = drawLies(r)
	for _, kind := range faultKinds {
		if !slices.Contains(lateFaults, kind.name) && kind.name != stateDamageFault && r.drawBool(0.4) {
			options.Faults = append(options.Faults, kind.name)
		}
	}
	options.FaultDuration = r.drawDuration(2*time.Second, 7*time.Second)
	options.FaultInterval = drawElement(r, 150*millisecond, 400*millisecond, time.Second)
	options.TriggerProbability = drawElement(r, 0, 0.1, 0.4)
	if r.drawBool(0.3) {
		options.SpareCount, options.MemberListInterval = 1+r.IntN(3), drawElement(r, 100*millisecond, 700*millisecond)
	}
	// A clock takes too long to slew back from twice the default limit.
	if !slices.Contains(options.Faults, "clock_skew") && r.drawBool(0.5) {
		options.MaxClockSkew = 30 * time.Second
	}
	r.drawBool(0.1) // The seeds of the regression tests depend on the number of draws.
	if r.drawBool(0.3) {
		options.CPUCosts = CPUCosts{Message: 20 * time.Microsecond, Read: drawElement(r, 5*time.Microsecond, millisecond/2), Write: 50 * time.Microsecond}
	}
	options.HasByzantineHost = r.drawBool(0.2)
	for _, name := range lateFaults {
		if r.drawBool(0.15) {
			options.Faults = append(options.Faults, name)
		}
	}
	// The link must carry the load, and each block within the allowed skew, which a short rotation interval lowers (O8).
	if options.MaxClockSkew == 30*time.Second && options.RotationInterval > time.Minute && options.ValuePaddingBytes == 0 && r.drawBool(0.6) {
		options.LinkBytesPerSecond = drawElement(r, 10, 100) * bytesPerMegabit
	}
	if r.drawBool(0.25) {
		options.enableStateDamage()
	}
	if seed >= FirstSiteSeed {
		options.drawSites(r)
	}
	options.HasSeparateStreams = seed >= FirstRestoreSeed
	if seed >= FirstRestoreSeed && r.drawBool(0.3) {
		options.enableRestore()
	}
	if seed >= FirstSteeringSeed {
		options.drawSteeringLies()
	}
	if seed >= FirstExchangeSeed {
		options.Gateways.Tick = drawElement(r, 0, millisecond)
	}
	return options
}

func (o Options) getRules() rules.Revision {
	if o.HasBaseRules {
		return rules.Base
	}
	return rules.Current
}

// String describes the options on one line.
func (o Options) String() string {
	type fields Options // Without this method.
	o.Trace = nil
	return fmt.Sprintf("%+v", fields(o))
}
