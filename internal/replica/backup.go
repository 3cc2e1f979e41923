package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// backupSignatureCost is in requests of the company's rate.
const backupSignatureCost = 16

var errHistoryChanged = errors.New("history changed")

// explainInvalidSession tells a client with the trust file of the previous or first cluster what happened.
func (c *clientConn) explainInvalidSession(message *wire.OpenSession, cause error) error {
	genesis := c.server.genesis
	if genesis.Restore == nil {
		return cause
	}
	plan := genesis.Restore.Plan
	for _, clusterID := range []wire.Digest{plan.PreviousID, plan.OriginID} {
		if _, err := c.conn.VerifySession(clusterID, c.server.members.Load(), nil, message, time.Now()); err == nil {
			return fmt.Errorf("%w: restored to sequence %d as cluster %s", errHistoryChanged, plan.Sequence, genesis.ClusterID)
		}
	}
	return cause
}

// handleBackupFetch signs a checkpoint for any admitted operator whose company requested it, and
// gives its content only to the own company's.
func (c *clientConn) handleBackupFetch(requestID uint64, request *wire.BackupFetch) error {
	reader, server := c.sessions[request.GetSession()], c.server
	if request == nil || reader == nil || time.Now().After(reader.NotAfter) {
		return errNoSession
	}
	// Only an operator that is not revoked may read the audit anchor.
	result, err := server.readLocally(reader, &wire.Query{Kind: &wire.Query_Audit{Audit: &wire.AuditQuery{}}})
	if err != nil {
		return err
	}
	if result.Code != wire.Code_CODE_OK || request.Part != nil && reader.Member != server.self {
		return fmt.Errorf("%w: a backup needs an admitted operator, and its content one of this replica's company", errSessionNotAdmitted)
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
	if err := errors.Join(server.rates.takeTokens(reader, backupSignatureCost), checkServingKeys(serving, server.credentials.Load(), time.Now())); err != nil {
		return err
	}
	c.queueBackupPart(requestID, &wire.BackupPart{
		Epoch: serving.Epoch.Encoded, StateDigest: digest[:], Chain: serving.ActiveKey.Chain,
		Signature: serving.ActiveKey.Signer.Sign(operation.BuildCheckpointBytes(serving.Epoch, request.Sequence, digest)),
	})
	return nil
}

// startBackupRead reads on another goroutine, and releases snapshot.
func (c *clientConn) startBackupRead(requestID uint64, snapshot *mvcc.Snapshot, part int) error {
	if chunkCount := snapshot.GetChunkCount(); part < 0 || part > chunkCount {
		snapshot.Release()
		return fmt.Errorf("%w: part=%d chunk_count=%d", errInvalidMessage, part, chunkCount)
	}
	if c.server.backupReadCount.Add(1) > wire.MaxBackupReadCount {
		c.server.backupReadCount.Add(-1)
		snapshot.Release()
		return fmt.Errorf("%w: too many reads of a backup", errOverloaded)
	}
	go func() {
		data, err := snapshot.ReadManifest(), error(nil)
		if part > 0 {
			data, err = snapshot.ReadChunk(part - 1)
		}
		snapshot.Release()
		c.server.backupReadCount.Add(-1)
		if err != nil {
			c.queueRefusal(requestID, err)
		} else {
			c.queueBackupPart(requestID, &wire.BackupPart{Data: data})
		}
		c.conn.Flush()
	}()
	return nil
}

func (c *clientConn) queueBackupPart(requestID uint64, part *wire.BackupPart) {
	c.queueMessage(&wire.ReplicaMessage{RequestId: requestID, Body: &wire.ReplicaMessage_BackupPart{BackupPart: part}})
}
