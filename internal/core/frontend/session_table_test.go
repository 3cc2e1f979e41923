package frontend

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

func TestSessionTableMatchesMap(t *testing.T) {
	var table sessionTable
	random, expected := rand.New(rand.NewPCG(1, 0)), map[uint32]*membership.Identity{}
	for range 5000 {
		number, id := random.Uint32N(40), fmt.Sprint("id-", random.IntN(30))
		var identity *membership.Identity
		if reader := table.findReader(number); reader != nil {
			identity = reader.Identity
		}
		require.Equal(t, expected[number], identity)
		hasID := func(identity *membership.Identity) bool { return identity.ID == id }
		require.Equal(t, slices.ContainsFunc(slices.Collect(maps.Values(expected)), hasID), table.hasID(id))
		if index, isOpen := table.findIndex(number); isOpen {
			table = slices.Delete(table, index, index+1)
			delete(expected, number)
		} else {
			expected[number] = &membership.Identity{Identity: pki.Identity{ID: id}}
			table.addEntry(number, expected[number])
		}
	}
}
