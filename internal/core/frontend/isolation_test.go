package frontend

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/evaluation"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestReconnectingDoesNotRenewQuotasOfIdentity(t *testing.T) {
	const readBytes = 256 << 10
	f := newFixture(t)
	key, other := f.enrollReader("flooder"), f.connectClient(f.enrollReader("other"))
	read := &wire.Read{Query: wire.NewGetQuery(strings.Repeat("k", readBytes), 0)}
	for range accounting.IdentitiesPerQuota + 1 {
		flooder := f.connectClient(key)
		for len(flooder.messages) == 0 {
			flooder.sendMessage(wrapFrame(flooder.buildHeldFrame(read)))
		}
		flooder.closeConnection()
	}
	other.sendMessage(wrapFrame(other.buildHeldFrame(read)))
	require.Zero(t, len(other.messages), "the frame of another identity was refused")
	f.advanceTime(heldFrameTimeout)
	f.advanceTime(TickInterval)
	f.requireIdle()
	require.False(t, f.server.accounts.HasAccount(key.Identity.ID))
}

func TestRevokedWorkloadSpendsNoRateWithWritesOfAccomplice(t *testing.T) {
	f := newFixture(t)
	key := f.enrollReader("app")
	client, accomplice := f.connectClient(key), f.issueWorkload(1, "accomplice")
	requireNoEffect := f.revokeWorkload(key)
	client.sendMessage(wrapWrite(f.signRequest(accomplice, buildPut([]byte(testValue)))))
	f.server.HandleOutcomes(nil, f.submitted, f.newEffects())
	requireNoEffect()
}

func TestWriteIsChargedToItsSignerOnlyOnConnectionWithItsSession(t *testing.T) {
	f := newFixture(t)
	client, signer := f.connectClient(f.enrollReader("first")), f.issueWorkload(1, "signer")
	bucket := f.server.rates.GetBuckets(signer.Identity).Prompt.Load()
	tokenCount := bucket.TokensAt(f.now)
	client.sendMessage(wrapWrite(f.signRequest(signer, buildPut([]byte(testValue))))) // Any replica can replay a request.
	require.InDelta(t, tokenCount, bucket.TokensAt(f.now), 0.5)
	require.Equal(t, reasonNone, client.openSession(2, signer))
	client.sendMessage(wrapWrite(f.signRequest(signer, buildPut([]byte(testValue)))))
	require.InDelta(t, tokenCount-1, bucket.TokensAt(f.now), 0.5)
	require.Len(t, f.submitted, 2)
}

func buildMultiGet(keys ...string) *wire.Read {
	multiGet := &wire.MultiGetQuery{}
	for _, key := range keys {
		multiGet.Gets = append(multiGet.Gets, &wire.GetQuery{Key: key})
	}
	return &wire.Read{Session: 1, Query: &wire.Query{Kind: &wire.Query_MultiGet{MultiGet: multiGet}}}
}

func TestValuesThatAreLoadedButNotSentFillAnswer(t *testing.T) {
	for name, prepareFrame := range map[string]func(c *testClient, principal string) *wire.ReadFrame{
		"multi-get over the limit": func(c *testClient, _ string) *wire.ReadFrame {
			read := buildMultiGet(testKey, testKey, testKey, testKey, testKey)
			return c.buildFrame(read, read)
		},
		"access ended after the point": func(c *testClient, principal string) *wire.ReadFrame {
			const namespace = "org1/other"
			c.applyOperation(&wire.Operation{Kind: &wire.Operation_CreateNamespace{CreateNamespace: &wire.CreateNamespace{Namespace: namespace}}})
			c.applyOperation(&wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: &wire.SetGrant{Namespace: namespace, Grant: &wire.Grant{Principal: principal, CanRead: true}}}})
			head, read := c.node.GetHead(), buildMultiGet(testKey, namespace+"/key")
			read.Query.Point = &wire.LogPoint{Sequence: head.Sequence, TimeNs: head.Time}
			c.applyOperation(&wire.Operation{Kind: &wire.Operation_RemoveGrant{RemoveGrant: &wire.RemoveGrant{Namespace: namespace, Principal: principal}}})
			return c.buildFrame(read, read)
		},
		"revoked after the floor": func(c *testClient, principal string) *wire.ReadFrame {
			frame := c.buildFrame(buildGet(), buildGet())
			c.exchangeFrame(frame)
			c.applyOperation(&wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Id{Id: principal}}}})
			return frame
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.applyOperation(buildPut(make([]byte, wire.MaxValueBytes)))
			key := f.enrollReader("app")
			client := f.connectClient(key)
			answer := client.exchangeFrame(prepareFrame(client, key.Identity.ID))
			require.Less(t, len(answer.Results), wire.MaxValueBytes)
			require.Equal(t, wire.RefusalReason_REFUSAL_REASON_SKIPPED, answer.GetStatement(1).GetRefusal())
		})
	}
}

// countingNode counts the queries for changes, each of which may scan a page of the log.
type countingNode struct {
	service.Node
	changesQueryCount int
}

func (n *countingNode) ReadInBatch(
	batch *state.ReadBatch, reader *state.Reader, query *wire.Query, sequence uint64, options state.ReadOptions,
) (*wire.ReadAnswer, error) {
	if query.GetChanges() != nil {
		n.changesQueryCount++
	}
	return n.Node.ReadInBatch(batch, reader, query, sequence, options)
}

func TestWatchReadTakesTurnsWithOtherCompanies(t *testing.T) {
	for _, isInline := range []bool{false, true} {
		counter := &countingNode{}
		f := newFixture(t, func(config *Config) {
			counter.Node, config.Node, config.RunsJobsInline = config.Node, counter, isInline
		})
		watcher, other := f.connectClient(f.Companies[0].Operator), f.connectClient(f.Companies[1].Operator)
		watch := &wire.WatchRead{Session: 1, KeyOrPrefix: testNamespace + "/", From: &wire.ChangeCursor{}}
		read := &wire.Read{ThroughSequence: f.node.GetExecutedSequence(), WatchReads: slices.Repeat([]*wire.WatchRead{watch}, wire.MaxWatchReadCount)}
		read.WatchReads[wire.MaxWatchReadCount-1] = &wire.WatchRead{Session: 1, KeyOrPrefix: watch.KeyOrPrefix, From: &wire.ChangeCursor{Sequence: 1}}
		watcher.queueMessage(wrapFrame(watcher.buildFrame(buildGet(), read)))
		other.queueMessage(wrapFrame(other.buildFrame(buildGet())))
		for worker := (&Worker{}); len(other.messages) == 0; f.now = f.now.Add(time.Millisecond) {
			require.True(t, f.server.RunNextJob(worker, f.now))
		}
		require.LessOrEqual(t, counter.changesQueryCount, 2*evaluation.MaxWatchesPerBatch)

		f.applyOperation(buildPut([]byte("later")))
		results, err := wire.SplitPacked(nil, watcher.receiveAnswers()[0].Results)
		require.NoError(t, err)
		require.Contains(t, string(results[0]), testValue)
		result, err := wire.DecodeQueryResult(results[1])
		require.NoError(t, err)
		require.NotEmpty(t, result.WatchResults[0])
		require.Equal(t, append(slices.Repeat([][]byte{{}}, wire.MaxWatchReadCount-2), result.WatchResults[0]), result.WatchResults[1:])
		require.Equal(t, wire.MaxWatchReadCount, counter.changesQueryCount)
		require.Len(t, f.auditedReaders, 2)
		f.requireIdle()
	}
}

func TestReadsOfLargeNamespaceTakeTurns(t *testing.T) {
	f := newFixture(t)
	for index := range wire.MaxPrincipalCount / 4 {
		block := &wire.SetBlock{Namespace: testNamespace, Principal: fmt.Sprintf("spiffe://org1.example/%0200d/%0200d", 0, index), IsBlocked: true}
		f.applyOperation(&wire.Operation{Kind: &wire.Operation_SetBlock{SetBlock: block}})
	}
	client := f.connectClient(f.Companies[0].Operator)
	client.queueMessage(wrapFrame(client.buildFrame(slices.Repeat([]*wire.Read{buildGet()}, wire.MaxFrameLength)...)))
	worker := &Worker{}
	require.True(t, f.server.RunNextJob(worker, f.now))
	require.Less(t, len(f.auditedReaders), wire.MaxFrameLength/4)
	for f.server.RunNextJob(worker, f.now) {
	}
	require.Equal(t, slices.Repeat([]wire.RefusalReason{reasonNone}, wire.MaxFrameLength), listRefusals(client.receiveAnswers()[0]))
	require.Len(t, f.auditedReaders, wire.MaxFrameLength)
}
