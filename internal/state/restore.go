package state

import (
	"bytes"
	"fmt"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/escrowtable"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ApplyRestore turns the checkpoint that the restore plan of genesis names into the restored cluster's
// first checkpoint (C5). That checkpoint acts as the barrier that ends epoch 0, so a replica with an
// empty disk obtains it, or a later one, like any other snapshot.
func ApplyRestore(store mvcc.Store, genesis *membership.Genesis) error {
	database, err := mvcc.Open(store)
	if err != nil {
		return err
	}
	defer database.Close()
	restore, floor := genesis.Restore, genesis.Restore.GetNumberFloor()
	source := database.OpenDurableSnapshot()
	defer source.Release()
	summary, err := readSupportedSummary(source)
	if err != nil {
		return err
	}
	actual, expected := source.Digest, restore.Plan.StateDigest
	if len(restore.Plan.LockedBlockDigest) > 0 {
		actual, expected = summary.BlockDigest, restore.Plan.LockedBlockDigest
	}
	if !bytes.Equal(actual[:], expected) {
		return fmt.Errorf("%w: the state or its last block has digest %s, expected %x", membership.ErrInvalidRestore, actual, expected)
	}
	e := (&Machine{database: database, genesis: genesis}).newExecutor(genesis.Epoch, nil, nil, nil)
	e.head, e.rules = e.loadHead(), max(e.rules, restore.Plan.GetRules())
	if e.rules > summary.Rules {
		e.head.ProtocolVersion = e.rules.GetProtocolVersion()
	} else if e.rules >= rules.Base {
		e.rules = summary.Rules
	}
	e.head.ClusterId, e.head.BlockDigest = genesis.ClusterID[:], genesis.ClusterID[:]
	if restore.Plan.KeepsWithdrawals() {
		e.skipForwardLeap(restore.Plan.TimeNs - e.head.TimeNs)
	}
	e.head.Sequence, e.head.ChangeLogHorizon, e.head.TimeNs = floor, floor-1, max(e.head.TimeNs, restore.Plan.TimeNs)
	e.head.BlockEpoch, e.head.NextEpoch, e.head.BlocksSinceCheckpoint, e.head.BytesSinceCheckpoint = 1, 1, 0, 0
	// These records are signed under the previous cluster ID, or chained from it.
	tables := []byte{tableAudit, tableEpoch, tableListStep, tableMemberList}
	if restore.Plan.KeepsWithdrawals() {
		e.restoreAuditChains()
		if tables = tables[1:]; !rules.Revision(e.head.RulesRevision).Has(rules.RemovalEndsGrants) {
			e.removeGrantsOfRemovedCompanies() // The upgrade would find no earlier member list.
		}
	}
	for _, table := range tables {
		e.scanRange([]byte{table}, []byte{table + 1}, func(key, _ []byte) bool {
			e.writes.deleteKey(key)
			return true
		})
	}
	escrowtable.DeleteRequests(escrowStore{&e.recordReader, e.writes})
	switch {
	case restore.Plan.ResetsAccess():
		e.resetAccess(restore, summary.Epoch)
	case restore.Plan.HasStatements():
		e.restoreTrust(restore, summary.Epoch)
	default:
		e.restoreReleasedTrust(restore, summary)
	}
	if e.err != nil {
		return e.err
	}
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

// restoreAuditChains keeps the anchors, against which exports verify. Each chain continues from a new
// anchor above the floor, so that no index of the lost history is reused.
func (e *executor) restoreAuditChains() {
	for _, member := range e.members.Members {
		digest := audit.ComputeInitialDigest(e.head.ClusterId, member.Name)
		chain := &auditChain{lastIndex: (e.head.Sequence/audit.AnchorInterval + 1) * audit.AnchorInterval, digest: digest}
		for _, key := range [][]byte{buildKey(tableAudit, member.Name), buildNumberedKey(tableAudit, member.Name, chain.lastIndex), buildRestoreAnchorKey(member.Name)} {
			e.saveAuditAnchor(key, chain)
		}
	}
}

// buildRestoreAnchorKey names a copy of the last restore's anchor. No other anchor is stored at index 0.
func buildRestoreAnchorKey(company string) []byte { return buildNumberedKey(tableAudit, company, 0) }

// clearProposedKeyRevocations does what the decision on a new root did in the lost history (prepareEntry).
func (e *executor) clearProposedKeyRevocations(
	previous *membership.MemberList, listKeys func(member int, role pki.Role) []*wire.WrappingKey,
) {
	for member := range previous.Members {
		root := e.members.GetRootFingerprint(member)
		if root == previous.GetRootFingerprint(member) {
			continue
		}
		fingerprints := []wire.Digest{root}
		for _, role := range []pki.Role{pki.RoleIssuer, pki.RoleRecovery} {
			for _, key := range listKeys(member, role) {
				if verified, identity := e.verifyWrappingKey(e.members, member, key, role); verified != nil {
					fingerprints = append(fingerprints, identity.Fingerprints[0])
				}
			}
		}
		for _, fingerprint := range fingerprints {
			if key := buildRevocationKey(e.getCompanyName(member), revokedFingerprint, fingerprint[:]); e.getBytes(key) != nil {
				e.writes.deleteKey(key)
			}
		}
	}
}

// listOwnKey returns the member's unverified wrapping key in its own approval, if any.
func listOwnKey(restore *membership.Restore, member int, role pki.Role) []*wire.WrappingKey {
	key := restore.Approvals[member].GetKeys().GetIssuerWrappingKey()
	if role == pki.RoleRecovery {
		key = restore.Approvals[member].GetKeys().GetRecoveryWrappingKey()
	}
	if key == nil {
		return nil
	}
	return []*wire.WrappingKey{key}
}
