package responder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/service/servicetest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestWatchReadCannotCarryAuditedQuery(t *testing.T) {
	f := newFixture(t)
	read := buildGet(1)
	read.WatchReads = []*wire.WatchRead{{Session: 1}}
	reply := f.connectOperator().buildRequest(classBulk, read).exchangeRow()
	require.Equal(t, reasonInvalid, reply.getReadRefusal(0))
	require.Empty(t, reply.Statements)
	require.Empty(t, f.auditedReads)
}

func TestR6RepeatedPageNeedsEqualCursorAndOwnAuthorization(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	require.Zero(t, host.openSession(2, f.IssueWorkload(1, "stranger")))
	f.putValue("later")
	read := &wire.Read{ThroughSequence: f.Node.GetExecutedSequence()}
	for _, session := range []uint32{2, 1, 2, 1, 1} {
		watch := &wire.WatchRead{Session: session, KeyOrPrefix: servicetest.Key, From: &wire.ChangeCursor{}}
		read.WatchReads = append(read.WatchReads, watch)
	}
	read.WatchReads[4].From.Sequence = read.ThroughSequence
	results := host.buildRequest(classBulk, read).exchangeRow().results
	require.Len(t, results, 1)
	combined, err := wire.DecodeQueryResult(results[0])
	require.NoError(t, err)
	var codes []wire.Code
	var changeCounts []uint32
	for _, encoded := range combined.WatchResults {
		result, err := wire.DecodeQueryResult(encoded)
		require.NoError(t, err)
		codes, changeCounts = append(codes, result.Code), append(changeCounts, result.Changes.GetChangeCount())
	}
	const denied, allowed = wire.Code_CODE_DENIED, wire.Code_CODE_OK
	require.Equal(t, []wire.Code{denied, allowed, denied, 0, allowed}, codes)
	require.Equal(t, []uint32{0, 2, 0, 0, 1}, changeCounts)
}
