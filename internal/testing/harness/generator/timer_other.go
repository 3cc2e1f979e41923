//go:build !linux

package generator

// newPreciseTimer returns a Go timer, whose kernel interface has a resolution below a millisecond outside Linux.
func newPreciseTimer() (sleepTimer, error) { return goTimer{}, nil }
