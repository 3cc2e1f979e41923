package responder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
)

func TestUsageChargesRowsToTheLinkAndJobsToTheAccount(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	host.link = f.addLink(1)
	earlierUsage := f.server.GetUsage(0)

	request := host.buildGet()
	reply := request.exchangeRow()
	usage := f.server.GetUsage(1)
	sent := exchange.AppendItem(nil, exchange.KindAnswerRow, reply.AnswerRow)
	sent = exchange.AppendItem(sent, exchange.KindEpoch, exchange.Bytes(host.link.epochs[0]))
	require.EqualValues(t, len(exchange.AppendItem(nil, exchange.KindRequestRow, request.row)), usage.ReceivedBytes)
	require.EqualValues(t, len(sent), usage.SentBytes)
	require.GreaterOrEqual(t, usage.LoopTime, rowCost+readCost)
	require.Equal(t, earlierUsage, f.server.GetUsage(0))

	host.buildRequest(classBulk, buildList()).queueRow()
	f.runLoop()
	require.True(t, f.server.RunNextJob(&f.worker, f.Now))
	f.advanceTime(3 * time.Millisecond)
	require.Equal(t, earlierUsage.WorkerTime+3*time.Millisecond, f.server.GetUsage(0).WorkerTime)
	require.Zero(t, f.server.GetUsage(1).WorkerTime)
	require.Zero(t, f.server.GetUsage(2))
}
