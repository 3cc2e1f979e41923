package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestWrapDigestsNeedOperatorOfOwner(t *testing.T) {
	f := newFixture(t)
	buildQuery := func(company string, versions ...uint64) *wire.Query {
		return &wire.Query{Kind: &wire.Query_WrapDigests{WrapDigests: &wire.WrapDigestsQuery{Namespace: testNamespace, Company: company, Versions: versions}}}
	}
	digests := f.readAsOwner(buildQuery("org1", 1, 2)).WrapDigests
	require.Len(t, digests, 2)
	require.NotEmpty(t, digests[0])
	require.Empty(t, digests[1])
	require.Empty(t, f.readAsOwner(buildQuery("org2", 1)).WrapDigests[0])

	f.requireRead(wire.Code_CODE_DENIED, f.issueKey(0, pki.RoleWorkload, "app"), buildQuery("org1", 1))
	f.requireRead(wire.Code_CODE_DENIED, f.Companies[1].Operator, buildQuery("org2", 1))
	for _, query := range []*wire.Query{buildQuery("org1"), buildQuery("unknown", 1), buildQuery("org1", make([]uint64, wire.MaxPageCount+1)...), {Kind: &wire.Query_WrapDigests{}}} {
		f.requireRead(wire.Code_CODE_INVALID, f.Companies[0].Operator, query)
	}
}
