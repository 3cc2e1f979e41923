package state

import (
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// commitGenesis writes the state at sequence number 0.
func (m *Machine) commitGenesis() error {
	genesis, epoch := m.genesis.Message, m.genesis.Epoch
	e := m.newExecutor(epoch, nil, nil, &wire.HeadRecord{
		FormatVersion:   wire.FormatVersion,
		ClusterId:       m.genesis.ClusterID[:],
		BlockDigest:     m.genesis.ClusterID[:],
		TimeNs:          genesis.TimeNs,
		ProtocolVersion: genesis.ProtocolVersion,
	})
	record := &wire.MembershipRecord{RateLimitTimesNs: make([]int64, epoch.GetMemberCount())}
	if m.genesis.Restore != nil { // Nobody votes in this state. It only lets an empty disk fetch a snapshot.
		for range epoch.Members {
			record.Members = append(record.Members, &wire.MemberState{})
		}
	}
	for member, entry := range genesis.Members {
		company := e.getCompanyName(member)
		e.saveSigningKey(member, epoch.Keys[member].ActiveKey, entry.ActiveKey)
		e.saveSigningKey(member, epoch.Keys[member].StandbyKey, entry.StandbyKey)
		e.saveAccessRecord(buildKey(tableCompany, company), &wire.CompanyRecord{IssuerKey: entry.IssuerWrappingKey, RecoveryKey: entry.RecoveryWrappingKey})
		e.saveNewNamespace(company+"/"+operation.DefaultNamespace, company)
		record.Members = append(record.Members, &wire.MemberState{KeysInstalledAtNs: genesis.TimeNs})
	}
	e.saveMembership(record)
	e.saveAccounts()
	e.saveMemberList()
	e.writes.setValue(buildEpochKey(0), epoch.Encoded)
	e.saveRecord(buildHeadKey(), e.head)
	if e.err != nil {
		return e.err
	}
	e.writes.batch.Commit(0, genesis.TimeNs)
	return nil
}
