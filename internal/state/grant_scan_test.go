package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Each event subscription of an agent reads this list for every company, every 20 s.
func TestListOfOwnGrantsScansNoOtherScopes(t *testing.T) {
	const batchSize = 100
	f := newFixture(t)
	for batch := range maxScannedRecordCount/batchSize + 1 {
		var operations []*wire.Operation
		for index := range batchSize {
			create := &wire.CreateScope{Scope: fmt.Sprintf("%s%d-%d/", testPrefix, batch, index)}
			operations = append(operations, &wire.Operation{Kind: &wire.Operation_CreateScope{CreateScope: create}})
		}
		f.applyOperations(operations...)
	}
	result := f.requireRead(wire.Code_CODE_OK, f.Companies[1].Operator, buildGrantListQuery("org1/", ""))
	require.Empty(t, result.ScopeGrants)
	knownbugtest.ExpectFailure(t, `^Should be empty, but was org1/default/`, func(t require.TestingT) {
		require.Empty(t, result.List.NextAfter)
	})
}
