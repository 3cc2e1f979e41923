package generator

import (
	"math"
	"math/rand/v2"
	"sort"

	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// latestTheta is the Zipf exponent of the distribution "latest" over the age of a write.
const latestTheta = 0.99

// weightedChoice holds cumulative weights.
type weightedChoice []float64

// newWeightedChoice overwrites weights.
func newWeightedChoice(weights []float64) weightedChoice {
	for index := 1; index < len(weights); index++ {
		weights[index] += weights[index-1]
	}
	return weights
}

// findIndex maps a fraction in [0, 1) to an index with a positive weight.
func (c weightedChoice) findIndex(fraction float64) int {
	total := c[len(c)-1]
	threshold := min(fraction*total, math.Nextafter(total, 0))
	return sort.Search(len(c), func(index int) bool { return c[index] > threshold })
}

// newZipfChoice builds an exact table, because rand.Zipf requires an exponent above 1.
func newZipfChoice(itemCount int, theta float64) weightedChoice {
	weights := make([]float64, itemCount)
	for rank := range weights {
		weights[rank] = math.Pow(float64(rank+1), -theta)
	}
	return newWeightedChoice(weights)
}

// population is the keys or the sessions. An item's index is also its rank in every distribution.
type population struct {
	itemCount int
	// written lists the items of the scheduled writes, oldest first. The items in index order count
	// as written before those, as the keys are when they are loaded.
	written     []uint32
	zipfByTheta map[float64]weightedChoice
}

func newPopulation(itemCount int) *population {
	return &population{itemCount: itemCount, zipfByTheta: map[float64]weightedChoice{}}
}

// recordWrites retains the last itemCount writes or more, which is the highest age that is drawn.
func (p *population) recordWrites(items ...uint32) {
	if len(p.written) >= 2*p.itemCount {
		p.written = p.written[:copy(p.written, p.written[p.itemCount:])]
	}
	p.written = append(p.written, items...)
}

func (p *population) getZipfChoice(theta float64) weightedChoice {
	if p.zipfByTheta[theta] == nil {
		p.zipfByTheta[theta] = newZipfChoice(p.itemCount, theta)
	}
	return p.zipfByTheta[theta]
}

// newSampler returns a function that draws an item index, or nil if distribution is nil.
func (p *population) newSampler(distribution *workload.Distribution, random *rand.Rand) func() uint32 {
	if distribution == nil {
		return nil
	}
	switch distribution.Name {
	case workload.Zipf:
		ranks := p.getZipfChoice(*distribution.Theta)
		return func() uint32 { return uint32(ranks.findIndex(random.Float64())) }
	case workload.Hotspot:
		hotCount := *distribution.HotKeyCount
		return func() uint32 {
			if hotCount == p.itemCount || random.Float64() < *distribution.HotFraction {
				return uint32(random.IntN(hotCount))
			}
			return uint32(hotCount + random.IntN(p.itemCount-hotCount))
		}
	case workload.Latest:
		ages := p.getZipfChoice(latestTheta)
		return func() uint32 {
			index := len(p.written) - 1 - ages.findIndex(random.Float64())
			if index < 0 {
				return uint32(p.itemCount + index)
			}
			return p.written[index]
		}
	case workload.Sequential:
		previous := -1
		return func() uint32 {
			previous = (previous + 1) % p.itemCount
			return uint32(previous)
		}
	default:
		return func() uint32 { return uint32(random.IntN(p.itemCount)) }
	}
}
