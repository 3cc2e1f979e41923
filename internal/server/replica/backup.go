package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// backupSignatureCost is in requests of the company's rate.
const backupSignatureCost = 16

// handleBackupFetch signs a checkpoint for any operator or grantee of backup whose company requested it, and
// gives its content only to the own company's.
func (c *clientConn) handleBackupFetch(requestID uint64, request *wire.BackupFetch) error {
	server := c.replica
	reader, err := c.authorizeSession(request.GetSession(), restore.PermissionBackup)
	if err != nil {
		return err
	}
	if request.Part != nil && reader.Member != server.self {
		return fmt.Errorf("%w: the content of a backup is for the operators of this replica's company",
			service.ErrSessionNotAdmitted)
	}
	serving := server.node.GetServingState()
	digest, err := serving.RequestedCheckpoints.GetDigest(reader.Member, request.Sequence)
	if err != nil {
		return err
	}
	if request.Part != nil {
		snapshot, err := serving.RequestedCheckpoints.AcquireSnapshot(request.Sequence, time.Now())
		if err != nil {
			return err
		}
		return c.startBackupRead(requestID, snapshot, int(*request.Part))
	}
	if err := errors.Join(server.frontend.ChargeRequest(reader, backupSignatureCost, time.Now()), server.frontend.CheckServing(serving, time.Now())); err != nil {
		return err
	}
	c.sendBackupPart(requestID, &wire.BackupPart{
		Epoch: serving.Epoch.Encoded, StateDigest: digest[:], Chain: serving.ActiveKey.Chain,
		Signature: serving.ActiveKey.GetMemberSigner().Sign(operation.BuildCheckpointBytes(serving.Epoch, request.Sequence, digest)),
	}, nil)
	return nil
}

// startBackupRead reads on another goroutine, and releases snapshot.
func (c *clientConn) startBackupRead(requestID uint64, snapshot *mvcc.Snapshot, part int) error {
	if chunkCount := snapshot.GetChunkCount(); part < 0 || part > chunkCount {
		snapshot.Release()
		return fmt.Errorf("%w: part=%d chunk_count=%d", service.ErrInvalidMessage, part, chunkCount)
	}
	if c.replica.backupReadCount.Add(1) > wire.MaxBackupReadCount {
		c.replica.backupReadCount.Add(-1)
		snapshot.Release()
		return fmt.Errorf("%w: too many reads of a backup", service.ErrOverloaded)
	}
	go func() {
		data, err := snapshot.ReadManifest(), error(nil)
		if part > 0 {
			data, err = readRepairedChunk(snapshot, part-1)
		}
		snapshot.Release()
		c.replica.backupReadCount.Add(-1)
		c.sendBackupPart(requestID, &wire.BackupPart{Data: data}, err)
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

func (c *clientConn) sendBackupPart(requestID uint64, part *wire.BackupPart, cause error) {
	c.sendReply(&wire.ReplicaMessage{RequestId: requestID, Body: &wire.ReplicaMessage_BackupPart{BackupPart: part}}, cause)
}
