package node

import (
	"fmt"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

// advanceTransfer installs the fetched snapshot once it is complete.
func (n *Node) advanceTransfer() {
	if !n.fetcher.AdvanceTransfer() {
		return
	}
	if n.mustReplaceState() {
		n.replaceDamagedState()
	} else {
		n.installSnapshot()
	}
}

// installSnapshot replaces the state once every block that is committed here has left the state
// machine.
func (n *Node) installSnapshot() {
	n.core.PauseCommits()
	if n.execution.head.Sequence != n.core.GetHead().Sequence || len(n.checkpoints.pending) > 0 {
		return
	}
	n.startInstallation()
}

// startInstallation requires that no block is executing and no checkpoint is being persisted.
func (n *Node) startInstallation() {
	transfer := n.fetcher.GetTransfer()
	transfer.IsInstalling = true
	machine, restore := n.machine, transfer.Restore
	repeatedBlocks := n.listExecutedBlocksAfter(restore.Sequence)
	started, mayBeForked := n.getEpoch(), n.hasSupersededList() && !n.isReplacingState() && n.rebuild == nil
	install := func() (func(), error) {
		snapshot, err := machine.FinishRestore(restore)
		if err != nil {
			return nil, fmt.Errorf("install checkpoint %d: %w", restore.Sequence, err)
		}
		if mayBeForked {
			if err := checkEpochInSnapshot(machine, started); err != nil {
				return nil, err
			}
		}
		pending, err := repeatExecution(machine, n.genesis.ClusterID, repeatedBlocks)
		if err != nil {
			return nil, err
		}
		head := machine.GetHead()
		blockEpoch, err := machine.GetEpoch(head.BlockEpoch)
		if err != nil {
			return nil, err
		}
		return func() {
			n.checkpoints.pending = pending
			n.finishInstallation(snapshot, head, blockEpoch)
		}, nil
	}
	// The installation overwrites the durable checkpoint, whose digest the WAL must have by then (C2).
	n.outbox.RunAfterSync(func() { n.startJob(ExecutionLane, install) })
}

func (n *Node) finishInstallation(snapshot *mvcc.Snapshot, head state.Head, blockEpoch *membership.Epoch) {
	detail := fmt.Sprintf("sequence=%d digest=%s", snapshot.Sequence, snapshot.Digest)
	if n.isReplacingState() {
		n.replacement.Store(&replacementPhase{confirmedHead: n.execution.head})
		n.outbox.Notify(NoticeStateRepaired, n.self, "C7", detail)
	}
	isBarrier := head.Epoch.Number != head.BlockEpoch
	n.core.RaiseRules(head.Rules)
	n.skipExecution(head.Sequence, isBarrier)
	if n.fetcher.GetTransfer().IsCertified {
		n.checkpoints.floor = max(n.checkpoints.floor, snapshot.Sequence)
	}
	n.fetcher.FinishTransfer()
	n.execution.head, n.execution.skippedSequence = head, head.Sequence
	n.checkpoints.addSnapshot(snapshot)
	n.backups.recordSnapshot(n.self, snapshot, n.clock.Now)
	n.releaseCheckpoints(1) // An earlier checkpoint may share no file with this one.
	if head.Sequence > n.core.GetHead().Sequence {
		n.log.Reset(getReference(head))
		n.execution.releasedSequence = head.Sequence
		n.core.InstallSnapshot(consensus.Head{Reference: getReference(head), Time: head.Time}, blockEpoch, isBarrier)
	}
	n.outbox.Notify(NoticeSnapshotInstalled, n.self, "C2", detail)
	n.recheckBindings()
	n.adoptEpoch()
	n.saveStatements()
}
