package agent

import "github.com/rivenmoor/heptad/internal/crypto/transit"

// SampledBatchSize is the number of encryptions in a call that draw half of a version's samples. Others draw none.
const SampledBatchSize = 77

func init() {
	drawSamples = func(encryptionCount int) int {
		if encryptionCount == SampledBatchSize {
			return transit.MaxSampleCount / 2
		}
		return 0
	}
}
