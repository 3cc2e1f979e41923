package operation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestCostCountsKeysAndVersions(t *testing.T) {
	put, purge := &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{}}}, &wire.Operation{Kind: &wire.Operation_Purge{Purge: &wire.Purge{}}}
	encode := func(operations ...*wire.Operation) []byte {
		return wire.Encode(&wire.Transaction{Operations: operations})
	}
	destroy := &wire.Operation{Kind: &wire.Operation_Destroy{Destroy: &wire.VersionSelection{Key: "a/b/c", Versions: slices.Repeat([]uint64{1}, 100)}}}
	// The decoder keeps the last member of a oneof.
	hiddenPurge := protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), slices.Concat(wire.Encode(put), wire.Encode(purge)))
	for name, test := range map[string]struct {
		transaction  []byte
		expectedCost int
	}{
		"puts":         {encode(put, put, put), 3 * keyCost},
		"versions":     {encode(destroy), 103 * keyCost},
		"hidden_purge": {hiddenPurge, keyCost + purgeCost},
		"too_long":     {encode(slices.Repeat([]*wire.Operation{put}, 100_000)...), FullBlockCost + keyCost},
		"malformed":    {[]byte{0xff}, keyCost},
	} {
		require.Equal(t, test.expectedCost, computeBodyCost(&wire.RequestBody{Transaction: test.transaction}), name)
	}
}

func TestOnlyWriteThatWithdrawsAccessIsRevocation(t *testing.T) {
	revoke, put := &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{}}}, &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{}}}
	isRevocation := func(operations ...*wire.Operation) bool {
		return newSingleRequest(&wire.RequestBody{Transaction: wire.Encode(&wire.Transaction{Operations: operations})}, nil, wire.Digest{}).IsRevocation()
	}
	require.True(t, isRevocation(revoke, revoke))
	require.False(t, isRevocation(revoke, put))
	require.False(t, isRevocation())
}
