package generator

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// NewSampler returns a function that draws an index below itemCount, or nil if distribution is nil.
func NewSampler(distribution *workload.Distribution, itemCount int, random *rand.Rand) func() uint32 {
	if distribution != nil && distribution.HotKeyCount != nil {
		distribution = new(*distribution)
		distribution.HotKeyCount = new(min(*distribution.HotKeyCount, itemCount))
	}
	return newPopulation(itemCount).newSampler(distribution, random)
}

// ReleaseArrivals calls release at the times of a Poisson process whose rate changes linearly from startRate to
// endRate during duration. The times count from start. It sleeps on a Go timer, so many processes can share the cores,
// and a call can be about a millisecond late.
func ReleaseArrivals(
	ctx context.Context, start time.Time, duration time.Duration, startRate, endRate float64, random *rand.Rand,
	release func(intendedTime time.Time),
) error {
	peakRate := math.Max(startRate, endRate)
	if peakRate == 0 {
		return nil
	}
	arrivals := newSleepingPacer(start)
	for seconds := random.ExpFloat64() / peakRate; seconds < duration.Seconds(); seconds += random.ExpFloat64() / peakRate {
		if rate := startRate + (endRate-startRate)*seconds/duration.Seconds(); random.Float64()*peakRate >= rate {
			continue
		}
		offset := time.Duration(seconds * float64(time.Second))
		if _, err := arrivals.waitUntil(ctx, offset); err != nil {
			return err
		}
		release(start.Add(offset))
	}
	return nil
}
