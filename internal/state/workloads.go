package state

import (
	"strings"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// findPrincipalRevocation is findRevocation for a principal. A prefix is never revoked.
func (r *recordReader) findPrincipalRevocation(principal string) uint64 {
	if subject, isValid := r.parseSubjectID(principal); isValid {
		return r.findRevocation(subject)
	}
	return 0
}

func (e *executor) executeRegisterWorkload(register *wire.RegisterWorkload, result *wire.OperationResult) wire.Code {
	subject, isValid := e.parseSubjectID(register.Id)
	switch {
	case !isValid || !e.rules.Has(rules.WorkloadRegistry):
		return wire.Code_CODE_INVALID
	case !canActForCompany(e.signer.Role) || subject.Member != e.signer.Member:
		return wire.Code_CODE_DENIED
	case e.findRevocation(subject) != 0:
		return wire.Code_CODE_PRINCIPAL_REVOKED
	}
	result.IsUnchanged = !e.registerIdentity(subject)
	return wire.Code_CODE_OK
}

// registerIdentity adds nothing above the company's quota. It does not fail there either, because the
// list is for operators to read and decides no access.
func (e *executor) registerIdentity(identity *membership.Identity) (isAdded bool) {
	if !e.rules.Has(rules.WorkloadRegistry) || !canHoldGrant(identity.Role) {
		return false
	}
	key, company, byteCount := buildKey(tableWorkload, identity.ID), e.getCompanyName(identity.Member), computeRecordBytes(identity.ID)
	if usage := e.openAccount(company).record; usage.ByteCount+int64(byteCount) > int64(getMaxBytes(usage.Quota)) || e.getBytes(key) != nil {
		return false
	}
	e.saveRecord(key, &wire.WorkloadRecord{Sequence: e.head.Sequence, TimeNs: e.head.TimeNs})
	e.addUsage(company, byteCount, 0)
	return true
}

// registerSigners is part of the upgrade. The original rules registered no identity, and a known signer's writes do not.
func (e *executor) registerSigners() {
	e.scanRange([]byte{tableSigner}, []byte{tableSigner + 1}, func(key, value []byte) bool {
		var record wire.SignerRecord
		e.decodeRecord(key, value, &record)
		if identity := e.members.DecodeIdentity(&record, nil); identity != nil {
			e.registerIdentity(identity)
		}
		return true
	})
}

func (q *queryEvaluator) listWorkloads(query *wire.WorkloadListQuery) *wire.QueryResult {
	company, prefix := q.getCompanyName(q.reader.Member), query.GetIdPrefix()
	if q.reader.Role != pki.RoleOperator || !strings.HasPrefix(prefix, spiffeScheme+q.members.Members[q.reader.Member].TrustDomain+"/") {
		return &wire.QueryResult{Code: wire.Code_CODE_DENIED}
	}
	start, isValid := buildListStart(tableWorkload, prefix, query.After)
	if !isValid {
		return &wire.QueryResult{Code: wire.Code_CODE_INVALID}
	}
	result := &wire.QueryResult{Code: wire.Code_CODE_OK, List: &wire.ListPage{}}
	q.scanRange(start, buildPrefixEnd(buildKey(tableWorkload, prefix)), func(key, value []byte) bool {
		id, record := string(key[1:]), &wire.WorkloadRecord{}
		q.decodeRecord(key, value, record)
		// Only a confirmation undoes a revocation, by clearing a hold, and the reader's admission has observed that.
		isRevoked := q.getBytes(buildRevocationKey(company, revokedID, id)) != nil ||
			q.rules.Has(rules.HeldRevocations) && q.findPrincipalRevocation(id) != 0
		result.Workloads = append(result.Workloads, &wire.Workload{Id: id, RegisteredAtNs: record.TimeNs, IsRevoked: isRevoked})
		if len(result.Workloads) == wire.MaxPageCount {
			result.List.NextAfter = id
		}
		return result.List.NextAfter == ""
	})
	return result
}
