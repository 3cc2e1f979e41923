package operation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestCostCountsEachDistinctSignature(t *testing.T) {
	computeFrameCost := func(keyBytes, delegationCount int) int {
		frame := &Request{}
		for index := range wire.MaxFrameLength {
			body := &wire.RequestBody{SignerKey: make([]byte, keyBytes), DelegationNotAfterNs: int64(index % delegationCount)}
			frame.Writes = append(frame.Writes, Write{Body: body})
		}
		return frame.ComputeCost()
	}
	const ed25519KeyBytes, ecdsaKeyBytes = 32, 65
	require.GreaterOrEqual(t, computeFrameCost(ecdsaKeyBytes, wire.MaxFrameLength), FullBlockCost)
	require.Less(t, computeFrameCost(ecdsaKeyBytes, 1), FullBlockCost/2)
	require.GreaterOrEqual(t, computeFrameCost(ed25519KeyBytes, wire.MaxFrameLength), wire.MaxFrameLength*minRequestCost)
}
