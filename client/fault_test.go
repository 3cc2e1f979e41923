package client_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

var allMembers = replicatest.AllMembers

var faultScripts = map[string]replicatest.Script{
	"silent": replicatest.DropReplies, "refusing": replicatest.RefuseRequests, "forging": replicatest.ForgeReplies, "malformed": replicatest.OmitReplyBodies,
}

func TestTwoFaultyReplicasCauseNoError(t *testing.T) {
	for name, fault := range faultScripts {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			session := c.openOperator(0)
			c.SetScript(fault, 0, 4)
			for index := range 20 {
				value := fmt.Sprint(index)
				for _, signer := range c.requirePut(session, value).Receipt.GetInfo().Signers {
					require.NotContains(t, []string{"org1", "org5"}, signer.Company)
				}
				c.requireValue(session, value)
			}
		})
	}
}

func TestP4ThreeFaultyReplicasYieldNoAnswerUntilTheyRecover(t *testing.T) {
	for name, fault := range faultScripts {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			session := c.openOperator(0)
			c.requirePut(session, "value")
			c.SetScript(fault, 1, 2, 3)
			_, err := session.Get(c.newExpiringContext(), testKey)
			require.ErrorIs(t, err, client.ErrNoQuorum)
			require.ErrorIs(t, err, context.DeadlineExceeded)
			_, err = session.Put(c.newExpiringContext(), testKey, []byte("never sent"))
			require.ErrorIs(t, err, client.ErrNoQuorum)

			time.AfterFunc(expiryTimeout, func() { c.SetScript(nil, 1) })
			c.requireValue(session, "value")
		})
	}
}

func TestW5UnansweredWriteHasUnknownOutcome(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.requirePut(session, "old")
	ctx, cancel := context.WithCancel(c.ctx)
	// The first write may still be on its way to the replicas outside its quorum. Only it carries the chain.
	isSecondWrite := func(body *wire.RequestBody) bool { return body.SignerChain == nil }
	c.SetScript(c.EditWrites(isSecondWrite, func(*wire.ClientMessage, *wire.ReplicaMessage) *wire.ReplicaMessage {
		cancel()
		return nil
	}), 0, 1, 2)
	_, err := session.Put(ctx, testKey, []byte("new"))
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.NotErrorIs(t, err, client.ErrRejected)
	require.NotErrorIs(t, err, client.ErrNoQuorum)
	c.requireValue(session, "new")
}

func TestW4NewAttemptReturnsRecordedOutcome(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.SetScript(c.EditWrites(func(body *wire.RequestBody) bool { return body.Attempt == 0 }, replicatest.DropReplies), 0, 1, 2)
	result := c.requirePut(session, "once")
	info := result.Receipt.GetInfo()
	require.Equal(t, result.Sequence, info.RecordedSequence)
	require.Greater(t, info.Sequence, info.RecordedSequence)
	require.Equal(t, uint64(1), c.requireValue(session, "once").Version)
}

func TestW1ChainIsSentOnlyWhileLogLacksIt(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.requirePut(session, "with chain")
	var refusalCount atomic.Int32
	c.SetScript(c.EditWrites(func(body *wire.RequestBody) bool { return body.SignerChain == nil }, func(request *wire.ClientMessage, _ *wire.ReplicaMessage) *wire.ReplicaMessage {
		refusalCount.Add(1)
		return replicatest.BuildRefusal(request.RequestId, wire.RefusalReason_REFUSAL_REASON_UNKNOWN_SIGNER)
	}), allMembers...)
	require.Equal(t, uint64(2), c.requirePut(session, "chain sent again").Version)
	require.Positive(t, refusalCount.Load())
}

func TestSessionSurvivesLostConnections(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	for index := range 3 {
		c.requirePut(session, fmt.Sprint(index))
		c.closeConnections()
		c.requireValue(session, fmt.Sprint(index))
	}
}

func TestK3KeyChangesCauseNoErrorAndNoReconnect(t *testing.T) {
	c := startCluster(t)
	session, operator := c.openOperator(0), c.openOperator(1)
	require.NoError(t, session.Prefetch(c.ctx))
	for index, company := range c.trust.GetCompanies() {
		c.requireWritten(operator.RevokeMemberKey(c.ctx, company))
		info := c.requirePut(session, company).Receipt.GetInfo()
		require.Equal(t, uint64(index+1), info.Epoch)
		revokedKey := fmt.Sprintf("%x", c.Companies[index].ActiveKey.Signer.GetPublicKey())
		require.False(t, slices.ContainsFunc(info.Signers, func(signer client.ReceiptSigner) bool { return signer.PublicKey == revokedKey }))
		c.requireValue(session, company)
	}
	require.Equal(t, uint64(7), session.GetClient().GetStatistics().HandshakeCount)
	c.requireWritten(session.RevokeMemberKey(c.ctx, "org3")) // Its last key, with which this fake replica keeps signing.
	signers := c.requirePut(session, "value").Receipt.GetInfo().Signers
	require.False(t, slices.ContainsFunc(signers, func(signer client.ReceiptSigner) bool { return signer.Company == "org3" }))
}

func TestR3BindingMustUseMembersActiveKey(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.requirePut(session, "value")
	c.requireWritten(session.RevokeMemberKey(c.ctx, "org1"))
	c.Replicas[0].BindingKey.Store(&c.Companies[0].ActiveKey)
	c.Replicas[1].BindingKey.Store(&c.Companies[1].StandbyKey)
	c.requireValue(session, "value")
	c.Replicas[2].BindingKey.Store(&c.Companies[3].ActiveKey)
	_, err := session.Get(c.newExpiringContext(), testKey)
	require.ErrorIs(t, err, client.ErrNoQuorum)
}

func TestK4AnnouncedBindingCountsBesidePreviousOne(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	for member, replica := range c.Replicas {
		replica.NextKey.Store(&c.Companies[member].StandbyKey)
	}
	c.requirePut(session, "value")
	for _, company := range []string{"org1", "org2", "org3"} {
		c.requireValue(session, "value")
		c.requireWritten(session.RevokeMemberKey(c.ctx, company))
	}
	c.requireValue(session, "value")
	require.Zero(t, session.GetClient().GetStatistics().InactiveKeyReplyCount)
}

func TestR5KeyThatChangesBetweenRepliesIsRead(t *testing.T) {
	c := startCluster(t)
	reader, writer := c.openOperator(0), c.openOperator(0)
	saved := c.requirePut(writer, "value")
	// No two replicas agree on their latest state, but all agree as of one sequence number.
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if replicatest.HasQuery(request, func(query *wire.Query) bool { return query.GetGet() != nil }) {
			answer := reply.GetReadReply().Answers[0]
			answer.Sequence = max(request.GetRead().MinSequence, saved.Sequence+uint64(answer.Member))
			digest := answer.GetStatement(0).GetResultDigest()
			*answer.GetStatement(0) = wire.NewStatement(answer.Sequence, digest[:])
		}
		return reply
	}, allMembers...)
	for range c.Replicas {
		c.requireWritten(writer.Put(c.ctx, "org1/default/other", nil))
	}
	c.requireValue(reader, "value")
}

func TestValueDoesNotRetainPaddedReply(t *testing.T) {
	const readCount, paddingBytes = 1024, 60 << 10 // A host rejects more padding.
	c := startCluster(t)
	session := c.openOperator(0)
	c.requirePut(session, "value")
	const unknownField = 100
	padding := protowire.AppendBytes(protowire.AppendTag(nil, unknownField, protowire.BytesType), make([]byte, paddingBytes))
	c.SetScript(func(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		for _, answer := range reply.GetReadReply().GetAnswers() {
			if len(answer.Results) > 0 {
				assert.NoError(t, answer.UnmarshalVT(padding))
			}
		}
		return reply
	}, allMembers...)
	var values [][]byte
	for range readCount {
		values = append(values, c.requireValue(session, "value").Value)
	}
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The second empties the pools.
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	heapBytes := measureHeap()
	runtime.KeepAlive(values)
	require.Less(t, heapBytes-measureHeap(), int64(readCount*paddingBytes/2))
}

func TestStatusWorksWithoutQuorum(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	require.NoError(t, session.Prefetch(c.ctx))
	c.SetScript(replicatest.RefuseRequests, 4, 5, 6)
	c.SetScript(func(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if report := reply.GetStatusReport(); report != nil {
			report.View, report.Members, report.Alarms = 99, nil, []string{"\x1b[2J"}
		}
		return reply
	}, 3)
	status, err := session.GetStatus(c.ctx)
	require.NoError(t, err)
	require.False(t, status.HasQuorum)
	require.Equal(t, "org1", status.Primary)
	require.Equal(t, []string{"\ufffd[2J"}, status.Members[3].Alarms)
	require.False(t, status.Members[6].IsReachable)
	require.Equal(t, fmt.Sprintf("%x", c.Genesis.Epoch.GetActiveKey(6)), status.Members[6].ActiveKey)
}

func TestSuspensionNeedsApprovals(t *testing.T) {
	c := startCluster(t)
	for member := range 3 {
		approval, err := c.openOperator(member).SuspendMember(c.ctx, "org7")
		require.NoError(t, err)
		require.Equal(t, member == 2, approval.IsDecided)
	}
	_, err := c.openOperator(0).RevokeMemberKey(c.ctx, "org7")
	require.ErrorIs(t, err, client.ErrNotFound)
}

func TestCloseEndsWaitingRequests(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.SetScript(replicatest.DropReplies, allMembers...)
	time.AfterFunc(expiryTimeout, func() { _ = session.GetClient().Close() })
	_, err := session.Get(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrClosed)
}

// BenchmarkGet measures one caller's latency, with the replicas in the same process.
func BenchmarkGet(b *testing.B) {
	for _, name := range []string{"healthy", "silent", "refusing", "forging"} {
		b.Run(name, func(b *testing.B) {
			c := startCluster(b)
			session := c.openOperator(0)
			c.requirePut(session, string(make([]byte, 512)))
			c.SetScript(faultScripts[name], 0, 4)
			var latencies []time.Duration
			for b.Loop() {
				startTime := time.Now()
				if _, err := session.Get(c.ctx, testKey); err != nil {
					b.Fatal(err)
				}
				latencies = append(latencies, time.Since(startTime))
			}
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
			b.ReportMetric(float64(latencies[len(latencies)-1].Microseconds()), "max-µs")
			b.ReportMetric(float64(session.GetClient().GetStatistics().WidenedReadCount), "widened")
		})
	}
}

func TestWritesBeyondCapacityAreRefusedWithoutEffect(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.requirePut(session, "first")
	c.SetScript(c.EditWrites(func(*wire.RequestBody) bool { return true }, func(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		time.Sleep(100 * time.Millisecond)
		return reply
	}), allMembers...)
	var savedCount, refusedCount atomic.Uint64
	var writers sync.WaitGroup
	// The writes start at a fixed rate, because a fixed number of callers is only slowed.
	for ; refusedCount.Load() == 0 && !t.Failed(); time.Sleep(time.Millisecond) {
		writers.Go(func() {
			// A short deadline would end writes that are already sent, if a slow machine cannot drain the backlog by then.
			if _, err := session.Put(c.ctx, testKey, make([]byte, 16<<10)); errors.Is(err, client.ErrOverloaded) {
				refusedCount.Add(1)
			} else if assert.NoError(t, err) {
				savedCount.Add(1)
			}
		})
	}
	c.SetScript(nil, allMembers...)
	writers.Wait()
	require.Equal(t, 2+savedCount.Load(), c.requirePut(session, "last").Version)
}
