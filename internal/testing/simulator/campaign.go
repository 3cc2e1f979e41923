package simulator

import (
	"context"
	"sync"
)

// RunSeeds runs RunSeed with DrawOptions for seedCount seeds from firstSeed, on workerCount
// goroutines. It starts no seed after ctx is done. It calls report once per seed, never concurrently.
func RunSeeds(ctx context.Context, firstSeed, seedCount uint64, workerCount int, report func(Outcome)) Statistics {
	var (
		mutex        sync.Mutex
		startedCount uint64
		total        Statistics
		workers      sync.WaitGroup
	)
	takeSeed := func() (seed uint64, isAvailable bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if startedCount == seedCount || ctx.Err() != nil {
			return 0, false
		}
		startedCount++
		return firstSeed + startedCount - 1, true
	}
	for range workerCount {
		workers.Go(func() {
			for seed, isAvailable := takeSeed(); isAvailable; seed, isAvailable = takeSeed() {
				outcome := RunSeed(DrawOptions(seed))
				mutex.Lock()
				total.Add(outcome.Statistics)
				report(outcome)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return total
}
