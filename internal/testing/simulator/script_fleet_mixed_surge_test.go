package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	getsPerPut = 10
	// usefulLatency is the longest that counts as goodput in an overload.
	usefulLatency = 500 * time.Millisecond
)

// schedulePut starts one put per getsPerPut gets, as a Poisson process.
func (f *fleet) schedulePut() {
	meanInterval := getsPerPut * float64(time.Second) / float64(f.getRate)
	f.scheduleAfter(time.Duration(f.workloadRandom.ExpFloat64()*meanInterval), func() {
		f.startPut()
		f.schedulePut()
	})
}

// A put with its key check costs a replica five reads, so the puts of the surge would fill its core by themselves.
func TestF3SurgeOfGetsAndPutsIsRefusedAndKeepsBothTimely(t *testing.T) {
	t.Parallel()
	const putCost, saturationPutRate, lastingSeconds = 5, 190, 2
	const saturationGetRate = getsPerPut * saturationPutRate
	options := buildGatewayOptions()
	options.CPUCosts.Write = (putCost - 1) * time.Second / fleetCapacity
	f := startFleetWithOptions(t, fleetSize{hostCount: 98, getRate: 200, capacity: fleetCapacity}, options)
	f.getRate = 3 * saturationGetRate
	f.schedulePut()
	onset := f.runPhase(t, 3*time.Second)
	refusedCount := f.refusedCount
	lasting := f.runPhase(t, lastingSeconds*time.Second)
	f.getRate, refusedCount = saturationGetRate/2, f.refusedCount-refusedCount
	require.NoError(t, f.RunFor(2*time.Second))
	after := f.runPhase(t, time.Second)
	require.NoError(t, f.RunFor(writeLimit))

	getTimelyRate := func(requests []*timedRequest) float64 {
		return getOnTimeShare(requests, usefulLatency) * float64(len(requests)) / lastingSeconds
	}
	getRate, putRate := getTimelyRate(lasting.listGets()), getTimelyRate(lasting.listPuts())
	t.Logf("lasting: get_rate=%.0f put_rate=%.0f refused_count=%d %v", getRate, putRate, refusedCount, lasting)
	t.Logf("after: %v", after)
	require.Greater(t, getRate+putCost*putRate, 0.85*(getsPerPut+putCost)*saturationPutRate, "F3 violated")
	require.Greater(t, getRate, 0.5*saturationGetRate, "F3 violated: the gets have no share")
	require.Greater(t, putRate, 0.5*saturationPutRate, "F3 violated: the puts have no share")
	require.Greater(t, refusedCount, lastingSeconds*saturationGetRate, "F6 violated: under half of the excess was refused")
	require.Less(t, lasting.getMessagesPerOperation(), 1.15, "F2 violated")
	require.Equal(t, onset.start.gatewayChangeCount, after.end.gatewayChangeCount, "F1 violated: a host has moved")
	require.GreaterOrEqual(t, after.getOnTimeShare(), 0.99, "F3 violated: the overload outlived the surge")
	require.EqualValues(t, 1, getOnTimeShare(after.listPuts(), usefulLatency))
}
