package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildAdmissionQuery(subject *wire.Subject) *wire.Query {
	return &wire.Query{Kind: &wire.Query_Admission{Admission: &wire.AdmissionQuery{Subject: subject}}}
}

// A new issuer verifies callers against the root, so only the cluster's answer keeps it from renewing an earlier
// certificate under its own CA, or from unwrapping a data key for one.
func TestC5IssuerServesNoEarlierCertificate(t *testing.T) {
	f := newFixture(t)
	company := f.Companies[0]
	issueSubjects := func(rootTime time.Time) []pkitest.Key {
		return []pkitest.Key{
			f.issueKey(0, pki.RoleWorkload, "reader"), f.issueKey(0, pki.RoleOperator, "renewed"),
			company.IssueRootOperator("rescue", rootTime.Add(-restore.RootBackdating)),
		}
	}
	earlier := issueSubjects(f.now)
	f.restoreAfter(time.Hour)
	earlier = append(earlier, f.issueKey(0, pki.RoleWorkload, "reader")) // A stolen CA signs it after the restore.
	f.resumeCompanies(0)
	f.applyOperations(f.buildScopeGrant(testNamespace, "spiffe://org1.example/", permissionRead, 0))

	issuer := f.issueKey(0, pki.RoleIssuer, "")
	for expected, subjects := range map[wire.Code][]pkitest.Key{
		wire.Code_CODE_NOT_ADMITTED: earlier, wire.Code_CODE_OK: issueSubjects(f.now.Add(time.Minute)),
	} {
		for _, key := range subjects {
			f.requireRead(expected, issuer, buildAdmissionQuery(buildSubject(key)))
			wraps := &wire.WrapsQuery{Namespace: testNamespace, Subject: buildSubject(key)}
			f.requireRead(expected, issuer, &wire.Query{Kind: &wire.Query_Wraps{Wraps: wraps}})
		}
	}
}

// Other companies may grant to a prefix of org2 before it can repeat the revocations of the lost history.
func TestC5NoWorkloadLogsInUntilItsCompanyPublishesKeys(t *testing.T) {
	f := newFixture(t)
	f.restoreAfter(time.Hour)
	f.resumeCompanies(0)
	f.applyOperations(f.buildScopeGrant(testNamespace, org2Prefix, permissionRead, 0))
	f.reissueCredentials(1)
	grantee, issuer := f.Companies[1], f.issueKey(1, pki.RoleIssuer, "")
	buildLoginQuery := func(name string) *wire.Query {
		return buildAdmissionQuery(buildSubject(f.issueKey(1, pki.RoleWorkload, name)))
	}
	revoked, other := buildLoginQuery("revoked"), buildLoginQuery("other")
	f.requireRead(wire.Code_CODE_CONFLICT, issuer, revoked)
	f.requireRead(wire.Code_CODE_OK, issuer, buildAdmissionQuery(buildSubject(grantee.Operator)))
	f.requireWrite(wire.Code_CODE_OK, grantee.Operator, buildRevokeID(org2Prefix+"revoked"))
	refusal, refusalAnswer := f.readAt(issuer, other, mvcc.Latest)
	require.Equal(t, wire.Code_CODE_CONFLICT, refusal.Code)

	f.requireWrite(wire.Code_CODE_OK, grantee.Operator, grantee.BuildPublication(f.now, f.Time))
	f.requireRead(wire.Code_CODE_NOT_ADMITTED, issuer, revoked)
	admission, admissionAnswer := f.readAt(issuer, other, mvcc.Latest)
	require.Equal(t, wire.Code_CODE_OK, admission.Code)
	require.Greater(t, admissionAnswer.LastChange, refusalAnswer.LastChange)
}
