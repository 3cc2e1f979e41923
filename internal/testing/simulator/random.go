package simulator

import (
	"math/rand/v2"
	"time"
)

// Streams of one seed. Separate streams keep a seed's options stable when the simulation changes.
const (
	optionsStream = iota + 1
	simulationStream
	gatewayOptionsStream
	networkStream
	faultStream
	lieStream
	workloadStream
	steeringOptionsStream
	steeringStream
)

// randomStreams has one stream per component, so that an added message or sync does not shift the draws of the others.
type randomStreams struct {
	// random serves the processes, disks and hosts.
	random, networkRandom, faultRandom, lieRandom, workloadRandom random
}

func newRandomStreams(options Options) randomStreams {
	shared := newRandom(options.Seed, simulationStream)
	openStream := func(stream uint64) random {
		if options.HasSeparateStreams {
			return newRandom(options.Seed, stream)
		}
		return shared
	}
	return randomStreams{
		random: shared, networkRandom: openStream(networkStream), faultRandom: openStream(faultStream),
		lieRandom: openStream(lieStream), workloadRandom: openStream(workloadStream),
	}
}

// random is the only source of randomness in a simulation.
type random struct {
	*rand.Rand
}

func newRandom(seed, stream uint64) random {
	return random{rand.New(rand.NewPCG(seed, stream))} //nolint:gosec // A seed must replay exactly.
}

func (r random) drawBool(probability float64) bool {
	return probability > 0 && r.Float64() < probability
}

// drawDuration returns a uniform duration between low and high, inclusive.
func (r random) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(r.Int64N(int64(high-low)+1))
}

// drawLatency returns a duration around mean; one in fifty is up to ten times as long.
func (r random) drawLatency(mean time.Duration) time.Duration {
	if r.IntN(50) == 0 {
		return r.drawDuration(mean, 10*mean)
	}
	return r.drawDuration(mean/2, mean*3/2)
}

// drawSubset returns count flags, each set with probability one half.
func (r random) drawSubset(count int) []bool {
	flags := make([]bool, count)
	for index := range flags {
		flags[index] = r.drawBool(0.5)
	}
	return flags
}

func (r random) drawSecret() (secret [32]byte) {
	for index := range secret {
		secret[index] = byte(r.Uint32())
	}
	return secret
}

func drawElement[T any](r random, elements ...T) T { return elements[r.IntN(len(elements))] }
