package frontend

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/scheduling"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// The client chooses whether a frame is a bulk frame, so an unmarked one must not hold a worker any longer.
func TestCostlyReadsOfUnmarkedFrameTakeTurns(t *testing.T) {
	f := newFixture(t)
	f.applyOperation(&wire.Operation{Kind: &wire.Operation_UpdateMetadata{UpdateMetadata: &wire.UpdateMetadata{Key: testKey, MaxVersions: new(uint32(wire.MaxVersionCount))}}})
	for range wire.MaxVersionCount {
		f.applyOperation(buildPut([]byte(testValue)))
	}
	commitments := &wire.CommitmentsQuery{Namespaces: slices.Repeat([]string{"org1/default"}, wire.MaxPageCount), Versions: slices.Repeat([]uint64{1}, wire.MaxPageCount)}
	for name, query := range map[string]*wire.Query{
		"metadata of 1,000 versions":     {Kind: &wire.Query_Metadata{Metadata: &wire.MetadataQuery{Key: testKey}}},
		"commitments of 1,000 data keys": {Kind: &wire.Query_Commitments{Commitments: commitments}},
	} {
		t.Run(name, func(t *testing.T) {
			defer f.runJobs()
			client := f.connectClient(f.Companies[0].Operator)
			f.node.queryCount = 0
			client.queueMessage(wrapFrame(client.buildFrame(slices.Repeat([]*wire.Read{{Session: 1, Query: query}}, 12)...)))
			worker := &Worker{}
			require.True(t, f.server.RunNextJob(worker, f.now))
			require.Zero(t, f.node.queryCount)
			require.True(t, f.server.RunNextJob(worker, f.now))
			require.Same(t, client.connection.account.GetFlow(scheduling.NewBulkReads), worker.GetFlow())
			require.Positive(t, f.node.queryCount)
			require.LessOrEqual(t, f.node.queryCount, 2, "queries of 1,000 records in one job")
			f.isWorkerStarted = f.server.RunNextJob(worker, f.now)
		})
	}
}

func TestFrameOfNewCertificatesTakesTurnsWithOtherCompanies(t *testing.T) {
	const writeCount = 200
	f := newFixture(t)
	host, bodies := f.Companies[1].ActiveKey.Signer, make([]*wire.RequestBody, writeCount)
	for index := range bodies {
		key := f.issueWorkload(1, fmt.Sprint("app", index))
		bodies[index] = f.signRequest(key, buildPut([]byte(testValue))).Body
		delegation := operation.SignDelegation(f.Genesis.ClusterID, key.Signer, host.GetPublicKey(), key.Identity.NotAfter)
		delegation.ApplyTo(bodies[index])
	}
	sender, other := f.connectClient(f.issueWorkload(1, "host")), f.connectClient(f.Companies[0].Operator)
	sender.queueMessage(wrapWrite(operation.SignFrame(f.Genesis.ClusterID, host, bodies)))
	other.queueMessage(wrapWrite(f.signRequest(f.Companies[0].Operator, buildPut([]byte(testValue)))))
	for worker := (&Worker{}); f.server.RunNextJob(worker, f.now); {
		f.now = f.now.Add(time.Millisecond)
	}
	require.Len(t, f.submitted, 2)
	require.Equal(t, []int{1, writeCount}, []int{len(f.submitted[0].Writes), len(f.submitted[1].Writes)})
	f.server.HandleOutcomes(nil, f.submitted, f.newEffects())
	f.requireIdle()
	require.Zero(t, sender.connection.queuedWeight.Load())
}

func TestRevokedWorkloadsLoseExhaustedQuota(t *testing.T) {
	f := newFixture(t)
	revoked, admitted := f.enrollReader("revoked"), f.enrollReader("admitted")
	holder, neighbor := f.connectClient(revoked), f.connectClient(admitted)
	f.server.accounts.Companies[0].Workloads.Sessions.Limit = 2
	f.revokeWorkload(revoked)
	f.advanceTime(time.Second)
	require.False(t, holder.isClosed, "without a shortage, the host's other sessions keep their connection")

	late := f.acceptClient()
	require.Equal(t, reasonOverloaded, late.openSession(1, admitted))
	f.advanceTime(time.Second)
	require.True(t, holder.isClosed)
	holder.closeConnection()
	require.Equal(t, wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED, f.acceptClient().openSession(1, revoked))
	require.Equal(t, reasonNone, late.openSession(1, admitted))
	neighbor.requireValue()
}

func TestWorkloadCannotExhaustSubscriptionQuotaOfItsCompany(t *testing.T) {
	f := newFixture(t)
	for quota := f.connectClient(f.issueWorkload(0, "flooder")).connection.GetSubscriptionQuota(); quota.Acquire(1 << 10); {
	}
	require.True(t, f.connectClient(f.issueWorkload(0, "other")).connection.GetSubscriptionQuota().Acquire(1<<10))
}

func TestUnreadRepliesAreBoundedPerIdentityAndCompany(t *testing.T) {
	f := newFixture(t)
	other, neighbor := f.connectClient(f.issueWorkload(1, "other")), f.connectClient(f.issueWorkload(0, "neighbor"))
	other.unreadBytes, neighbor.unreadBytes = 2*maxUnreadBytes, wire.MaxValueBytes
	var flooders []*testClient
	for index, expectedBytes := range []int{256 << 20, 512<<20 - maxUnreadBytes, 512<<20 - maxUnreadBytes} {
		for _, client := range f.leakConnections(f.issueWorkload(0, fmt.Sprint("flooder", index)), 100) {
			client.unreadBytes, flooders = maxUnreadBytes, append(flooders, client)
		}
		f.advanceTime(TickInterval)
		flooders = slices.DeleteFunc(flooders, func(client *testClient) bool {
			if client.isClosed {
				client.closeConnection()
			}
			return client.isClosed
		})
		require.Equal(t, expectedBytes, len(flooders)*maxUnreadBytes)
	}
	require.False(t, other.isClosed || neighbor.isClosed)
}

// A host that reconnects proves its sessions with watches in a fixed order.
func TestRevokedSessionsDoNotKeepTheirHostFromReconnecting(t *testing.T) {
	f := newFixture(t)
	revoked, admitted := f.enrollReader("revoked"), f.enrollReader("admitted")
	f.revokeWorkload(revoked)
	f.server.shortage.recordRefusal(f.now)
	host := f.acceptClient()
	for session := range uint32(maxFailedAuthentications) {
		require.Equal(t, wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED, host.openSession(2+session, revoked))
	}
	require.False(t, host.isClosed)
	require.Equal(t, reasonNone, host.openSession(1, admitted))
	host.requireValue()
}

func TestOnlyCheapQueriesRunInTheConnectionsReader(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.RunsJobsInline = true })
	client := f.connectClient(f.Companies[0].Operator)
	f.auditedReaders = nil
	client.queueMessage(wrapFrame(client.buildFrame(
		&wire.Read{Session: 1, Query: &wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{Key: testKey}}}},
		&wire.Read{Session: 1, Query: &wire.Query{Kind: &wire.Query_Metadata{Metadata: &wire.MetadataQuery{Key: testKey}}}},
	)))
	require.Len(t, f.auditedReaders, 1)
	require.True(t, client.connection.IsBlocked())
	f.runJobs()
	require.Len(t, f.auditedReaders, 2)
	require.False(t, client.connection.IsBlocked())
}

func TestRefusalByTheRequestQueueStartsNoShortage(t *testing.T) {
	f := newFixture(t)
	revoked := f.enrollReader("revoked")
	f.revokeWorkload(revoked)
	f.connectClient(f.Companies[0].Operator).connection.QueueRefusal(1, service.ErrNotQueued, &Effects{Now: f.now})
	require.Equal(t, reasonNone, f.acceptClient().openSession(1, revoked))
}
