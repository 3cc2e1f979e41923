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

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

var allMembers = []int{0, 1, 2, 3, 4, 5, 6}

var faultScripts = map[string]script{"silent": dropReplies, "refusing": refuseRequests, "forging": forgeReplies, "malformed": omitReplyBodies}

func TestTwoFaultyReplicasCauseNoError(t *testing.T) {
	for name, fault := range faultScripts {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			session := c.openOperator(0)
			c.setScript(fault, 0, 4)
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
			c.setScript(fault, 1, 2, 3)
			_, err := session.Get(c.newExpiringContext(), testKey)
			require.ErrorIs(t, err, client.ErrNoQuorum)
			require.ErrorIs(t, err, context.DeadlineExceeded)
			_, err = session.Put(c.newExpiringContext(), testKey, []byte("never sent"))
			require.ErrorIs(t, err, client.ErrNoQuorum)

			time.AfterFunc(expiryTimeout, func() { c.setScript(nil, 1) })
			c.requireValue(session, "value")
		})
	}
}

func TestW5UnansweredWriteHasUnknownOutcome(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.requirePut(session, "old")
	ctx, cancel := context.WithCancel(c.ctx)
	// The first write may still be on its way to the replicas outside its quorum.
	isSecondWrite := func(body *wire.RequestBody) bool { return body.RequestNumber > 1 }
	c.setScript(c.editWrites(isSecondWrite, func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		cancel()
		return dropWriteReplies(request, reply)
	}), 0, 1, 2)
	_, err := session.Put(ctx, testKey, []byte("new"))
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.NotErrorIs(t, err, client.ErrRejected)
	require.NotErrorIs(t, err, client.ErrNoQuorum)
	c.requireValue(session, "new")
}

// editWrites applies edit to the replies to writes for which isSelected holds.
func (c *testCluster) editWrites(isSelected func(*wire.RequestBody) bool, edit script) script {
	return func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if decoded, err := operation.DecodeRequest(request.GetWrite(), c.Genesis.ClusterID, nil); err == nil && isSelected(decoded.Body) {
			return edit(request, reply)
		}
		return reply
	}
}

func TestW4NewAttemptReturnsRecordedOutcome(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.setScript(c.editWrites(func(body *wire.RequestBody) bool { return body.Attempt == 0 }, dropReplies), 0, 1, 2)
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
	c.setScript(c.editWrites(func(body *wire.RequestBody) bool { return body.SignerChain == nil }, func(request *wire.ClientMessage, _ *wire.ReplicaMessage) *wire.ReplicaMessage {
		refusalCount.Add(1)
		return buildRefusal(request.RequestId, wire.RefusalReason_REFUSAL_REASON_UNKNOWN_SIGNER)
	}), allMembers...)
	require.Equal(t, uint64(2), c.requirePut(session, "chain sent again").Version)
	require.Positive(t, refusalCount.Load())
}

func TestSessionSurvivesLostConnections(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	for index := range 3 {
		c.requirePut(session, fmt.Sprint(index))
		for _, replica := range c.replicas {
			replica.closeConnections()
		}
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
	_, err := session.RevokeMemberKey(c.ctx, "org3")
	require.ErrorIs(t, err, client.ErrDeferred)
	require.NotErrorIs(t, err, client.ErrRejected)
}

func TestR3BindingMustUseMembersActiveKey(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.requirePut(session, "value")
	c.requireWritten(session.RevokeMemberKey(c.ctx, "org1"))
	c.replicas[0].bindingKey.Store(&c.Companies[0].ActiveKey)
	c.replicas[1].bindingKey.Store(&c.Companies[1].StandbyKey)
	c.requireValue(session, "value")
	c.replicas[2].bindingKey.Store(&c.Companies[3].ActiveKey)
	_, err := session.Get(c.newExpiringContext(), testKey)
	require.ErrorIs(t, err, client.ErrNoQuorum)
}

func TestK4AnnouncedBindingCountsBesidePreviousOne(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	for member, replica := range c.replicas {
		replica.nextKey.Store(&c.Companies[member].StandbyKey)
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
	for member, replica := range c.replicas {
		replica.setScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
			if read := request.GetRead(); read.GetQuery().GetGet() != nil && read.AsOfSequence == nil {
				reply.GetReadAnswer().LastChange += uint64(member)
				reply.GetReadAnswer().ExecutedSequence = saved.Sequence + uint64(member)
			}
			return reply
		})
	}
	for range c.replicas {
		c.requireWritten(writer.Put(c.ctx, "org1/default/other", nil))
	}
	c.requireValue(reader, "value")
	require.Equal(t, uint64(1), reader.GetClient().GetStatistics().SecondRoundCount)
}

func TestValueDoesNotRetainPaddedReply(t *testing.T) {
	const readCount, paddingBytes = 16, 4 << 20
	c := startCluster(t)
	session := c.openOperator(0)
	c.requirePut(session, "value")
	padding := make([]byte, paddingBytes)
	c.setScript(func(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if len(reply.GetReadAnswer().GetResult()) > 0 {
			reply.RelayedAnswers = padding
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
	c.setScript(refuseRequests, 4, 5, 6)
	c.setScript(func(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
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
	c.setScript(dropReplies, allMembers...)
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
			c.setScript(faultScripts[name], 0, 4)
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
	c.setScript(c.editWrites(func(*wire.RequestBody) bool { return true }, func(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		time.Sleep(time.Millisecond)
		return reply
	}), allMembers...)
	var savedCount, refusedCount atomic.Uint64
	var writers sync.WaitGroup
	for range 600 {
		writers.Go(func() {
			for refusedCount.Load() == 0 {
				if _, err := session.Put(c.ctx, testKey, []byte("value")); errors.Is(err, client.ErrOverloaded) {
					refusedCount.Add(1)
				} else if assert.NoError(t, err) {
					savedCount.Add(1)
				} else {
					return
				}
			}
		})
	}
	writers.Wait()
	require.Positive(t, refusedCount.Load())
	require.Equal(t, 1+savedCount.Load(), c.requireValue(session, "value").Version)
}
