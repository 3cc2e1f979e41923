package assembler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (h *fakeHost) sendFirstReads(readCount int, maxWait time.Duration) *sentRequest {
	h.setAccount(exchange.ComputeAccount(0, fmt.Sprint(h.route))) // Only a known host may wait.
	content := &wire.RequestContent{Class: wire.RequestClass_REQUEST_CLASS_BULK, Reads: make([]byte, readCount)}
	return h.send(content, &wire.HostRequest{MaxWaitMs: uint32(maxWait.Milliseconds()), StartsWatches: true})
}

func countEnded(sent []*sentRequest) int {
	return len(slices.DeleteFunc(slices.Clone(sent), func(r *sentRequest) bool { return r.end == nil }))
}

func TestF5FirstReadsOfAFleetWaitAndDelayNoOtherRequest(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.runLoad(0.3, time.Second)
	var firstReads []*sentRequest
	for _, h := range f.hosts {
		firstReads = append(firstReads, h.sendFirstReads(50, time.Minute))
	}
	gets := f.runLoad(0.3, time.Second)
	list := f.hosts[0].send(
		&wire.RequestContent{Class: wire.RequestClass_REQUEST_CLASS_BULK, Reads: make([]byte, 1)}, &wire.HostRequest{})
	require.Less(t, countWithin(firstReads, time.Minute), len(firstReads)/2)
	gets = append(gets, f.runLoad(0.3, 8*time.Second)...)
	f.runFor(time.Second)
	checkAllWithin(t, append(gets, list), readDeadline)
	checkAllWithin(t, firstReads, 10*time.Second)
	require.Contains(t, f.hosts[len(f.hosts)-1].otherKinds, exchange.KindRequestQueued)
	f.runFor(time.Second)
	f.checkIdle()
	require.Zero(t, f.gateway.admission.waiting)
}

func TestF5FirstReadsOfOneHostNeedNoCredit(t *testing.T) {
	t.Parallel()
	n := newWarmNetwork(t)
	h := n.addHost()
	for range 10 {
		sent := h.sendFirstReads(wire.MaxFrameLength, time.Minute)
		n.runFor(100 * ms)
		require.NotZero(t, sent.latency)
	}
}

func TestF5WaitIsBoundedInTimeAndPerHost(t *testing.T) {
	t.Parallel()
	n := newWarmNetwork(t)
	h := n.addHost()
	for member := range n.members {
		n.gateway.links[member].windows[classFirstReads].openCost = 1 << 30
	}
	var sent []*sentRequest
	for range maxWaitingCountPerHost + 3 {
		sent = append(sent, h.sendFirstReads(1, time.Hour))
	}
	n.runFor(exchange.MaxQueuedDuration - time.Second)
	require.Equal(t, 3, countEnded(sent))
	n.runFor(2 * time.Second)
	require.Equal(t, len(sent), countEnded(sent))
	require.Zero(t, n.gateway.admission.waiting)
}

func TestF3BulkWritesOfOneHostNeedNoCredit(t *testing.T) {
	t.Parallel()
	n := newWarmNetwork(t)
	h := n.addHost()
	n.gateway.admission.spare = spareCapacity{rate: minSpareRate, creditTime: n.gateway.now, startTime: n.gateway.now}
	for range 5 {
		content := &wire.RequestContent{Class: wire.RequestClass_REQUEST_CLASS_BULK, Write: make([]byte, 1<<20)}
		sent := h.send(content, &wire.HostRequest{})
		n.runFor(200 * ms)
		require.NotZero(t, sent.latency)
	}
}
