package issuer

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestReplicaIsServedWhileOtherCallsWait(t *testing.T) {
	f := newFixture(t)
	for f.service.callStarts.CountFreeSlots() > 0 {
		require.NoError(t, f.service.callStarts.AcquireFirst(t.Context()))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := f.caller.GetPosition(ctx, f.enrollment)
	require.ErrorIs(t, err, context.DeadlineExceeded, "a connection without a ticket waits")

	replica := issuerapi.NewCaller(issuerapi.Config{
		Address: f.settings.ListenAddress, ClusterID: f.service.clusterID, Members: f.service.members,
		Company: f.company.Name, Enrollment: f.enrollment.Signer,
	})
	defer replica.Close()
	_, err = replica.GetPosition(t.Context(), f.enrollment)
	require.NoError(t, err)
}

func TestTicketIsValidOnceAndOnlyFromTheReplica(t *testing.T) {
	f := newFixture(t)
	s, now := f.service, time.Now()
	ticket := issuerapi.CreateTicket(s.clusterID, f.enrollment.Signer, now)
	require.True(t, s.redeemTicket(ticket))
	for name, invalid := range map[string][]byte{
		"replayed":      ticket,
		"other key":     issuerapi.CreateTicket(s.clusterID, f.operator.Signer, now),
		"other cluster": issuerapi.CreateTicket(wire.Digest{}, f.enrollment.Signer, now),
		"expired":       issuerapi.CreateTicket(s.clusterID, f.enrollment.Signer, now.Add(-2*time.Hour)),
	} {
		require.False(t, s.redeemTicket(invalid), name)
	}
}

func FuzzRedeemTicket(f *testing.F) {
	s := newFixture(f).service
	f.Add(make([]byte, 88))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, ticket []byte) { require.False(t, s.redeemTicket(ticket)) })
}

func TestNewConnectionsEvictNoAdmittedOrReservedOne(t *testing.T) {
	table := connectionTable{capacity: 16}
	for _, class := range []connectionClass{classAnonymous, classAuthenticated, classReserved} {
		table.setClass(table.addEntry(func() { t.Errorf("class=%d was evicted", class) }), class)
	}
	for range 100 {
		table.addEntry(func() {})
	}
	require.Equal(t, table.capacity+1, table.countEntries())
}

func TestSlowCallIsNotRepeatedAndEndsWithItsCaller(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.stopService()
	var startedCount, canceledCount atomic.Int64
	f.readCluster = func(ctx context.Context, _ *wire.Query) (*wire.QueryResult, error) {
		startedCount.Add(1)
		defer canceledCount.Add(1)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	f.startService(maxConnectionCount)
	ctx, cancel := context.WithTimeout(t.Context(), 3*issuerapi.PendingNoticeInterval)
	defer cancel()
	_, err := f.caller.Renew(ctx, f.operator, f.generateSigner())
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.EqualValues(t, 1, startedCount.Load())
	require.Eventually(t, func() bool { return canceledCount.Load() == 1 }, clusterTimeout/2, time.Millisecond)
}
