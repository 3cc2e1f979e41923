package frontend

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestAbandonedFramesAreNotEvaluated(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.Companies[0].Operator)
	client.queueMessage(wrapFrame(client.buildBulkFrame(buildGet())))
	f.now = f.now.Add(5 * time.Second)
	f.applyOperation(buildPut([]byte("later")))
	f.runJobs()
	client.requireRefusal(wire.RefusalReason_REFUSAL_REASON_TIMEOUT)

	client.queueMessage(wrapFrame(client.buildBulkFrame(buildGet())))
	client.closeConnection()
	f.runJobs()
	require.Zero(t, f.server.Counters.ReadCount.Load())
}

func TestReadOfCostlyWatchesAnswersTheFirstOnes(t *testing.T) {
	f := newFixture(t)
	var requests []*operation.Request
	read := &wire.Read{}
	for index := range 100 { // Each watch scans a record of 90 kB for a result of a few bytes.
		key, write := fmt.Sprint(testKey, strings.Repeat("k", 900), index), buildPut([]byte("x"))
		write.GetPut().Key = key
		requests = append(requests, f.signRequest(f.Companies[0].Operator, write))
		read.WatchReads = append(read.WatchReads, &wire.WatchRead{Session: 1, KeyOrPrefix: key})
	}
	f.executeBlock(requests...)
	read.ThroughSequence = f.node.GetExecutedSequence()
	client := f.connectClient(f.Companies[0].Operator)
	packed, err := wire.SplitPacked(nil, client.exchangeFrame(client.buildBulkFrame(read)).Results)
	require.NoError(t, err)
	combined, err := wire.DecodeQueryResult(packed[0])
	require.NoError(t, err)
	require.InDelta(t, 24, len(combined.WatchResults), 4)
}
