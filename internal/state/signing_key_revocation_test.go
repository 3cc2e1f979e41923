package state

import (
	"testing"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestRevokedAuthorityOfSigningKeysRequestsRotation(t *testing.T) {
	f := newFixture(t)
	company := f.Companies[1]
	f.applyOperations(buildRevokeFingerprint(company.ActiveKey.Identity.Fingerprints[1])) // By another company.
	f.requireRotationRequested(false, 1)
	f.requireWrite(wire.Code_CODE_OK, company.Operator, buildRevokeFingerprint(company.ActiveKey.Identity.Fingerprints[1]))
	f.requireRotationRequested(true, 1)
	f.requireRotationRequested(false, 2)
}
