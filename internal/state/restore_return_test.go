package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

func TestReplicaOfCompanyThatMissedRestoreIsAdmittedAtItsReturn(t *testing.T) {
	const absentMember = 4
	for _, revision := range []rules.Revision{rules.Base, rules.Revision4} {
		options := pkitest.Options{MemberCount: 5, HasBaseRules: revision == rules.Base}
		f := newEmptyFixture(t, pkitest.NewCluster(options), mvcc.NewMemoryStore())
		f.rules = revision
		f.executeBlock()
		statements := f.buildConfirmations()
		statements[absentMember] = nil
		f.restoreUnderRules(revision, time.Hour, statements)
		isAdmitted := func(role pki.Role) bool {
			_, answer := f.readAt(f.issueKey(absentMember, role, ""), buildGet(testKey, 0), mvcc.Latest)
			return !answer.IsReaderRevoked
		}
		require.False(t, isAdmitted(pki.RoleReplicaChannel))
		f.decide(buildRemoval("org5"))
		f.decide(buildAddition(f.Companies[absentMember].BuildEntry(f.now)))
		require.Equal(t, revision == rules.Revision4, isAdmitted(pki.RoleReplicaChannel))
		require.False(t, isAdmitted(pki.RoleIssuer))
	}
}
