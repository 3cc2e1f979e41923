package clientcore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestL2OnlyLastingOrSevereShortageOfCPUCausesRefusals(t *testing.T) {
	const readInterval = 10 * time.Millisecond
	for name, shortage := range map[string]struct {
		frameDelay, duration time.Duration
		isRefusalExpected    bool
	}{
		"checkpoint": {250 * time.Millisecond, 1800 * time.Millisecond, false},
		"lasting":    {250 * time.Millisecond, 5 * time.Second, true},
		"severe":     {600 * time.Millisecond, 2200 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, localRoundTrip)
			for range 2 {
				f.delayReplies(shortage.frameDelay)
				reads := f.startRepeatedly(int(shortage.duration/readInterval), readInterval, f.startDefaultGet)
				f.delayReplies(0)
				f.startRepeatedly(100, readInterval, f.startDefaultGet)
				require.Equal(t, shortage.isRefusalExpected, len(listAdmitted(t, reads)) < len(reads))
			}
		})
	}
}
