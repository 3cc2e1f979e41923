package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// prepareOperations makes each of writes a block that is prepared and not executed.
func (f *fixture) prepareOperations(writes ...*wire.Operation) {
	f.node.serving.PreparedWrites = &node.PreparedWrites{}
	for index, write := range writes {
		header := operation.BlockHeader{Rules: rules.Current, Sequence: f.node.GetExecutedSequence() + 1 + uint64(index), Time: f.now.UnixNano()}
		block := operation.NewBlock(header, []*operation.Request{f.signRequest(f.Companies[0].Operator, write)})
		f.node.serving.PreparedWrites.AddBlock(block, f.node.serving.Members, f.now)
	}
}

func (c *testClient) buildUpdatedFrame(reads ...*wire.Read) *wire.ReadFrame {
	frame := c.buildFrame(reads...)
	frame.AcceptsUpdates = true
	return frame
}

func TestR5UpdatesFollowOnlyPreparedWritesOfTheKey(t *testing.T) {
	f := newFixture(t)
	client, put, otherPut := f.connectClient(f.enrollReader("reader")), buildPut([]byte("updated")), buildPut([]byte("other"))
	otherPut.GetPut().Key += "-other"
	writes := []*wire.Operation{otherPut}
	for range wire.MaxFrameUpdateCount + 1 {
		writes = append(writes, put)
	}
	f.prepareOperations(writes...)
	unwrittenGet := &wire.Read{Session: 1, Query: wire.NewGetQuery(testKey+"-unwritten", 0)}
	require.Zero(t, client.exchangeFrame(client.buildFrame(buildGet())).UpdateSequence)
	require.Zero(t, client.exchangeFrame(client.buildUpdatedFrame(unwrittenGet)).UpdateSequence)
	frame := client.buildUpdatedFrame(unwrittenGet, buildGet())
	first := client.exchangeFrame(frame)
	require.Equal(t, first.Sequence+1+wire.MaxFrameUpdateCount, first.UpdateSequence)
	require.Zero(t, client.exchangeFrame(frame).UpdateSequence, "a repeated frame must not multiply the updates")

	f.auditedReaders = nil
	f.applyOperation(otherPut)
	for index := range uint64(wire.MaxFrameUpdateCount) {
		require.Empty(t, client.messages)
		f.applyOperation(put)
		update := client.receiveReply().GetReadUpdate()
		require.Equal(t, frame.Number, update.FrameNumber)
		require.Equal(t, first.Sequence+2+index, update.Answer.Sequence)
		require.Equal(t, []byte{1}, update.Answer.Selection)
		require.Contains(t, string(update.Answer.Results), "updated")
		require.Equal(t, index == wire.MaxFrameUpdateCount-1, update.Answer.UpdateSequence == 0)
	}
	require.Len(t, f.auditedReaders, wire.MaxFrameUpdateCount)
	f.requireIdle()
}

func TestR5UpdateIsAuthorizedInItsOwnState(t *testing.T) {
	f := newFixture(t)
	reader, deletion := f.enrollReader("reader"), &wire.Operation{Kind: &wire.Operation_Delete{Delete: &wire.VersionSelection{Key: testKey}}}
	client, deniedClient := f.connectClient(reader), f.connectClient(f.issueWorkload(1, "denied"))
	removal := &wire.Operation{Kind: &wire.Operation_RemoveGrant{RemoveGrant: &wire.RemoveGrant{Namespace: testNamespace, Principal: reader.Identity.ID}}}
	f.prepareOperations(removal, deletion)
	require.Zero(t, deniedClient.exchangeFrame(deniedClient.buildUpdatedFrame(buildGet())).UpdateSequence)
	require.NotZero(t, client.exchangeFrame(client.buildUpdatedFrame(buildGet())).UpdateSequence)
	f.applyOperation(removal)
	f.applyOperation(deletion)
	results, err := wire.SplitPacked(nil, client.receiveReply().GetReadUpdate().Answer.Results)
	require.NoError(t, err)
	var result wire.QueryResult
	require.NoError(t, result.UnmarshalVT(results[0]))
	require.Equal(t, wire.Code_CODE_DENIED, result.Code)
	require.Empty(t, deniedClient.messages)
	f.requireIdle()
}

func TestR5UpdateOfBlockThatNeverCommitsReleasesItsQuota(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.enrollReader("reader"))
	f.prepareOperations(buildPut([]byte("updated")))
	require.NotZero(t, client.exchangeFrame(client.buildUpdatedFrame(buildGet())).UpdateSequence)
	f.advanceTime(heldFrameTimeout)
	require.Empty(t, client.messages)
	f.requireIdle()
}
