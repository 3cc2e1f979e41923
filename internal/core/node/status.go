package node

import (
	"cmp"
	"time"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	statusInterval = 50 * time.Millisecond
	idleDelay      = time.Second
	// stallTimeout exceeds the second between an idle cluster's blocks, plus a commit on slow disks.
	stallTimeout = 5 * time.Second
	// peakLifetime spans two blocks of an idle cluster. A stated disk latency decays between syncs.
	peakLifetime = 2 * time.Second
	// minStatusSpacing bounds the statuses that peers can cause between periodic ones.
	minStatusSpacing = 250 * time.Microsecond
)

// statusReporter decides when to send statuses (O7), and measures the disk latency in them (V4).
type statusReporter struct {
	lastSendTime, lastPeriodicTime time.Time
	// activityTime is when the replica last had a request to order or a reason to hear from its peers.
	activityTime time.Time
	// isDue reports a change that the peers wait for, and dueMembers one that concerns only those.
	isDue             bool
	dueMembers        quorum.MemberSet
	isLeaving         bool
	sentRequestedView uint64
	// diskLatency is a decaying maximum over WAL syncs, execution jobs and the transfer and verification of proposals.
	diskLatency time.Duration
}

func (r *statusReporter) observeDiskLatency(latency time.Duration) {
	r.diskLatency = max(r.diskLatency, latency)
}

// measureDiskLatency includes the work still in progress, so a stall counts before it ends.
func (n *Node) measureDiskLatency() {
	n.reporter.diskLatency = n.reporter.diskLatency * 2 / 3
	n.reporter.observeDiskLatency(max(n.core.TakeVerificationTime(), n.core.GetProposalTransferTime()))
	if len(n.wal.unsynced) > 0 {
		n.reporter.observeDiskLatency(n.clock.Now.Sub(n.wal.unsynced[0].appendTime))
	}
	if startTime := cmp.Or(n.execution.waitStartTime, n.execution.jobStartTime); !startTime.IsZero() {
		n.reporter.observeDiskLatency(n.clock.Now.Sub(startTime))
	}
	n.core.SetDiskLatency(n.reporter.diskLatency)
}

// isHeardByQuorum reports that q members, this replica included, accept its messages: each echoes its status.
func (n *Node) isHeardByQuorum() bool {
	return n.core.CountMembers(func(status *wire.Status) bool { return status.EchoTimeNs > 0 })+1 >= n.members.GetQuorumSize()
}

// getUptime is positive, because zero means "absent" in a status.
func (n *Node) getUptime() time.Duration { return n.clock.Now.Sub(n.startTime) + 1 }

// chooseStatusInterval saves an idle cluster most of its messages.
func (n *Node) chooseStatusInterval(requestedView uint64) time.Duration {
	isSettled := n.core.HasTip() && requestedView == n.core.GetView() && n.serving.Load().ActiveKey != nil && !n.fetcher.IsFetchingLog()
	if !isSettled || n.core.GetQueuedRequestCount() > 0 {
		n.reporter.activityTime = n.clock.Now
	}
	if n.clock.Now.Sub(n.reporter.activityTime) < idleDelay {
		return statusInterval
	}
	return consensus.IdleStatusInterval
}

func (n *Node) sendStatuses() {
	reporter := &n.reporter
	requestedView := n.core.GetRequestedView()
	if interval := n.chooseStatusInterval(requestedView); n.clock.IsDue(reporter.lastPeriodicTime.Add(interval)) {
		reporter.lastPeriodicTime, reporter.isDue = n.clock.Now, true
		n.clock.Schedule(interval)
		n.outbox.RequireOldRecords() // Even if no block follows, so that a restart need not wait for a commit (O5).
		n.measureDiskLatency()
		n.maintainCheckpoints()
		n.queryFork()
		n.eraseUnusableKeys()
		n.discardFutureCertificate()
	}
	isForAll, dueMembers := reporter.isDue || requestedView != reporter.sentRequestedView, reporter.dueMembers
	if !isForAll && dueMembers == 0 || !n.clock.IsDue(reporter.lastSendTime.Add(minStatusSpacing)) {
		return
	}
	reporter.isDue, reporter.dueMembers, reporter.sentRequestedView, reporter.lastSendTime = false, 0, requestedView, n.clock.Now

	checkpoints, unreachableMembers := n.checkpoints.buildStatements(), n.core.GetUnreachableMembers()
	hasLogBacklog := n.fetcher.HasLogBacklog()
	for _, checkpoint := range checkpoints {
		if !checkpoint.IsReleased {
			checkpoint.LaterLogBytes = n.log.CountBytesAfter(checkpoint.Sequence)
		}
	}
	for member := range n.peers {
		// A removed member that is still running may need these statements to finish its last epoch.
		if member == n.self || !isForAll && !dueMembers.Has(member) || n.members.IsRemoved(member) && n.peers[member].binding == nil {
			continue
		}
		status := &wire.Status{
			Epoch:              n.getEpoch().Number,
			View:               n.core.GetView(),
			RequestedView:      requestedView,
			HasTip:             n.core.HasTip(),
			CommittedSequence:  n.execution.releasedSequence,
			ExecutedSequence:   n.execution.head.Sequence,
			RulesRevision:      uint32(n.execution.head.Rules),
			LogStartSequence:   n.log.GetBaseSequence() + 1,
			Checkpoints:        checkpoints,
			IsRecovering:       n.isAwaitingReplacement(),
			IsDiskInDoubt:      n.recovery.isRecovering,
			IsSynchronized:     n.recovery.isSynchronized,
			MemberListVersion:  n.members.Version,
			IsLeaving:          reporter.isLeaving,
			IsRestartedPrimary: n.core.IsRestartedPrimary(),
			IsReceiving:        n.core.IsTransferring(member),
			UnreachableMembers: unreachableMembers,
			IsDiskStalled:      n.isDiskStalled(),
			LogFetchSequence:   n.fetcher.GetLogFetchSequence(),
			HasLogBacklog:      hasLogBacklog,
			LeasedLogSequence:  n.fetcher.GetLeasedLogSequence(),
			DiskLatencyNs:      int64(reporter.diskLatency),
			SendTimeNs:         int64(n.getUptime()),
			WallTimeNs:         n.clock.GetWallTime().UnixNano(),
		}
		received, _ := n.core.GetPeerStatus(member)
		if received != nil {
			status.MissingLogBytes = n.log.CountBytesAfter(received.CommittedSequence)
			status.EchoTimeNs = received.SendTimeNs + int64(n.clock.Now.Sub(n.peers[member].statusArrivalTime))
		}
		if !received.GetIsSynchronized() {
			status.HighestVoteOfReceiver = n.core.PeerVotes.GetVote(member)
		}
		n.outbox.Send(member, &wire.PeerMessage{Body: &wire.PeerMessage_Status{Status: status}})
	}
}

func (ShutdownStarted) applyTo(n *Node) { n.reporter.isLeaving, n.reporter.isDue = true, true }

func (n *Node) handleStatus(member int, status *wire.Status) {
	sender := n.peers[member]
	sender.statusArrivalTime = n.clock.Now
	latency := max(0, time.Duration(status.DiskLatencyNs))
	if latency >= sender.peakDiskLatency || n.clock.Now.Sub(sender.peakTime) > peakLifetime {
		sender.peakDiskLatency, sender.peakTime = latency, n.clock.Now
	}
	sender.renewLeases(status, n.clock.Now)
	// A member that restarts may have lost its last decisions (O5), and need this replica's votes to repeat them.
	if !sender.hasSentStatus || status.ExecutedSequence < sender.firstExecutedSequence {
		sender.hasSentStatus, sender.firstExecutedSequence = true, status.ExecutedSequence
	}
	var roundTrip time.Duration
	if status.EchoTimeNs > 0 {
		roundTrip = n.getUptime() - time.Duration(status.EchoTimeNs)
	}
	n.checkForgottenVote(member, status.HighestVoteOfReceiver)
	n.core.HandleStatus(member, status, roundTrip)
	n.fetcher.HandleStatus(member, roundTrip)
	n.sendMemberListStep(member, status)
}

// completeProofs adds the signer's certificates, so that a proof of equivocation verifies by itself.
func (n *Node) completeProofs() {
	for _, notice := range n.outbox.Notices {
		if notice.Proof != nil && notice.SignerKey != "" { // The signature of an interim key has its own.
			var err error
			if notice.Proof.SignerChain, err = n.machine.GetSigningKeyChain([]byte(notice.SignerKey)); err != nil {
				n.fail(err)
			}
		}
	}
}

// Status describes a replica for operators and tests.
type Status struct {
	Epoch         *membership.Epoch
	View          uint64
	RequestedView uint64
	Primary       int

	CommittedSequence uint64
	ExecutedSequence  uint64
	ExecutedDigest    wire.Digest
	// LogTime is the time of the last executed block.
	LogTime            time.Time
	CheckpointSequence uint64

	IsRecovering bool
	// IsAwaitingIssuers reports a recovery whose only cause is an issuer that has not answered (C3).
	IsAwaitingIssuers bool
	IsVoting          bool
	// IsStalled reports that the replica has executed no block for stallTimeout while it could vote. Even an idle cluster commits blocks,
	// and each needs a sync, a quorum and room for checkpoints, so this covers every cause.
	IsStalled bool
	// IsFetchingSnapshot reports a state transfer in progress.
	IsFetchingSnapshot bool
	Damage             DamageStatus

	// MemberStates is indexed by member, and can be shorter than Peers.
	MemberStates []*wire.MemberState

	QueuedRequestCount int
	Timeout            time.Duration
	// Peers is indexed by member. This replica's own entry is empty.
	Peers []PeerStatus
}

// PeerStatus is what a replica knows of another member.
type PeerStatus struct {
	IsBound bool
	// Status is the member's latest direct statement, or nil; it arrived at StatusTime.
	Status     *wire.Status
	StatusTime time.Time
	RoundTrip  time.Duration
	// LinkDelay is the part of RoundTrip that queues cause, in the network or for either replica's processor.
	LinkDelay time.Duration
	// DiskLatency is the highest that the member has stated recently.
	DiskLatency time.Duration
}

// GetStatus describes the replica at now.
func (n *Node) GetStatus(now time.Time) Status {
	n.clock.Now = now
	status := Status{
		Epoch:              n.getEpoch(),
		View:               n.core.GetView(),
		RequestedView:      n.core.GetRequestedView(),
		Primary:            n.getEpoch().GetPrimary(n.core.GetView()),
		CommittedSequence:  n.core.GetHead().Sequence,
		ExecutedSequence:   n.execution.head.Sequence,
		ExecutedDigest:     n.execution.head.Digest,
		LogTime:            time.Unix(0, n.execution.head.Time),
		CheckpointSequence: n.checkpoints.getLatestSequence(),
		IsRecovering:       n.isAwaitingReplacement(),
		IsAwaitingIssuers:  n.recovery.firstUnconfirmedIndex != 0,
		IsVoting:           n.serving.Load().ActiveKey != nil,
		IsStalled:          now.Sub(n.execution.progressTime) > stallTimeout,
		IsFetchingSnapshot: n.fetcher.GetTransfer() != nil,
		Damage:             n.getDamageStatus(),
		MemberStates:       n.keys.memberStates,
		QueuedRequestCount: n.core.GetQueuedRequestCount(),
		Timeout:            n.core.GetTimeout(),
		Peers:              make([]PeerStatus, len(n.peers)),
	}
	for member := range n.peers {
		received, roundTrip := n.core.GetPeerStatus(member)
		status.Peers[member] = PeerStatus{
			IsBound: n.peers[member].binding != nil, Status: received,
			StatusTime: n.clock.ConvertToWallTime(n.peers[member].statusArrivalTime),
			RoundTrip:  roundTrip, LinkDelay: n.core.GetPeerLinkDelay(member),
			DiskLatency: n.peers[member].peakDiskLatency,
		}
	}
	return status
}
