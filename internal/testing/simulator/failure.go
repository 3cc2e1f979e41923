package simulator

import (
	"fmt"
	"time"
)

// Rule names the property that a Failure violates.
type Rule string

// Checked properties.
const (
	// RuleFork is two blocks, result roots or state digests at one sequence number.
	RuleFork Rule = "fork"
	// RuleConflictingVotes is two votes of a correct member that the protocol forbids together.
	RuleConflictingVotes Rule = "conflicting_votes"
	// RuleUnsyncedVote is a vote or reply that left before the record behind it was synced.
	RuleUnsyncedVote Rule = "unsynced_vote"
	// RuleRetention is a checkpoint, statement or block that a replica gave up while others could need it (C10).
	RuleRetention Rule = "retention"
	// RuleRetiredKey is a vote, certificate or receipt that counts a key outside its epoch.
	RuleRetiredKey Rule = "retired_key"
	// RuleReplicaFailure is Effects.Failure, an unexpected error or a panic.
	RuleReplicaFailure Rule = "replica_failure"
	// RuleLinearizability is a receipt or read that the committed log does not explain.
	RuleLinearizability Rule = "linearizability"
	// RuleExactlyOnce is a write that was applied twice, or saved and then lost.
	RuleExactlyOnce Rule = "exactly_once"
	// RuleReusedVersion is a put whose version is not above all earlier ones of its key.
	RuleReusedVersion Rule = "reused_version"
	// RuleRestoredAccess is a revoked identity or a removed grant that gives access after a restore.
	RuleRestoredAccess Rule = "restored_access"
	// RuleUnauthorized is a value that a host without access has read or written, or can decrypt.
	RuleUnauthorized Rule = "unauthorized"
	// RuleFalseAccusation is a host that counts an outvoted or forged reply of a correct member.
	RuleFalseAccusation Rule = "false_accusation"
	// RuleLiveness is a condition that did not hold within its timeout.
	RuleLiveness Rule = "liveness"
)

// Failure is the first violation of a simulation, which then stops.
type Failure struct {
	Rule   Rule
	Time   time.Duration
	Detail string
}

func (f *Failure) Error() string {
	return fmt.Sprintf("%s at %.6fs: %s", f.Rule, f.Time.Seconds(), f.Detail)
}

func (s *Simulation) failf(rule Rule, format string, arguments ...any) {
	if s.failure == nil {
		s.failure = &Failure{Rule: rule, Time: s.now, Detail: fmt.Sprintf(format, arguments...)}
		s.tracef("FAILURE %v", s.failure)
	}
}
