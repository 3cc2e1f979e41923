package state

import (
	"testing"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestWorkloadReadsAdmissionOnlyOfItsOwnID(t *testing.T) {
	f := newFixture(t)
	earlier, current, other := f.issueKey(0, pki.RoleWorkload, "app"), f.issueKey(0, pki.RoleWorkload, "app"), f.issueKey(0, pki.RoleWorkload, "other")
	query := &wire.Query{Kind: &wire.Query_Admission{Admission: &wire.AdmissionQuery{Subject: buildSubject(earlier)}}}
	f.requireRead(wire.Code_CODE_OK, current, query)
	f.requireRead(wire.Code_CODE_DENIED, other, query)
	f.requireRead(wire.Code_CODE_DENIED, current, buildWrapsQuery(current))

	f.applyOperations(buildRevokeFingerprint(earlier.Identity.Fingerprints[0]))
	f.requireRead(wire.Code_CODE_NOT_ADMITTED, current, query)
	query.GetAdmission().Subject = buildSubject(current)
	f.requireRead(wire.Code_CODE_OK, current, query)
}
