package acceptor

import (
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (a *Acceptor) acceptPipe(t *testing.T) *Conn {
	require.True(t, a.makeSpace())
	tcp, _ := net.Pipe()
	return a.addConnection(t.Context(), tcp)
}

// The replicas serve one host in 10 ms, so the burst lasts longer than the Timeout, and exceeds MaxUnauthenticated.
func TestGatewayAdmitsABurstOfNewHostsInParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hostCount, serviceTime = 2500, 10 * time.Millisecond
		a, startTime := &Acceptor{MaxUnauthenticated: 256, Timeout: 10 * time.Second}, time.Now()
		replicas, admissionTimes := make(chan struct{}, 1), make([]time.Time, hostCount)
		var hosts sync.WaitGroup
		for index := range hostCount {
			accepted := a.acceptPipe(t)
			hosts.Go(func() {
				assert.NoError(t, accepted.WaitForAdmission())
				admissionTimes[index] = time.Now()
				replicas <- struct{}{}
				time.Sleep(serviceTime)
				<-replicas
				assert.Less(t, time.Since(admissionTimes[index]), time.Second)
				assert.NoError(t, accepted.HandshakeContext.Err())
				accepted.EndAuthentication()
			})
			synctest.Wait()
		}
		hosts.Wait()
		require.Equal(t, hostCount*serviceTime, time.Since(startTime))
		require.True(t, slices.IsSortedFunc(admissionTimes, time.Time.Compare))
	})
}

func TestQueuedHostsLeaveDescriptorsToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &Acceptor{MaxUnauthenticated: 100, MaxOpen: 100, Timeout: 10 * time.Second}
		var last *Conn
		for range a.MaxOpen {
			accepted := a.acceptPipe(t)
			go func() { _ = accepted.WaitForAdmission() }()
			synctest.Wait()
			last = accepted
		}
		a.acceptPipe(t)
		synctest.Wait()
		require.Error(t, last.HandshakeContext.Err())
		require.Equal(t, a.MaxOpen-newHostWindow.InitialSize-1, a.CountQueued())
	})
}
