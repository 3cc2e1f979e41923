package simulator

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// getConvergenceTimeout bounds the time to progress (P4): f+2 views of 64 latencies or
// 1.6 s, which V4's timeout reaches after 2(f+1) failed views, plus 3 s for connections, catch-up and client retries, plus
// the checkpoints that the replica with the longest execution backlog has yet to persist.
func (s *Simulation) getConvergenceTimeout() time.Duration {
	latency := s.options.Sites.getLongestRoundTrip() + 2*s.options.NetworkLatency + 2*max(s.options.DiskLatency, s.options.LaneLatencies[node.ExecutionLane])
	longestViewTimeout := 8 * max(200*time.Millisecond, 8*latency)
	var backlogBlockCount uint64
	for member, owner := range s.companies {
		if status := s.GetStatus(member); !owner.machine.isByzantine {
			backlogBlockCount = max(backlogBlockCount, status.CommittedSequence-status.ExecutedSequence)
		}
	}
	backlogTime := time.Duration(backlogBlockCount/s.options.CheckpointIntervalBlocks) * s.options.LaneLatencies[node.CheckpointLane] * 3 / 2
	return 3*time.Second + time.Duration(membership.ComputeFaultCount(len(s.companies))+2)*longestViewTimeout + backlogTime
}

// Converge ends every fault except the liars and twins. It then requires that a new write is saved,
// that a read of all keys completes, and that every correct replica executes that write and serves.
func (s *Simulation) Converge() error {
	s.endFaults()
	// A skewed clock is a fault until it has slewed back.
	s.requireGoal(s.now+time.Minute, "the clocks to agree", func() bool {
		return !slices.ContainsFunc(s.companies, func(owner *company) bool { return owner.clock.getOffset(s.now) != 0 })
	})
	// An addition takes a decision, a catch-up and a second barrier, one after the other.
	changeLimit, isChangeDone := s.now+3*s.getConvergenceTimeout(), func() bool { return !s.IsChangingMembers() }
	if !s.runUntil(changeLimit, isChangeDone) && !s.isChangeUpToLiars() {
		s.requireGoal(changeLimit, "the member list change", isChangeDone)
	}
	startTime := s.now
	limit := startTime + s.getConvergenceTimeout()
	if write := s.requireWriteAndRead(limit); s.failure == nil {
		// The replicas' status is too costly to read after every event.
		var nextCheckTime time.Duration
		s.requireGoal(limit, "every correct replica to catch up and serve", func() bool {
			if s.now < nextCheckTime {
				return false
			}
			nextCheckTime = s.now + 10*time.Millisecond
			return !slices.ContainsFunc(s.machines, func(target *machine) bool {
				return !target.isByzantine && s.ledger.getLatestEpoch().IsVoter(target.member) && !s.isServing(target, write.Result.Sequence)
			})
		})
	}
	s.statistics.MaxConvergenceTime, s.statistics.SlowestSeed = s.now-startTime, s.options.Seed
	return s.GetError()
}

// requireFaultTolerance stops f members, the faulty ones first, and requires a write and a read. That
// exposes a replica that follows the log but no longer votes.
func (s *Simulation) requireFaultTolerance() {
	s.tracef("STOPPING f MEMBERS")
	// Every client and voter has the latest member list, so the bounds of the earlier ones end.
	s.plannedLists = slices.DeleteFunc(s.plannedLists, func(members *membership.MemberList) bool {
		return members.Version < s.ledger.getMembers(s.startedEpoch).Version
	})
	for _, member := range s.random.Perm(len(s.companies)) {
		if owner := s.companies[member]; s.canBecomeFaulty(owner) {
			owner.isStopped = true
			for _, target := range s.machines {
				if target.company == owner {
					s.crashMachine(target, s.random.drawBool(0.3))
				}
			}
		}
	}
	s.requireWriteAndRead(s.now + s.getConvergenceTimeout())
}

func (s *Simulation) requireWriteAndRead(limit time.Duration) *Write {
	var write *Write
	// A write that also installs the data key can lose to an earlier one.
	for s.failure == nil && (write == nil || write.Result.GetCode() != wire.Code_CODE_OK) {
		write = s.Put(0)
		s.requireGoal(limit, "a receipt for "+write.name, func() bool { return write.IsDone })
	}
	if s.failure == nil {
		read := s.startRead(s.clients[len(s.clients)-1], buildGetOfAllKeys())
		s.requireGoal(limit, "an answer to "+read.name, func() bool { return read.Result != nil })
	}
	return write
}

func (s *Simulation) requireGoal(limit time.Duration, goal string, isDone func() bool) {
	if !s.runUntil(limit, isDone) && s.failure == nil {
		s.failf(RuleLiveness, "timeout while waiting for %s\n%s", goal, s.describeCluster())
	}
}

func (s *Simulation) isServing(target *machine, sequence uint64) bool {
	running := target.process
	if running == nil || !running.canServe() || target.company.isSuspensionPending {
		return false
	}
	status := running.getStatus()
	return !status.IsRecovering && status.ExecutedSequence >= sequence
}

func (s *Simulation) describeCluster() string {
	lines := []string{fmt.Sprintf("  ledger: epoch=%d sequence=%d", s.ledger.getLatestEpoch().Number, s.ledger.getSequence())}
	for _, target := range s.machines {
		state := "stopped"
		if running := target.process; running != nil {
			status := running.getStatus()
			state = fmt.Sprintf("epoch=%d view=%d committed=%d executed=%d is_recovering=%t is_serving=%t",
				status.Epoch.Number, status.View, status.CommittedSequence, status.ExecutedSequence, status.IsRecovering, running.canServe())
		}
		lines = append(lines, fmt.Sprintf("  %s: is_byzantine=%t is_faulty=%t %s", target.name, target.isByzantine, s.isFaulty(target.company), state))
	}
	return strings.Join(lines, "\n")
}
