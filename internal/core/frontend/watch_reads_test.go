package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestR6RepeatedPageNeedsEqualCursorAndOwnAuthorization(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.Companies[0].Operator)
	require.Zero(t, client.openSession(2, f.issueWorkload(1, "stranger")))
	f.applyOperation(buildPut([]byte("later")))
	read := &wire.Read{ThroughSequence: f.node.GetExecutedSequence()}
	for _, session := range []uint32{2, 1, 2, 1, 1} {
		read.WatchReads = append(read.WatchReads, &wire.WatchRead{Session: session, KeyOrPrefix: testKey, From: &wire.ChangeCursor{}})
	}
	read.WatchReads[4].From.Sequence = read.ThroughSequence
	packed, err := wire.SplitPacked(nil, client.exchangeFrame(client.buildFrame(read)).Results)
	require.NoError(t, err)
	combined, err := wire.DecodeQueryResult(packed[0])
	require.NoError(t, err)
	var codes []wire.Code
	var changeCounts []uint32
	for _, encoded := range combined.WatchResults {
		result, err := wire.DecodeQueryResult(encoded)
		require.NoError(t, err)
		codes, changeCounts = append(codes, result.Code), append(changeCounts, result.Changes.GetChangeCount())
	}
	require.Equal(t, []wire.Code{wire.Code_CODE_DENIED, wire.Code_CODE_OK, wire.Code_CODE_DENIED, 0, wire.Code_CODE_OK}, codes)
	require.Equal(t, []uint32{0, 2, 0, 0, 1}, changeCounts)
}
