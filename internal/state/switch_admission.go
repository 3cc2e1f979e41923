package state

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ErrSwitchRequired reports a write that a replica accepts from a client only under rules.MinServingProtocolVersion.
var ErrSwitchRequired = fmt.Errorf("%w: the write %w", operation.ErrInvalidRequest,
	rules.NewSwitchError(rules.MinServingProtocolVersion))

// CheckProtocolVersion returns a WriteError with ErrSwitchRequired if the cluster's version is below
// rules.MinServingProtocolVersion, and request has an operation that can wait for the switch. It concerns only a
// client's request: a block or a forward can hold any write that a replica of an earlier release has accepted.
func (m *Machine) CheckProtocolVersion(request *operation.Request) error {
	revision := m.GetHead().Rules
	if revision.GetProtocolVersion() >= rules.MinServingProtocolVersion {
		return nil
	}
	for index, write := range request.Writes {
		var transaction wire.Transaction // Empty for a membership command, such as the approval of the switch.
		err := revision.Decode(write.Body.Transaction, &transaction)
		if err != nil || slices.ContainsFunc(transaction.Operations, mustWaitForSwitch) {
			return WriteError{Index: index, error: ErrSwitchRequired}
		}
	}
	return nil
}

// mustWaitForSwitch is false for what a company needs to end a thief's access, replace its keys and log in, because the
// switch depends on the other companies.
func mustWaitForSwitch(step *wire.Operation) bool {
	switch kind := step.GetKind().(type) {
	case *wire.Operation_SetBlock:
		return !kind.SetBlock.GetIsBlocked()
	case *wire.Operation_RemoveGrant, *wire.Operation_Revoke, *wire.Operation_PublishWrappingKeys,
		*wire.Operation_RepairWraps, *wire.Operation_RegisterWorkload, *wire.Operation_SpendToken,
		*wire.Operation_ConfirmTrust:
		return false
	default:
		return true
	}
}
