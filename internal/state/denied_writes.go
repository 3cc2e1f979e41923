package state

import (
	"strings"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/wire"
)

// addDeniedWrite describes the current request for Execution.DeniedWrites. It reads and changes no state.
func (e *executor) addDeniedWrite(body *wire.RequestBody, operationIndex int) {
	var entry wire.AuditEntry
	var command wire.MembershipCommand
	var transaction wire.Transaction
	switch {
	case len(body.MembershipCommand) > 0 && wire.DecodeBounded(body.MembershipCommand, &command) == nil:
		entry.Action = getKindName(&command)
	case wire.DecodeBounded(body.Transaction, &transaction) == nil && operationIndex < len(transaction.Operations):
		step := transaction.Operations[operationIndex]
		if grant := step.GetSetGrant(); grant != nil { // describeOperation requires a valid grant.
			entry.Action, entry.Target = "grant", grant.Namespace
		} else {
			entry.Target = step.GetCondition().GetKey()
			e.describeOperation(step, &entry)
		}
	}
	e.deniedWrites = append(e.deniedWrites, audit.DeniedWrite{
		TimeNs: e.head.TimeNs, Member: e.signer.Member, Actor: e.signer.ID,
		Operation: entry.Action, Target: strings.Clone(entry.Target[:min(len(entry.Target), audit.MaxNameBytes)]),
	})
}
