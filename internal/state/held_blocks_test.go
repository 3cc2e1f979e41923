package state

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Known issue: restore confirm compares the saved disk with the listed grants and those that a grant limit holds.
// No limit holds this grant, so only the list can show it.
func TestGrantIsListedForConfirmationBesideTooManyHeldBlocks(t *testing.T) {
	listGrants := func(heldBlockCount int) []*wire.ScopeGrants {
		f, grantee := newGranteeFixture(t)
		statements := f.buildConfirmations()
		for index := range heldBlockCount {
			statements[3].Changes = append(statements[3].Changes, &wire.TrustChange{
				Kind: wire.TrustKind_TRUST_KIND_BLOCK, Basis: basisAttested, Company: "org1", Namespace: testNamespace,
				Principal: "spiffe://org3.example/" + strconv.Itoa(index),
			})
		}
		f.restoreAfter(time.Hour, statements)
		require.Equal(t, heldBlockCount, f.countRecords(tableHold))
		query := buildGrantListQuery("org1/", grantee.Identity.ID)
		return f.requireRead(wire.Code_CODE_OK, f.issueNewOperator(0), query).ScopeGrants
	}
	require.Len(t, listGrants(wire.MaxPrincipalCount), 1)
	scopes := listGrants(wire.MaxPrincipalCount + 1)
	knownbugtest.ExpectFailure(t, `should have 1 item.*but has 0`, func(t require.TestingT) {
		require.Len(t, scopes, 1)
	})
}
