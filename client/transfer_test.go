package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
	"github.com/rivenmoor/heptad/internal/cli/secretfile"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestSnapshotRepeatsRateLimitedReadOfCommitments(t *testing.T) {
	const refusedFrameCount = 4
	c := startCluster(t)
	c.requirePut(c.openOperator(0), "value")
	var mutex sync.Mutex
	isRefused := map[uint64]bool{}
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		mutex.Lock()
		defer mutex.Unlock()
		for position, read := range replicatest.DecodeReads(request.GetRead()) {
			if number := request.GetRead().Number; read.Query.GetCommitments() != nil && (isRefused[number] || len(isRefused) < refusedFrameCount) {
				answer := reply.GetReadReply().Answers[0]
				isRefused[number], *answer.GetStatement(position), answer.Results = true, wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED), nil
			}
		}
		return reply
	}, allMembers...)
	snapshot, err := c.openOperator(0).ReadSnapshot(c.ctx, "org1/default", client.SnapshotOptions{})
	require.NoError(t, err)
	require.Equal(t, "value", string(snapshot.Secrets[testKey].Value))
	mutex.Lock()
	defer mutex.Unlock()
	require.Len(t, isRefused, refusedFrameCount)
}

// The first error of an import cancels its other transactions, whose keys then get no outcome.
func TestImportKnowsOfTransactionThatWasCanceledAfterItsSend(t *testing.T) {
	c := startCluster(t)
	importEntry := func(ctx context.Context, member int) (*client.WriteTracker, error) {
		ctx, writes := client.TrackWrites(ctx)
		importer := &importexport.Importer{
			Store:     importexport.Store{Session: c.openOperator(member), Prefix: "org1/default/", Timeout: testTimeout},
			OnOutcome: func(outcome importexport.Outcome) { t.Errorf("unexpected outcome for %s", outcome.Key) },
		}
		return writes, importer.ImportEntries(ctx, []secretfile.Entry{{Name: fmt.Sprint(member), Value: []byte("value")}})
	}
	writes, err := importEntry(c.ctx, 1)
	require.ErrorIs(t, err, client.ErrDenied)
	require.False(t, writes.MayHaveWritten())

	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	c.SetScript(c.EditWrites(func(body *wire.RequestBody) bool { return body.Transaction != nil }, func(*wire.ClientMessage, *wire.ReplicaMessage) *wire.ReplicaMessage {
		cancel()
		return nil
	}), allMembers...)
	writes, err = importEntry(ctx, 0)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.True(t, writes.MayHaveWritten())
}
