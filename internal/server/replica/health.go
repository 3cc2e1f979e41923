package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// diskFullPeriod exceeds retryDelay, so the condition lasts while a write is being retried.
const diskFullPeriod = time.Second

var (
	errStarting = errors.New("the replica is waiting for its issuer or opening its disk")
	errStalled  = errors.New("the replica takes no part in new blocks: check its disk, the quorum, and whether its peers accept its certificates")
)

func (r *replica) checkServing(now time.Time) error {
	if r.isLeaving.Load() {
		return errLeaving
	}
	return r.credentials.Load().CheckServing(r.node.GetServingState(), now)
}

// checkLiveness passes during a start or a recovery, which a restart would only prolong.
func (r *replica) checkLiveness(ctx context.Context) error {
	if !r.isRunning.Load() {
		return nil
	}
	if _, err := r.getNodeStatus(ctx); err != nil {
		return fmt.Errorf("the node loop does not respond: %w", ctx.Err())
	}
	return nil
}

// checkReadiness passes if the replica answers clients and keeps up with a quorum.
func (r *replica) checkReadiness(ctx context.Context) error {
	if !r.isRunning.Load() {
		return errStarting
	}
	status, err := r.getNodeStatus(ctx)
	if err != nil {
		return err
	}
	now := time.Now()
	if err := r.checkServing(now); err != nil {
		return err
	}
	switch peerCount, lag := countVotingPeers(status), computeLag(status); {
	case r.isDiskFull(now):
		return errors.New("the disk is full")
	case peerCount+1 < status.Epoch.GetQuorumSize():
		return fmt.Errorf("%d voting peers are connected, expected at least %d", peerCount, status.Epoch.GetQuorumSize()-1)
	case status.IsStalled:
		return errStalled
	case lag > wire.MaxHealthyLag:
		return fmt.Errorf("the replica lags by %d blocks, expected at most %d", lag, wire.MaxHealthyLag)
	}
	return r.checkLogTime(status, now)
}

// checkLogTime fails while log time is so far ahead of the local clock that writes are past their deadline.
func (r *replica) checkLogTime(status node.Status, now time.Time) error {
	if lead, limit := status.LogTime.Sub(now), time.Duration(r.genesis.Message.Parameters.MaxClockSkewNs); lead > limit {
		return fmt.Errorf("log time is %s ahead of its clock, expected at most %s (O8)", lead.Round(time.Second), limit)
	}
	return nil
}

// countVotingPeers counts the connected peers that state that they can vote and are not stopping.
func countVotingPeers(status node.Status) (count int) {
	for member, peer := range status.Peers {
		if membership.CanVote(status.Epoch.GetMemberKeys(member)) && peer.Status.GetIsSynchronized() && !peer.Status.IsRecovering && !peer.Status.IsLeaving {
			count++
		}
	}
	return count
}

// computeLag returns how far the replica is behind the sequence number that f+1 peers have executed.
func computeLag(status node.Status) uint64 {
	var sequences []uint64
	for member, peer := range status.Peers {
		if status.Epoch.IsVoter(member) {
			sequences = append(sequences, peer.Status.GetExecutedSequence())
		}
	}
	return max(status.Epoch.SelectConfirmedValue(sequences), status.ExecutedSequence) - status.ExecutedSequence
}

func (r *replica) isDiskFull(now time.Time) bool {
	store := r.store.Load()
	return store != nil && store.IsDiskFull() || now.Sub(time.Unix(0, r.monitor.diskFullTimeNs.Load())) < diskFullPeriod
}

func (r *replica) addHealth(report *wire.StatusReport, status node.Status, now time.Time) {
	report.WallTimeNs, report.CertificateNotAfterNs = now.UnixNano(), r.credentials.Load().NotAfter.UnixNano()
	if key := r.node.GetServingState().ActiveKey; key != nil {
		report.CertificateNotAfterNs = min(report.CertificateNotAfterNs, key.NotAfter.UnixNano())
	}
	report.IsIssuerReachable, report.IsLeaving, report.IsDiskFull = r.isIssuerReachable.Load(), r.isLeaving.Load(), r.isDiskFull(now)
	report.IsFetchingSnapshot, report.EquivocationProofs = status.IsFetchingSnapshot, r.proofs.listProofs()
	report.LogTimeNs, report.IsStalled = status.LogTime.UnixNano(), status.IsStalled
	if err := r.checkLogTime(status, now); err != nil {
		report.Alarms = append(report.Alarms, err.Error())
	}
	if status.IsAwaitingIssuers {
		report.Alarms = append(report.Alarms, "one of its issuers has not confirmed its disk (C3)")
	}
	if r.isPositionUnacknowledged() {
		report.Alarms = append(report.Alarms, "no issuer has acknowledged its WAL position (C3)")
	}
	if status.Damage.IsDamaged() {
		report.Alarms = append(report.Alarms, "its state is damaged and not repaired yet (C7)")
	}
	if r.isWALDamaged.Load() {
		report.Alarms = append(report.Alarms, "its WAL is damaged, and a restart would cost its disk (C7)")
	}
	if report.IsDiskFull {
		report.Alarms = append(report.Alarms, "its disk is full (C6)")
	}
}

// addKeyHealth judges by log time, so an outage of the whole cluster raises no alarm about single members.
func (r *replica) addKeyHealth(entry *wire.MemberReport, status node.Status, member int) {
	if member >= len(status.MemberStates) || status.Epoch.GetActiveKey(member) == nil {
		return
	}
	state := status.MemberStates[member]
	entry.HasDeferredRevocation = state.GetHasDeferredRevocation()
	// A removal clears the member's state, while its key stays in status.Epoch until the next epoch starts.
	installTimeNs := state.GetKeysInstalledAtNs()
	entry.IsKeyOverdue = installTimeNs != 0 && status.LogTime.UnixNano()-installTimeNs > 2*r.genesis.Message.Parameters.RotationIntervalNs
}
