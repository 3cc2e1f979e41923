package frontend

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (t *frameTable) useNewFrame(number uint64, now time.Time) (isAdded bool) {
	if t.findRecord(number) != nil {
		return false
	}
	record := t.addRecord(number, now)
	if record != nil {
		record.useCount, record.lastUseTimeNs = 1, now.UnixNano()
	}
	return record != nil
}

func TestFrameTableGrowsWithTheRateOfFrames(t *testing.T) {
	for interval, expectedLength := range map[time.Duration]int{frameLifetime: 1, time.Second: 8, 0: recentFrameCount / 2} {
		table, now := &frameTable{}, time.Unix(1, 0)
		for index := range uint64(1000) {
			now = now.Add(interval)
			require.True(t, table.useNewFrame(2*index, now))
		}
		require.Len(t, table.records, expectedLength, interval)
	}
}

func TestReplayedFrameGetsNoSecondRecord(t *testing.T) {
	for seed := range uint64(200) {
		random, table, now := rand.New(rand.NewPCG(seed, 0)), &frameTable{}, time.Unix(1, 0)
		wasAdded := map[uint64]bool{}
		for index := range uint64(500) {
			now = now.Add(time.Duration(random.Int64N(int64(frameLifetime) >> (seed % 8))))
			if number := 2 * (index + random.Uint64N(1+seed)); table.useNewFrame(number, now) {
				require.False(t, wasAdded[number], "seed=%d number=%d", seed, number)
				wasAdded[number] = true
			}
		}
		require.NotEmpty(t, wasAdded)
		require.LessOrEqual(t, len(table.records), recentFrameCount/2)
	}
}
