//go:build !linux

package generator

import "time"

// preciseTimer is a Go timer, whose kernel interface has a resolution below a millisecond outside Linux.
type preciseTimer struct{}

func newPreciseTimer() (*preciseTimer, error) { return &preciseTimer{}, nil }

func (*preciseTimer) sleepFor(duration time.Duration) error {
	time.Sleep(duration)
	return nil
}

func (*preciseTimer) Close() error { return nil }
