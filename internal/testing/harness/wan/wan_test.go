package wan

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLinkQueuesAndThenDrops(t *testing.T) {
	path := Path{Delay: time.Second, Links: []*Link{{MbitPerSecond: 8}}, SentBytes: &atomic.Int64{}}
	for queuedCount := range 51 {
		arrivalTime, outcome := path.schedulePacket(0, 1000, rand.Float64)
		require.Equal(t, forwarded, outcome)
		require.Equal(t, time.Second+time.Duration(queuedCount+1)*time.Millisecond, arrivalTime)
	}
	_, outcome := path.schedulePacket(0, 1000, rand.Float64)
	require.Equal(t, queueFull, outcome)
	require.EqualValues(t, 51_000, path.SentBytes.Load())
}

func TestImpairmentCountsOnlyItsOwnLoss(t *testing.T) {
	path := Path{LossFraction: 0.01, Impairments: []*Impairment{{LossFraction: 0.02}}}
	random, counts := rand.New(rand.NewPCG(1, 1)), map[packetOutcome]int64{}
	for range 100_000 {
		_, outcome := path.schedulePacket(0, 100, random.Float64)
		counts[outcome]++
	}
	require.InEpsilon(t, 2000, counts[impaired], 0.1)
	require.InEpsilon(t, 980, counts[lost], 0.1)
	require.Equal(t, counts[impaired], path.Impairments[0].DroppedCount.Load())
}

func FuzzFindDestination(f *testing.F) {
	f.Add(append([]byte{0: 0x45, 15: 0}, GetAddress(260).AsSlice()...))
	f.Fuzz(func(t *testing.T, packet []byte) {
		if node := findDestination(packet, 300); node >= 0 {
			require.Less(t, node, 300)
			require.Equal(t, GetAddress(node).AsSlice(), packet[16:20])
		}
	})
}
