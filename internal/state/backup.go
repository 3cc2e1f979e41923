package state

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// MinCheckpointRequestInterval is the log time between two checkpoints that one company requests.
const MinCheckpointRequestInterval = 2 * time.Second

// isDelegatedBackup reports whether command requests a checkpoint, and the signer has the permission backup.
func (e *executor) isDelegatedBackup(command *wire.MembershipCommand) bool {
	if !command.GetRequestCheckpoint() || !e.rules.Has(rules.ExtendedGrants) {
		return false
	}
	_, access := e.authorizeSigner(operation.ParseGrantScope, e.getCompanyScope(e.signer), permissionBackup)
	return access.code == wire.Code_CODE_OK
}

func (e *executor) executeRequestCheckpoint(record *wire.MembershipRecord) wire.Code {
	status := record.Members[e.signer.Member]
	if e.head.TimeNs < status.CheckpointRequestedAtNs+int64(MinCheckpointRequestInterval) {
		return wire.Code_CODE_RATE_LIMITED
	}
	status.CheckpointRequestedAtNs = e.head.TimeNs
	e.checkpointRequesters = append(e.checkpointRequesters, e.signer.Member)
	return wire.Code_CODE_OK
}

// Summary describes a stored state.
type Summary struct {
	ClusterID wire.Digest
	Time      time.Time
	// Sequence and BlockDigest are those of the last block. Epoch, Members and Rules are those of the next.
	Sequence    uint64
	BlockDigest wire.Digest
	Epoch       *membership.Epoch
	Members     *membership.MemberList
	Rules       rules.Revision
}

// readSupportedSummary is ReadSummary, but fails if this build cannot execute on the state.
func readSupportedSummary(source mvcc.Reader) (Summary, error) {
	summary, err := ReadSummary(source)
	return summary, errors.Join(err, summary.Rules.CheckSupport())
}

// ReadSummary describes the state in source. It accepts later rules than this build's, so that a backup job need not be
// upgraded before the replicas.
func ReadSummary(source mvcc.Reader) (Summary, error) {
	records, message := &recordReader{rules: rules.Current, source: source}, &wire.Epoch{}
	head := records.loadHead()
	if records.err == nil && head.FormatVersion != wire.FormatVersion {
		return Summary{}, fmt.Errorf("state: %w: got %d, expected %d", wire.ErrFormatVersion, head.FormatVersion, wire.FormatVersion)
	}
	records.loadRequiredRecord(buildEpochKey(head.NextEpoch), message)
	encodedEpoch, encodedMembers := records.getBytes(buildEpochKey(head.NextEpoch)), records.getBytes(buildKey(tableMemberList, message.MemberListDigest))
	if records.err != nil {
		return Summary{}, records.err
	}
	clusterID, clusterErr := wire.ParseDigest(head.ClusterId)
	blockDigest, blockErr := wire.ParseDigest(head.BlockDigest)
	members, membersErr := membership.DecodeMemberList(encodedMembers)
	if err := errors.Join(clusterErr, blockErr, membersErr); err != nil {
		return Summary{}, err
	}
	epoch, err := membership.DecodeEpoch(encodedEpoch, clusterID, members)
	return Summary{
		ClusterID: clusterID, Time: time.Unix(0, head.TimeNs), Sequence: head.Sequence, BlockDigest: blockDigest,
		Epoch: epoch, Members: members, Rules: getNextRules(head),
	}, err
}

// PersistHead persists the pending checkpoints, and then the head unless it is a checkpoint. No replica
// may use the store afterwards, because the other members do not have that checkpoint.
func (m *Machine) PersistHead(pending []*mvcc.PendingCheckpoint) error {
	persistedSequence := uint64(0)
	if len(pending) > 0 {
		persistedSequence = pending[len(pending)-1].Sequence
	} else if durable := m.database.OpenDurableSnapshot(); durable != nil {
		persistedSequence = durable.Sequence
		durable.Release()
	}
	if m.GetHead().Sequence > persistedSequence {
		pending = append(pending, m.database.Freeze())
	}
	for _, checkpoint := range pending {
		snapshot, err := checkpoint.Persist()
		if err != nil {
			return err
		}
		snapshot.Release()
	}
	return nil
}

// AdvanceCheckpoint executes blocks on the checkpoint of store, and calls PersistHead.
func AdvanceCheckpoint(store mvcc.Store, genesis *membership.Genesis, blocks []*operation.Block) error {
	if len(blocks) == 0 {
		return nil
	}
	machine, err := Open(store, genesis)
	if err != nil {
		return err
	}
	defer machine.database.Close()
	var pending []*mvcc.PendingCheckpoint
	for _, block := range blocks {
		execution, err := machine.Execute(block)
		if err != nil {
			return err
		}
		if execution.Checkpoint != nil {
			pending = append(pending, execution.Checkpoint)
		}
	}
	return machine.PersistHead(pending)
}
