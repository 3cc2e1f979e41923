package state

import (
	"fmt"

	"github.com/rivenmoor/heptad/internal/protocol/escrow"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/escrowtable"
	"github.com/rivenmoor/heptad/internal/wire"
)

// escrowStore adapts the state to package escrowtable. writes is nil in a query.
type escrowStore struct {
	reader *recordReader
	writes *meteredBatch
}

func (s escrowStore) GetValue(key []byte) []byte { return s.reader.getBytes(key) }
func (s escrowStore) SetValue(key, value []byte) { s.writes.setValue(key, value) }
func (s escrowStore) DeleteKey(key []byte)       { s.writes.deleteKey(key) }

func (s escrowStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	s.reader.scanRange(start, end, visit)
}

func (s escrowStore) ReportCorruption(err error) {
	s.reader.setError(fmt.Errorf("%w: %w", ErrCorruptState, err))
}

// executeEscrow leaves the operation's audit entries for auditOperations, since its transaction may still fail.
func (e *executor) executeEscrow(step *wire.EscrowOperation, result *wire.OperationResult) wire.Code {
	if !e.rules.Has(rules.ProtocolVersion3) || e.operationCount != 1 {
		return wire.Code_CODE_INVALID
	}
	execution := escrowtable.Execution{
		Store: escrowStore{&e.recordReader, e.writes}, Members: e.members, Chains: e.getChainVerifier(),
		IsRevoked: func(identity *membership.Identity) bool { return e.findRevocation(identity) != 0 },
		ClusterID: e.genesis.ClusterID, OriginID: e.genesis.GetOriginID(), Signer: e.signer,
		Sequence: e.head.Sequence, TimeNs: e.head.TimeNs, MaxClockSkewNs: e.parameters.MaxClockSkewNs,
	}
	code := execution.Execute(step)
	e.writes.workCount += execution.GetWork()
	e.escrowEntries, result.IsUnchanged = execution.AuditEntries, len(execution.AuditEntries) == 0
	return code
}

func (q *queryEvaluator) readEscrow(query *wire.EscrowQuery) *wire.QueryResult {
	if !q.rules.Has(rules.ProtocolVersion3) {
		return &wire.QueryResult{Code: wire.Code_CODE_INVALID}
	}
	store := escrowStore{reader: q.recordReader}
	result, lastChange := escrowtable.AnswerQuery(store, q.reader.Role, q.genesis.GetOriginID(), query)
	q.observeChange(lastChange)
	if result.Code == wire.Code_CODE_OK && query.IncludesWrappingKeys {
		q.observeChange(q.loadMembership().GetChangeSequence())
		for _, company := range escrow.ListVoters(q.members) {
			recipient := q.buildRecipient(company, false)
			recipient.IsUnconfirmed = recipient.IsUnconfirmed || !q.canReceiveWraps(company)
			result.WrappingKeys = append(result.WrappingKeys, recipient)
		}
	}
	return result
}
