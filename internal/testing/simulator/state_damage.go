package simulator

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

// stateDamageFault is drawn after all other options, so that a seed without it keeps its meaning.
const stateDamageFault FaultKind = "state_damage"

var fastScrub = node.ScrubPace{MinPeriod: 500 * time.Millisecond}

func (o *Options) enableStateDamage() {
	o.Faults, o.Scrub = append(o.Faults, stateDamageFault), fastScrub
}

// injectStateDamage damages values on any number of machines, or loses the index of one. Neither loses a vote, so
// neither counts against f (C7).
func (s *Simulation) injectStateDamage(target *machine) func() {
	if s.faultRandom.drawBool(0.2) && s.hasOtherIntactStates(target) {
		s.crashMachine(target, s.faultRandom.drawBool(0.5))
		s.tracef("%s loses its state", target.name)
		target.disk.store = mvcc.NewMemoryStore()
		return func() { s.startMachine(target) }
	}
	for _, damaged := range s.drawTargets(target) {
		keys, _ := damaged.disk.store.ListKeys()
		if len(keys) == 0 || !s.hasOtherIntactStates(damaged) {
			continue
		}
		for range 1 + s.faultRandom.IntN(4) {
			key := drawElement(s.faultRandom, keys...)
			s.tracef("%s has damage at key=%x", damaged.name, key)
			damaged.disk.store.DamageValue(key)
		}
	}
	return nil
}

// hasOtherIntactStates reports that f+1 other correct voters run on an intact checkpoint that is not behind the
// target's. One of them outlasts any later loss of disks, so the damage destroys no last copy.
func (s *Simulation) hasOtherIntactStates(target *machine) bool {
	database, err := mvcc.Open(target.disk.store.CloneWithoutDamage())
	if err != nil {
		return false
	}
	epoch := s.ledger.getLatestEpoch()
	sources := slices.DeleteFunc(slices.Clone(s.machines), func(other *machine) bool {
		if other == target || other.process == nil || !epoch.IsVoter(other.member) || s.isFaulty(other.company) {
			return true
		}
		return other.hasDamagedValue() || other.process.getStatus().CheckpointSequence < database.GetSequence()
	})
	return len(sources) > epoch.GetFaultCount()
}

func (m *machine) hasDamagedValue() bool {
	_, damagedKeys := m.disk.store.ListKeys()
	return len(damagedKeys) > 0
}

// reopenMachine replaces a machine's node, as internal/server/replica does within its process.
func (s *Simulation) reopenMachine(target *machine, mustVerifyState bool) {
	s.crashMachine(target, false)
	target.mustVerifyState = mustVerifyState
	s.scheduleAfter(100*time.Millisecond, func() { s.startMachine(target) })
}
