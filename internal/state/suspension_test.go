package state

import (
	"testing"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestLiftWithdrawsOwnPendingSuspension(t *testing.T) {
	f := newGovernanceFixture(t, 4)
	f.requireSuspend(wire.Code_CODE_APPROVAL_PENDING, 0, &wire.Suspend{Member: 3})
	f.requireSuspend(wire.Code_CODE_OK, 0, &wire.Suspend{Member: 3, IsLift: true})
	f.requireSuspend(wire.Code_CODE_APPROVAL_PENDING, 1, &wire.Suspend{Member: 3})
	f.requireSuspend(wire.Code_CODE_OK, 0, &wire.Suspend{Member: 3, IsLift: true}) // It leaves another company's approval.
	f.requireSuspend(wire.Code_CODE_OK, 2, &wire.Suspend{Member: 3})
}
