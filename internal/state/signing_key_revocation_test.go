package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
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

// M7 defers this revocation, because f companies could otherwise halt the cluster for good.
func TestRevokedLastKeyStopsVotingAtOnce(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		f.executeBlock(f.signRevokeKey(f.owner, 1, f.getKeys(1).ActiveKey))
	}
	activeKey := f.getKeys(1).ActiveKey
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, activeKey) })
}
