package simulator

import "time"

// Statistics counts what one or more simulations exercised.
type Statistics struct {
	SeedCount int
	// ViewChangeCount counts the distinct views that correct replicas entered.
	ViewChangeCount       int
	BarrierCount          int
	MemberListChangeCount int
	// SnapshotCount and RecoveryCount count those that correct replicas completed.
	SnapshotCount, RecoveryCount int
	// LostWithdrawalCount counts the confirmed revocations and removals of grants that restores' sources lacked.
	RestoreCount, LostWithdrawalCount int
	// GrantedReadCount and DeniedReadCount count reads of the shared namespace.
	GrantedReadCount, DeniedReadCount int
	// SecrecyCheckCount counts the pairs of a saved put and a grantee that could obtain its data key.
	SecrecyCheckCount int

	EventCount, BlockCount, CrashCount, FaultCount int
	// WriteCount and ReadCount count the operations that clients accepted.
	WriteCount, ReadCount int
	// WriteFrameCount counts the requests with several writes.
	WriteFrameCount int
	// RepeatedRequestCount counts the executions of a request that already had an outcome.
	RepeatedRequestCount int
	// LieCount counts the messages and replies that the adversary changed, added or withheld.
	LieCount int
	// GatewayLieCount counts the packets that Byzantine gateways withheld or added.
	GatewayLieCount int
	// RejectedMessageCount and RejectedReplyCount count rejections by correct replicas and by clients.
	RejectedMessageCount, RejectedReplyCount int

	SimulatedTime time.Duration
	// MaxConvergenceTime is the longest time from the end of the faults until liveness was shown.
	MaxConvergenceTime time.Duration
	SlowestSeed        uint64
}

// Add merges other into s.
func (s *Statistics) Add(other Statistics) {
	s.SeedCount += other.SeedCount
	s.ViewChangeCount += other.ViewChangeCount
	s.BarrierCount += other.BarrierCount
	s.MemberListChangeCount += other.MemberListChangeCount
	s.SnapshotCount += other.SnapshotCount
	s.RecoveryCount += other.RecoveryCount
	s.RestoreCount += other.RestoreCount
	s.LostWithdrawalCount += other.LostWithdrawalCount
	s.GrantedReadCount += other.GrantedReadCount
	s.DeniedReadCount += other.DeniedReadCount
	s.SecrecyCheckCount += other.SecrecyCheckCount
	s.EventCount += other.EventCount
	s.BlockCount += other.BlockCount
	s.CrashCount += other.CrashCount
	s.FaultCount += other.FaultCount
	s.WriteCount += other.WriteCount
	s.ReadCount += other.ReadCount
	s.WriteFrameCount += other.WriteFrameCount
	s.RepeatedRequestCount += other.RepeatedRequestCount
	s.LieCount += other.LieCount
	s.GatewayLieCount += other.GatewayLieCount
	s.RejectedMessageCount += other.RejectedMessageCount
	s.RejectedReplyCount += other.RejectedReplyCount
	s.SimulatedTime += other.SimulatedTime
	if other.MaxConvergenceTime > s.MaxConvergenceTime {
		s.MaxConvergenceTime, s.SlowestSeed = other.MaxConvergenceTime, other.SlowestSeed
	}
}

// HasCoverage reports whether seeds, view changes, barriers, member list changes, snapshots and
// recoveries all occurred.
func (s Statistics) HasCoverage() bool {
	return min(s.SeedCount, s.ViewChangeCount, s.BarrierCount, s.MemberListChangeCount, s.SnapshotCount, s.RecoveryCount) > 0
}
