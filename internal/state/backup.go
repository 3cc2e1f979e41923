package state

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/pki"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// MinCheckpointRequestInterval is the log time between two checkpoints that one company requests.
const MinCheckpointRequestInterval = 2 * time.Second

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
	Members   *membership.MemberList
}

// ReadSummary describes the state in source, and fails if this build cannot execute on it.
func ReadSummary(source mvcc.Reader) (Summary, error) {
	records, epoch := &recordReader{source: source}, &wire.Epoch{}
	head := records.loadHead()
	if records.err == nil && head.FormatVersion != wire.FormatVersion {
		return Summary{}, fmt.Errorf("state: %w: got %d, expected %d", wire.ErrFormatVersion, head.FormatVersion, wire.FormatVersion)
	}
	records.loadRequiredRecord(buildEpochKey(head.NextEpoch), epoch)
	encodedMembers := records.getBytes(buildKey(tableMemberList, epoch.MemberListDigest))
	if records.err != nil {
		return Summary{}, records.err
	}
	clusterID, digestErr := wire.ParseDigest(head.ClusterId)
	members, membersErr := membership.DecodeMemberList(encodedMembers)
	return Summary{ClusterID: clusterID, Time: time.Unix(0, head.TimeNs), Members: members}, errors.Join(checkProtocolVersion(head), digestErr, membersErr)
}

// ListRevocations returns the revocations in source, in a canonical order.
func ListRevocations(source mvcc.Reader) (revocations []*wire.KnownRevocation, err error) {
	err = source.Scan([]byte{tableRevocation}, []byte{tableRevocation + 1}, func(key, _ []byte) bool {
		company, target, _ := bytes.Cut(key[1:], []byte{0})
		if id, isID := bytes.CutPrefix(target, []byte{revokedID}); isID {
			revocations = append(revocations, &wire.KnownRevocation{Company: string(company), Id: string(id)})
		} else if fingerprint, isFingerprint := bytes.CutPrefix(target, []byte{revokedFingerprint}); isFingerprint {
			revocations = append(revocations, &wire.KnownRevocation{Company: string(company), Fingerprint: bytes.Clone(fingerprint)})
		}
		return true
	})
	return revocations, err
}

// ApplyRestore turns the state that the restore plan of genesis names into the restored cluster's
// first checkpoint (C5). That checkpoint acts as the barrier that ends epoch 0, so a replica with an
// empty disk obtains it, or a later one, like any other snapshot.
func ApplyRestore(database *mvcc.Database, genesis *membership.Genesis) error {
	restore, floor := genesis.Restore, genesis.Restore.GetNumberFloor()
	source := database.OpenDurableSnapshot()
	defer source.Release()
	if !bytes.Equal(source.Digest[:], restore.Plan.StateDigest) {
		return fmt.Errorf("%w: the state has digest %s, expected %x", membership.ErrInvalidRestore, source.Digest, restore.Plan.StateDigest)
	}
	summary, err := ReadSummary(source)
	if err != nil {
		return err
	}
	e := (&Machine{database: database, genesis: genesis}).newExecutor(genesis.Epoch, nil, nil, nil)
	e.head = e.loadHead()
	previousEpoch := &wire.Epoch{}
	e.loadRequiredRecord(buildEpochKey(e.head.NextEpoch), previousEpoch)
	e.head.ClusterId, e.head.BlockDigest = genesis.ClusterID[:], genesis.ClusterID[:]
	e.head.Sequence, e.head.ChangeLogHorizon, e.head.TimeNs = floor, floor-1, max(e.head.TimeNs, restore.Plan.TimeNs)
	e.head.BlockEpoch, e.head.NextEpoch, e.head.BlocksSinceCheckpoint, e.head.BytesSinceCheckpoint = 1, 1, 0, 0
	// These records are signed under the previous cluster ID, or chained from it.
	for _, table := range []byte{tableAudit, tableEpoch, tableListStep, tableMemberList} {
		e.scanRange([]byte{table}, []byte{table + 1}, func(key, _ []byte) bool {
			e.writes.deleteKey(key)
			return true
		})
	}
	e.restoreRevocations(restore)
	e.restoreMembers(restore, summary.Members, previousEpoch)
	epoch, err := genesis.Epoch.BuildNext(floor, genesis.ClusterID, e.members, e.keys)
	if err != nil {
		return err
	}
	e.writes.setValue(buildEpochKey(0), genesis.Epoch.Encoded)
	e.writes.setValue(buildEpochKey(1), epoch.Encoded)
	e.saveMemberList()
	e.saveAccounts()
	e.saveRecord(buildHeadKey(), e.head)
	if e.err != nil {
		return e.err
	}
	e.writes.batch.Commit(floor, e.head.TimeNs)
	restored, err := database.Freeze().Persist()
	if err == nil {
		restored.Release()
	}
	return err
}

func (e *executor) restoreRevocations(restore *membership.Restore) {
	for _, approval := range restore.Approvals {
		for _, revocation := range approval.GetRevocations() {
			key := buildRevocationKey(revocation.Company, revokedID, revocation.Id)
			if revocation.Id == "" {
				key = buildRevocationKey(revocation.Company, revokedFingerprint, revocation.Fingerprint)
			}
			if e.getBytes(key) == nil {
				e.saveAccessRecord(key, &wire.RevocationRecord{Sequence: e.head.Sequence})
				e.addUsage(revocation.Company, computeRecordBytes(string(key)), 0)
			}
		}
	}
}

// restoreMembers gives each approver its new keys. Any other member has none until it installs keys,
// and stays suspended if it was.
func (e *executor) restoreMembers(restore *membership.Restore, previous *membership.MemberList, previousEpoch *wire.Epoch) {
	record := e.loadMembership().CloneVT()
	if record == nil {
		return // A storage error.
	}
	recordDecision(record)
	for member, approval := range restore.Approvals {
		e.updateCompany(record, previous, member)
		var issuerKey, recoveryKey *wire.WrappingKey
		if approval != nil {
			e.keys[member], record.Members[member] = restore.Keys[member], &wire.MemberState{KeysInstalledAtNs: e.head.TimeNs}
			e.saveSigningKey(member, e.keys[member].ActiveKey, approval.Keys.ActiveKey)
			e.saveSigningKey(member, e.keys[member].StandbyKey, approval.Keys.StandbyKey)
			issuerKey = e.restoreWrappingKey(member, approval.Keys.IssuerWrappingKey, pki.RoleIssuer)
			recoveryKey = e.restoreWrappingKey(member, approval.Keys.RecoveryWrappingKey, pki.RoleRecovery)
		} else if member < len(previousEpoch.Keys) && e.members.IsVoter(member) {
			e.keys[member] = &wire.MemberKeys{IsSuspended: previousEpoch.Keys[member].IsSuspended}
		}
		// The lost history may have made any data key stale (S4).
		e.invalidateDataKeys(e.getCompanyName(member), issuerKey, recoveryKey)
	}
	e.saveMembership(record)
}

// restoreWrappingKey returns nil, which keeps the source's key, unless key is certified and not revoked.
func (e *executor) restoreWrappingKey(member int, key *wire.WrappingKey, role pki.Role) *wire.WrappingKey {
	if key == nil {
		return nil
	}
	verified, identity := e.verifyWrappingKey(e.members, member, key, role)
	if verified == nil || e.findRevocation(identity) != 0 {
		return nil
	}
	return verified
}
