package proxy

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// Fault is a partition or proxy fault whose targets are resolved.
type Fault struct {
	// Mode is one of workload.PartitionModes or workload.ProxyModes.
	Mode    string
	Targets []int
	// HostCount extends the fault to the links of the first HostCount client hosts, and to those of the embedded gateways.
	HostCount int
}

// UsesKeys reports whether the fault works on messages, as f Byzantine members.
func (f Fault) UsesKeys() bool {
	return f.Mode == workload.ModeReplay || f.Mode == workload.ModeForge || f.isEclipse()
}

func (f Fault) isEclipse() bool {
	return f.Mode == workload.ModeEclipse || f.Mode == workload.ModeEclipseGroup
}

func (f Fault) isTarget(member int) bool { return slices.Contains(f.Targets, member) }

// Includes reports whether the fault can affect link.
func (f Fault) Includes(link Link) bool {
	if link.IsHost {
		return link.Source < f.HostCount && (f.isEclipse() || f.isTarget(link.Destination))
	}
	if link.IsGateway && (f.HostCount == 0 || f.UsesKeys()) { // An eclipsed host must not leave through an eclipsed replica.
		return f.HostCount > 0 && f.isEclipse() && f.isTarget(link.Source)
	}
	return f.isTarget(link.Source) || f.isTarget(link.Destination)
}

func (f Fault) validate(memberCount int) error {
	if modes := slices.Concat(workload.PartitionModes, workload.ProxyModes); !slices.Contains(modes, f.Mode) {
		return fmt.Errorf("mode is %q, expected one of %q", f.Mode, modes)
	}
	if len(f.Targets) == 0 || slices.Min(f.Targets) < 0 || slices.Max(f.Targets) >= memberCount {
		return fmt.Errorf("targets are %v, expected indexes in [0, %d)", f.Targets, memberCount)
	}
	return nil
}

// Outcome is what a fault has done.
type Outcome struct {
	// EffectCount is the number of segments dropped or held, plus messages and handshakes forged or replayed.
	EffectCount int
	// Details splits EffectCount by kind.
	Details map[string]int
	// ForgedExecutionCount is the number of times that a target stated that it had executed a forged
	// block. It must be zero.
	ForgedExecutionCount int
}

// treatment is what happens to a link. Where faults overlap, the highest applies.
type treatment int

const (
	forwardBytes treatment = iota
	delayBytes
	dropBytes
	cutLink
	// serveAsImpostor answers in place of a correct member, without its channel key.
	serveAsImpostor
	// serveAsTwin answers in place of a Byzantine member, with its keys.
	serveAsTwin
)

type activeFault struct {
	Fault
	id      int
	ctx     context.Context // Ends with the fault.
	cancel  context.CancelFunc
	genesis *membership.Genesis
	keys    *keyStore

	// These are set only if the fault uses keys. identities is indexed by member.
	byzantineMembers []int
	identities       []identity
	twins            map[Link]*twin
	// isWitnessAudible lets the messages of one correct member reach the targets of an eclipse.
	isWitnessAudible     atomic.Bool
	forgedExecutionCount atomic.Int64

	mutex   sync.Mutex
	details map[string]int
}

func (f *activeFault) countEffect(kind string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.details[kind]++
}

func (f *activeFault) getOutcome() Outcome {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	outcome := Outcome{Details: maps.Clone(f.details), ForgedExecutionCount: int(f.forgedExecutionCount.Load())}
	for _, count := range f.details {
		outcome.EffectCount += count
	}
	return outcome
}

func (f *activeFault) isByzantine(member int) bool {
	return slices.Contains(f.byzantineMembers, member)
}

// isVictim differs from isTarget only if the targets leave fewer than f other members.
func (f *activeFault) isVictim(member int) bool { return f.isTarget(member) && !f.isByzantine(member) }

// findWitness returns the first correct member that is not a target, or -1.
func (f *activeFault) findWitness() int {
	for member := range f.genesis.Epoch.GetMemberCount() {
		if !f.isTarget(member) && !f.isByzantine(member) {
			return member
		}
	}
	return -1
}

func (f *activeFault) selectTreatment(link Link) treatment {
	if !f.Includes(link) {
		return forwardBytes
	}
	fromTarget, toTarget := !link.IsHost && f.isTarget(link.Source), f.isTarget(link.Destination)
	switch f.Mode {
	case workload.ModeDelay:
		return delayBytes
	case workload.ModeDrop:
		return dropBytes
	case workload.ModeEclipse, workload.ModeEclipseGroup:
		return f.selectEclipseTreatment(link)
	case workload.ModeReplay, workload.ModeForge:
		if !link.IsHost && f.isVictim(link.Source) && f.isByzantine(link.Destination) {
			return serveAsTwin
		}
		if !link.IsHost && f.isByzantine(link.Source) && f.isVictim(link.Destination) {
			return cutLink
		}
	default:
		if fromTarget && !toTarget && f.Mode != workload.ModeInbound || !fromTarget && toTarget && f.Mode != workload.ModeOutbound {
			return cutLink
		}
	}
	return forwardBytes
}

func (f *activeFault) selectEclipseTreatment(link Link) treatment {
	fromVictim, toVictim := link.IsHost || f.isVictim(link.Source), f.isVictim(link.Destination)
	switch {
	case fromVictim && toVictim && f.Mode == workload.ModeEclipseGroup:
		return forwardBytes
	case link.IsGateway:
		return cutLink
	case fromVictim && f.isByzantine(link.Destination):
		return serveAsTwin
	case fromVictim:
		return serveAsImpostor
	case !toVictim || link.Source == f.findWitness() && f.isWitnessAudible.Load():
		return forwardBytes
	}
	return cutLink
}
