package node

import (
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A checkpoint and the later log stay for snapshotLeaseDuration after the last status that names them, to
	// outlast an outage of the link.
	snapshotLeaseDuration = time.Minute
	// The log after a member's committed block stays for lagLeaseDuration after that block last changed.
	lagLeaseDuration = 15 * time.Minute
	// That lease spills at most lagLeaseFactor times Limits.RetainedLogBytes.
	lagLeaseFactor = 64
	// A WAL sync that takes diskFullDelay may be waiting for the space of the spilled log.
	diskFullDelay = 3 * time.Second
	// A backup tests its own WAL once the primary reports a disk latency of diskProbeLatency.
	diskProbeLatency = 500 * time.Millisecond
)

// logLease keeps the blocks after sequence for a member, also while it is disconnected (O7, C2).
type logLease struct {
	sequence uint64
	endTime  time.Time
}

func (p *peer) renewLeases(status *wire.Status, now time.Time) {
	p.snapshotLease = logLease{}
	if status.LeasedLogSequence != 0 {
		p.snapshotLease = logLease{sequence: status.LeasedLogSequence, endTime: now.Add(snapshotLeaseDuration)}
	}
	if p.lagLease.endTime.IsZero() || status.CommittedSequence != p.lagLease.sequence {
		p.lagLease = logLease{sequence: status.CommittedSequence, endTime: now.Add(lagLeaseDuration)}
	}
}

func (n *Node) isLeaseActive(member int, lease logLease) bool {
	return n.clock.Now.Before(lease.endTime) && !n.members.IsRemoved(member)
}

// compactLog drops or spills the blocks up to floorSequence, which only save a lagging member a snapshot (C10). It
// drops leased ones too if the disk is slower than the log.
func (n *Node) compactLog(floorSequence uint64) {
	n.log.Compact(n.findUnneededSequence(floorSequence), floorSequence, n.limits.RetainedLogBytes)
	n.log.Truncate(floorSequence, n.getMaxLogBytes())
}

// probeWAL syncs one record when the primary's disk stalls. No proposal arrives then, so the replica would not
// notice that its own WAL waits for the space of the spilled log too.
func (n *Node) probeWAL() {
	status, _ := n.core.GetPeerStatus(n.getEpoch().GetPrimary(n.core.GetView()))
	isProbeNeeded := time.Duration(status.GetDiskLatencyNs()) >= diskProbeLatency && n.log.HasSpilledBlocks()
	if isProbeNeeded && !n.wal.hasProbed {
		n.saveReplicaState()
	}
	n.wal.hasProbed = isProbeNeeded
}

// findUnneededSequence returns the last block up to maxSequence that no lease covers. A lagging member's lease is
// void once its log exceeds the state, because a snapshot is then cheaper. That after a snapshot covers twice the
// state, so one transfer suffices while the writes take less than half of the link.
func (n *Node) findUnneededSequence(maxSequence uint64) uint64 {
	snapshot := n.checkpoints.getLatest()
	if snapshot == nil || n.wal.measureSyncDuration(n.clock.Now) >= diskFullDelay || n.areCheckpointsStuck() {
		return maxSequence
	}
	sequence, stateBytes := maxSequence, int(snapshot.GetByteCount())
	applyLease := func(member int, lease logLease, spilledBytes int) {
		if lease.sequence >= sequence || lease.sequence < n.log.GetBaseSequence() || !n.isLeaseActive(member, lease) {
			return
		}
		if n.log.EstimateStorageAfter(lease.sequence)-spilledBytes <= n.limits.RetainedLogBytes {
			sequence = lease.sequence
		}
	}
	for member, holder := range n.peers {
		applyLease(member, holder.lagLease, lagLeaseFactor*min(stateBytes/lagLeaseFactor, n.limits.RetainedLogBytes))
		applyLease(member, holder.snapshotLease, 2*stateBytes)
	}
	return sequence
}
