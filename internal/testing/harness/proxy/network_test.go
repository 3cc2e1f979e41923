package proxy

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionsShareBandwidthOfTheirEndpoint(t *testing.T) {
	const bytesPerSecond = 64 * limitedSegmentBytes
	for name, test := range map[string]struct {
		pairs    [][2]int
		expected time.Duration
	}{
		"uplink":   {[][2]int{{0, 1}, {0, 2}}, 2 * time.Second},
		"downlink": {[][2]int{{1, 0}, {2, 0}}, 2 * time.Second},
		"duplex":   {[][2]int{{0, 1}, {1, 0}}, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			network, startTime := &Network{endpoints: []*endpoint{newEndpoint(), newEndpoint(), newEndpoint()}}, time.Now()
			network.SetBandwidth(8 * bytesPerSecond)
			var senders sync.WaitGroup
			for _, pair := range test.pairs {
				senders.Go(func() {
					for range bytesPerSecond / limitedSegmentBytes {
						route{sender: network.endpoints[pair[0]], receiver: network.endpoints[pair[1]]}.waitForBandwidth(limitedSegmentBytes)
					}
				})
			}
			senders.Wait()
			require.InDelta(t, test.expected.Seconds(), time.Since(startTime).Seconds(), 0.1, name)
			require.EqualValues(t, 2*bytesPerSecond, network.GetSentBytes())
		})
	}
}
