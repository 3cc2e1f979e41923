package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
)

func TestEachStepOfWallClockIsReportedOnce(t *testing.T) {
	clock := steadyClock{origin: time.Now()}
	var events []node.Event
	for _, offset := range []time.Duration{time.Millisecond, time.Hour, time.Hour + time.Millisecond, 0} {
		now := clock.getTime()
		events = clock.appendStep(events, now, now.Add(offset))
	}
	require.Equal(t, []node.Event{node.ClockStepped{Offset: time.Hour}, node.ClockStepped{}}, events)
}
