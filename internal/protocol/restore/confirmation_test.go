package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestConfirmationConcernsOnlyItsAuthor(t *testing.T) {
	isValid := func(author string, basis wire.TrustBasis) bool {
		change := &wire.TrustChange{Kind: wire.TrustKind_TRUST_KIND_WORKLOAD_CUTOFF, Basis: basis, Company: "org1", BeforeS: 1}
		return IsValidConfirmation(author, &wire.TrustStatement{Changes: []*wire.TrustChange{change}})
	}
	require.True(t, isValid("org1", wire.TrustBasis_TRUST_BASIS_ATTESTED))
	require.True(t, isValid("org1", wire.TrustBasis_TRUST_BASIS_UNVERIFIED))
	require.False(t, isValid("org2", wire.TrustBasis_TRUST_BASIS_UNVERIFIED))
	require.False(t, isValid("org2", wire.TrustBasis_TRUST_BASIS_ATTESTED))
}
