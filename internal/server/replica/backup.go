package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// backupSignatureCost is in requests of the company's rate.
const backupSignatureCost = 16

// startBackupFetch signs a checkpoint for any operator or grantee of backup whose company requested it, and
// gives its content only to the own company's. It calls reply unless it returns the cause of a refusal.
func (r *replica) startBackupFetch(
	reader *membership.Identity, request *wire.BackupFetch, reply func(*wire.BackupPart, error),
) error {
	if err := r.authorizeCaller(reader, restore.PermissionBackup); err != nil {
		return err
	}
	if request.Part != nil && reader.Member != r.self {
		return fmt.Errorf("%w: the content of a backup is for the operators of this replica's company",
			service.ErrSessionNotAdmitted)
	}
	serving := r.node.GetServingState()
	digest, err := serving.RequestedCheckpoints.GetDigest(reader.Member, request.Sequence)
	if err != nil {
		return err
	}
	if request.Part != nil {
		snapshot, err := serving.RequestedCheckpoints.AcquireSnapshot(request.Sequence, time.Now())
		if err != nil {
			return err
		}
		return r.startBackupRead(snapshot, int(*request.Part), reply)
	}
	rateErr := r.path.ChargeRequest(reader, backupSignatureCost, time.Now())
	if err := errors.Join(rateErr, r.credentials.Load().CheckServing(serving, time.Now())); err != nil {
		return err
	}
	reply(&wire.BackupPart{
		Epoch: serving.Epoch.Encoded, StateDigest: digest[:], Chain: serving.ActiveKey.Chain,
		Signature: serving.ActiveKey.GetMemberSigner().Sign(operation.BuildCheckpointBytes(serving.Epoch, request.Sequence, digest)),
	}, nil)
	return nil
}

// startBackupRead reads on another goroutine, and releases snapshot.
func (r *replica) startBackupRead(snapshot *mvcc.Snapshot, part int, reply func(*wire.BackupPart, error)) error {
	if chunkCount := snapshot.GetChunkCount(); part < 0 || part > chunkCount {
		snapshot.Release()
		return fmt.Errorf("%w: part=%d chunk_count=%d", service.ErrInvalidMessage, part, chunkCount)
	}
	if r.backupReadCount.Add(1) > wire.MaxBackupReadCount {
		r.backupReadCount.Add(-1)
		snapshot.Release()
		return fmt.Errorf("%w: too many reads of a backup", service.ErrOverloaded)
	}
	go func() {
		data, err := snapshot.ReadManifest(), error(nil)
		if part > 0 {
			data, err = readRepairedChunk(snapshot, part-1)
		}
		snapshot.Release()
		r.backupReadCount.Add(-1)
		reply(&wire.BackupPart{Data: data}, err)
	}()
	return nil
}

// readRepairedChunk waits for the repair that a failed read starts (C7).
func readRepairedChunk(snapshot *mvcc.Snapshot, index int) ([]byte, error) {
	const repairTimeout, pollInterval = 5 * time.Second, 100 * time.Millisecond
	for deadline := time.Now().Add(repairTimeout); ; time.Sleep(pollInterval) {
		data, err := snapshot.ReadChunk(index)
		if !errors.Is(err, mvcc.ErrCorrupt) || time.Now().After(deadline) {
			return data, err
		}
	}
}
