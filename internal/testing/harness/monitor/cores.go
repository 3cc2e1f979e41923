package monitor

import (
	"fmt"
	"slices"
)

// splitCores gives each replica coresPerReplica of the available cores, and the generator the rest.
func splitCores(available []int, replicaCount, coresPerReplica int) (replicaCores [][]int, generatorCores []int, err error) {
	if coresPerReplica < 1 || coresPerReplica > (len(available)-1)/replicaCount {
		return nil, nil, fmt.Errorf("cannot pin %d replicas to %d cores each and the generator to 1: %d cores are available", replicaCount, coresPerReplica, len(available))
	}
	pinnedCount := replicaCount * coresPerReplica
	return slices.Collect(slices.Chunk(available[:pinnedCount], coresPerReplica)), available[pinnedCount:], nil
}
